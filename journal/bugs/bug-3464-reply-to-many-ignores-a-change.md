# 3464: On a slow link a reply to many went to a conversation that had changed

**Found by** the outside test of the editors' acts: a note that was confirmed before *Send* did not hold the copy back, nor did a mark as spam while the link was down.

**Cause.** `Vet` went by an index that it knew to be behind. And nothing holds a copy to what was shown once the sending has begun.

**Fix.** `Vet` fetches the chosen conversations if the index is behind. The script's three tries before *Send* now hold. That has no test of its own.

**Still open** for a change after *Send*, and if that fetch fails. Each copy would have to keep what was seen, and a desk to refuse by it: a new stored field, and a new one in a call.

**Test.** `TestACopyThatWaitedSparesAConversationThatHasChanged`, which is marked.
