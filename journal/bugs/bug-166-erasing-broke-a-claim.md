# 166: erasing let a second copy of the program past the first one's claim

**How it showed.** By reading the fix of [181](bug-181-two-copies-held-one-claim.md). One copy was beginning a conversation, and a second erased the folder. Both could then hold the claim,
and so sweep each other's tips, as in [124](bug-124-a-second-copy.md). The shared claim was run, and the loss was not.

**Cause.** The claim is a lock on the folder, and erasing removed the folder whoever held that.

**Fix.** Only the holder of the claim removes the folder, as it lets go. Erasing still takes all that is in it at once.

**Test.** `TestErasingLetsNoCopyPastAnothersClaim`, which failed without the fix.

**Cost.** The empty folder stays until the other copy has finished, or for good if that is killed.

**Found by** a tester of the fix for 181, by reading.
