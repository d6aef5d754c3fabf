# 216: old copies of a session

**How it showed.** An old copy of a source's folder, whose session a newer copy had ended and the service had forgotten, ended in good order if `End` was called at once.

**Cause.** A source takes *unknown* for agreement to its close, since the service may just have agreed and forgotten.

**Fix.** A source that closes before its life has had a reply does not say so until it has one, and until then *unknown* fails it. That is a saved flag, in version 3 of the state.
To put off the close itself was simpler, but a source that is offline could then not end its own side (`TestASourceIsEndingUntilTheServiceKnows`).

**Test.** `TestAnOldFolderDoesNotEndInGoodOrder`.

**Cost.** `End` just after a restart takes one more round trip.

**Still open.** A service whose disks are all put back by hand keeps its era, and so spends blocks again: `TestAServiceWhoseDisksAreAllPutBackSpendsNoBlockTwice`. The second reply is lost, and never opened.
Its disks cannot tell it from a restart. The only mend that is known is to inherit no block after a restart of the whole cell, which leaves every quiet session dry.
That was tried in the simulation, on 40 seeds, with a reply to a quiet source just after an ordinary restart:

| the new run | the reply's median wait | its longest |
| --- | --- | --- |
| inherits, as now | 0.8 s | 2.7 s |
| inherits nothing | 36 s | 149 s |
| inherits nothing, and the view says so, as after a restore | 17 s | 32 s |

Either would slow every restart, and the first would break promise 5, to spare some lost replies after something that the manual forbids. So neither was kept.
