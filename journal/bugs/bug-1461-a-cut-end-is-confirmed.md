# 1461: `wick-connect` succeeds though a restart cut the end of an upload

**Found by** `TestAnEndFailsIfARestartCutOnlyTheEndOfAnUpload`, once on a starved host, and then 4 times of 44 with the loading of sessions held up.

**Cause.** If the upload's end was what loaded the session, one pass both acknowledged it and reset the stream. The source then sometimes finished the stream with no reset, probably because a close drops later ones.

**Fix.** Such a cut counts as a discard, which the close does tell of.

**Test.** The same test. With the loading held up it then passed every time, also when the reset went unheard.

**Cost.** None.
