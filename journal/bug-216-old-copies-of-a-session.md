# 216: old copies of a session

**How it showed.** An old copy of a source's folder, whose session a newer copy had ended and the service had forgotten, ended in good order if `End` was called at once.

**Cause.** A source takes *unknown* for agreement to its close, since the service may just have agreed and forgotten.

**Fix.** A source that closes before its life has had a reply does not say so until it has one, and until then *unknown* fails it. That is a saved flag, in version 3 of the state.
To put off the close itself was simpler, but a source that is offline could then not end its own side (`TestASourceIsEndingUntilTheServiceKnows`).

**Test.** `TestAnOldFolderDoesNotEndInGoodOrder`.

**Cost.** `End` just after a restart takes one more round trip.

**Still open.** A service whose disks are all put back by hand keeps its era, and so spends blocks again: `TestAServiceWhoseDisksAreAllPutBackSpendsNoBlockTwice`. The second reply is lost, and never opened.
Its disks cannot tell it from a restart. The only mend that is known is to inherit no block after a restart of the whole cell, which would leave every quiet session dry; it was not tried.
