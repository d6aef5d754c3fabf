# 216: old copies of a session

**How it showed.** An old copy of a source's folder, whose session a newer copy had ended and the service had forgotten, ended in good order if `End` was called at once.

**Cause.** A source takes *unknown* for agreement to its close, since the service may just have agreed and forgotten.

**Fix.** A source closes only once its present life has had a reply.

**Test.** `TestAnOldFolderDoesNotEndInGoodOrder`.

**Cost.** `End` just after a restart takes one more round trip.

**Still open.** A service whose disks are all put back by hand keeps its era, and so spends blocks again: `TestAServiceWhoseDisksAreAllPutBackSpendsNoBlockTwice`. The second reply is lost, and never opened.
Its disks cannot tell it from a restart. The only mend that is known is to inherit no block after a restart of the whole cell, which would leave every quiet session dry; it was not tried.
