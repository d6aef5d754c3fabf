# 220: a second beginning, made while a cell is lost, keeps the codename

**How it showed.** A conversation's cell was down, and a program began again under its codename in the other. After a restore the first was set apart, with its tip and its reply, though nobody had deleted it.

**Cause.** By the fix for [234](bug-234-a-restore-displaces-a-live-conversation.md), what a restore brings back yields to a twin that began before then.

**Why it is open.** The same is seen if the first was deleted just before its cell was lost, and then the second must win. The backup is the same in both stories, and so is the other cell.
To tell them apart, each deletion would have to leave a trace in the archive or in the other cells, for as long as any backup is kept, and deleting promises to leave none. So none of the rules below was kept.
Nothing is lost, both sources are told the truth, and it takes someone who holds the codename and begins where a return would wait.

**Tried.** Three rules were built as prototypes, and run in one process against five stories, twice each, with the same results. A cross is a codename that went to the wrong conversation.

| the first is | the second begins | today | A | B | A and B |
| --- | --- | --- | --- | --- | --- |
| never deleted | while the cell is lost | ✗ | | | |
| deleted | before that | | | | |
| deleted | while the cell is lost | | ✗ | | |
| deleted while the archive is down | before that | | | ✗ | |
| deleted while the archive is down | while the cell is lost | | ✗ | ✗ | ✗ |

- **A.** A beginning asks the other cells, notes if one is silent, and then yields to what that one brings back. That ends the conversation of a program which was told that its first was deleted, to spare one that began where it should have returned.
- **B.** A deletion leaves a memo, and the first keeps the codename unless it has one. Each deletion then leaves an object in the archive for good, from which its provider can count and time them.
- **Both** make the wrong story much rarer. They were not kept, since every newsroom with several cells would pay with that trace. And the project's own programs meet none of these stories: they draw a fresh codename for each beginning.

**No rule gets all of them right,** unless a deletion waits for the archive or another cell, or a beginning for every cell. A deletion must work when those are down, since it frees the room, and one cell that is down must not stop all new tips.
`TestABeginningWhileACellIsLostKeepsTheCodenameOfOneThatWasDeletedUnheard` leaves just what the marked test does, and wants the other answer.
Only the source's program can know the difference, if it was told of the deletion. A word for that in its hello was not tried.

**Nothing is left to try within today's formats.** The two tests leave the same backup, archive and other cell, and want opposite answers. So any rule that reads only what is kept today fails one of them, and today's spares the conversation that is in use.
Each way to keep more changes a format: A takes a field in a conversation's head, and so a level of the spool; B a new kind of memo; and the source's word a version of the tip line, which no program of today would send.

**Test.** `TestASecondBeginningWhileACellIsLostTakesNoCodename`, marked.

**Found by** a tester of the fix for 234, on the real programs.

**Mended** with [permanent names](../permanent-names.md). Only a codename that has just been drawn may choose a cell, and one that begins again waits for its old one. `TestASourceWhoseCellIsLostBeginsInNoOther`. A program on package `lanternpost` alone must keep that rule itself.

**Ended.** A beginning that is not `Fresh` now waits for every cell: `TestAUsedSecretBeginsNothingWhileItsCellIsDown`.
