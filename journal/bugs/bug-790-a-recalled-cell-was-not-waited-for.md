# 790: a restored cell did not wait for one that it had recalled

**How it showed.** A conversation was deleted after a backup, and a program began again under its codename in a cell that was added later. That cell was off the roster when the first was restored.
Editors were then shown the deleted conversation, and a return got its history, in place of the one in use (2 runs of 2). With the cell on the roster and down, both waited, as the manual says.

**The cause.** The fix for [234](bug-234-a-restore-displaces-a-live-conversation.md) compared with the cells that were known at once. That was none, and it saved that it was done before the fix for [213](bug-213-unknown-too-soon.md) had read the archive.

**The fix.** The cells are recalled before they are compared with. Until then a restored cell does not take itself for the only one.

**The test** is `TestARestoredCellHoldsBackItsConversationsForOneThatOnlyTheArchiveKnows`, which failed without that.

**The cost.** After a restore or a salvage, earlier conversations wait for those reads, even in a lone cell, and a node may make them twice. Sign-ins and returns already waited for the archive then.
They also wait for a tenant that the backup never heard of, until it answers or is forgotten.

**Found by** a tester of the fix for 213, on the real programs.

**Attacked** on the real programs. The first case passed. A lone cell that was restored served editors and returns with its bucket sound or emptied. With the bucket down it waited, and served once that was back.
A plain restart with the bucket down held nothing back. A salvage was not tried.
