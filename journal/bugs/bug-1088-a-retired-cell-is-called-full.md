# 1088: a retired cell's sources are told that the newsroom is full

**Found by** the outside test of several cells.

**Cause.** A return stayed with its cell until the root listed that as retired, though the view said so already.

**Fix.** It leaves as soon as either does.

**Test.** `TestARetiredCellsSourceIsToldThatItsConversationIsGone`.

**Cost.** One more method, `Tx.Retired`.

**What was tried.** Asking only when the move begins. A session that is over follows no view, so that one was too old.
The marked test reconnected in the very instant of the retirement, before the gateways had that view, when a refusal is right. It now reconnects until they have it.
