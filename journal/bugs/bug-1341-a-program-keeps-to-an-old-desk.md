# 1341: during an upgrade, an editor's program keeps to a desk that cannot serve it

**Found by** the test of the fixes that were taken from the refused work. Lists gave 501, though another desk was upgraded.

**Cause.** The program tried another desk only after a 503 or silence.

**Fix.** A desk that does not know a call has done nothing, so the next is asked.

**Test.** `TestACallGoesToAnotherDeskOnlyIfThatIsSafe`.

**Cost.** None. An upgraded program still needs one upgraded desk to list anything.
