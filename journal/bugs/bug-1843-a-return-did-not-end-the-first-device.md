# 1843: a return did not end the conversation on the first device

**Found by** the record, seed 41042, `cells-upgrade`. It broke P42, and nothing else.

**How it showed.** Source s00 left its device 2 at 170.62 s, and that device had not learnt of the return at 412.49 s.

**Cause.** Not known. Nobody has read the logs.

**Fix.** None was tried. **Test.** None but that run.
