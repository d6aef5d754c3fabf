# 220: a second beginning, made while a cell is lost, keeps the codename (open)

**How it showed.** A conversation's cell was down, and a program began again under its codename in the other. After a restore the first was set apart, with its tip and its reply, though nobody had deleted it.

**Cause.** By the fix for [234](bug-234-a-restore-displaces-a-live-conversation.md), what a restore brings back yields to a twin that began before then.

**Why it is open.** The same is seen if the first was deleted just before its cell was lost, and then the second must win. The backup is the same in both stories, and so is the other cell.
To tell them apart, each deletion would have to leave a trace in the archive or in the other cells, for as long as any backup is kept, and deleting promises to leave none. So this was not built.
Nothing is lost, both sources are told the truth, and it takes someone who holds the codename and begins where a return would wait.

**Weighed again,** on paper. Each way out was worse than the bug.

| | why not |
| --- | --- |
| The second wins only if the first's cell has once said that it has no twin. | A source whose conversation was deleted, and who begins again while that cell is lost, would lose the live one to the deleted one. That takes no program of its own. |
| A deletion leaves a memo, as a source's choice does. | Wherever the memo is late or lost, 234 is back. |
| Each conversation has a token in the archive, which its deletion removes. | The bucket's provider would see when each source begins. And a deletion that waits for the archive brings 234 back. |
| A beginning waits for every cell. | One cell that is down would then stop all new tips. |

**Test.** `TestASecondBeginningWhileACellIsLostTakesNoCodename`, marked.

**Found by** a tester of the fix for 234, on the real programs.
