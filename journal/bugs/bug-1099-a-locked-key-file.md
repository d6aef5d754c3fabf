# 1099: `open` gives advice that would destroy a locked key file

**Found by** the outside test of ordinary inputs.

**Cause.** The file was judged as text before anything looked at what it was.

**Fix.** A sealed file is known by its first bytes, and the advice is to open it into another file.

**Test.** `TestALockedKeyFileIsCalledLocked`.

**Cost.** None.
