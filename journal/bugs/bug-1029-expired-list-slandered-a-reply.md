# 1029: under an expired list a source was told not to trust a sound reply

**Found by** the outside test of several cells.

**How it showed.** The reply was said to be from someone who no longer has the conversation.

**Cause.** The screens had one wording for the verdict `former`.

**Fix.** While the list is expired they say that the reply cannot be checked yet. `Readers.Expired` tells other programs.

**Test.** `TestAnExpiredListMakesNoStrangerOfAnEditor`, which now checks the words that the source is shown, and not the verdict.

**Cost.** None.

**What lost.** A new verdict: those are stored, and named in the API. Calling the reply verified: a desk could hold back a removal for ever.
