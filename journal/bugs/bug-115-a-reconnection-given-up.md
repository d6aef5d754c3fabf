# 115: a reconnection that was given up lost replies

**How it showed.** With no history, *Stop trying* during the copy of an unsent document left a reply that the desk showed as saved, and that the source never saw.

**The cause.** The new session acknowledges replies before its subfolder is the conversation's. A failure erased that subfolder, and the next unlocking swept what a crash had left.

**The fix.** A subfolder stays for as long as it has the only copy of a reply (`source/try.go`). Its replies show at once, and the reconnection that succeeds takes them over.
A return into an empty folder that has taken such replies becomes the conversation, even if it was given up, or found only at the next try. None of that needs room on the disk but the last.

**The tests.** `TestAReconnectionThatIsGivenUpLosesNoReply` and `TestAReturnThatCrashesLosesNoReply`. Both fail without the fix. The two first cases, with 300 and 480 MB, now pass.

**The cost.** A return that is given up at its last moment may leave the conversation open.

**What was considered.** Naming the successor in the settings and resuming it. That needs a write first, and a successor whose own session has since failed can take no documents.

**Attacked.** Four reconnections in a row were given up, each with a new "yes" and with a restart among them. And a reconnection was tried on a real disk with 0 to 96 kB free, where three of thirteen sizes made it fail.
No reply or document was lost or doubled. What gave way was beside it: see 124 and 156.

**Found by** the outside review of 2100203, where it looked at the source's side and the promises.
