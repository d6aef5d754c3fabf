# 3247: a replaced archive got nothing of a second cell's, and every check passed

**Found by** the second outside test of the operator's tools.

**How it showed.** After the manual's steps in the first cell's folder, the second still wrote to the old archive.

**Cause.** The first cell looked for the second's probe in any archive, so the shared mirror passed for both.

**Fix.** It looks in each, and the manual names every cell's folder. A mirror that is added only to a later cell is still not noticed; that cell has the more copies.

**Test.** `TestOneSharedArchiveDoesNotStandForAnother`.

**Cost.** A further cell's health fails from when the first cell gets a new archive until it has that too.
