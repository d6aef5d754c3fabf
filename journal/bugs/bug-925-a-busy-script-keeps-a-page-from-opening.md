# 925: a script that changes a conversation without pause keeps its page from opening

**How it showed.** On the real programs, with one desk on a busy machine. One script changed a conversation's labels, each time as soon as it had its answer.
An editor who had a tip unread there asked for its page 8 times, and never had it within 1.5 s. Nor were 8 marks with a `length` answered in that time, nor 3 of 8 with none.
A source does not do that. While one had some 750 messages filed, without a pause, all 24 such requests took under 0.3 s.

**Cause.** A mark as read names the version that was read, so that one which is served late cannot undo a later "Mark unread". Any change gives another version, and the desk then reads again, until the request's 20 s are up.
The longer the reading, the likelier it is to lose, and since [645](bug-645-a-waiting-mark-as-read-hid-a-new-tip.md) a mark with a `length` reads at each try. What a source writes changes no version.

**Test.** `TestAnUnreadConversationOpensThoughAScriptChangesItWithoutPause` is marked.

**Weighed,** by reading only. Each of these would trade the stall for a wrong answer.
To take a mark of any version lets a late one hide what an editor has since marked unread. To show the page unmarked answers with success for what stays unread.
To read for a `length` only once counts a colleague's later note as news, and leaves a tip unread.
A version that only "Mark unread" changes would mend it, but is a change of format.

**Found by** a tester of the fix for 645, on the real programs.

**Mended** with [permanent names](../permanent-names.md). A mark as read now clashes only with the same editor's later "Mark unread". The test has lost its mark.
