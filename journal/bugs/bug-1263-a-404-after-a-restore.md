# 1263: after a restore, another cell's desks give a 404 for good

**Found by** record 10026 `cells-upgrade-restore`, in [the refused work](../refused-work.md).

**How it showed.** Two desks of the surviving cell denied a conversation that the restored cell had.

**The cause.** A desk remembers each conversation's box. A converted backup has it in another, if its source has returned since.

**The fix.** A desk looks again if the remembered box lacks the conversation, unless the ID is the box's own.

**The test.** `TestAConversationIsFoundThatARestoreHasPutInAnotherBox`.

**The cost.** A request for a deleted conversation from before level 5 looks it up again, and so may name a silent cell where it gave a 404.
