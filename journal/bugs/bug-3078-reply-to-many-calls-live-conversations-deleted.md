# 3078: A reply to many called live conversations deleted, and never sent to them

**Found by** the outside test of the newsroom's logic, with one cell down.

**Cause.** `Vet` took "no word" for "gone", though a cell that is silent or behind gives no word.

**Fix.** Only a newsroom of which every cell is current can deny a conversation. Otherwise the copy waits, and sending checks it. No refusal is drawn from an index that may be behind.

**Test.** `TestAReplyToManyWaitsForASilentCell`.

**Cost.** None.
