# 1093: an export calls a source's own `NAME.bundle.tar` damaged

**Found by** the outside test of ordinary inputs.

**Cause.** `open` went by the ending of the name.

**Fix.** It is a bundle if it also begins as one, or has the very name that the source's program gives. So a damaged bundle is still called damaged.

**Test.** `TestASourcesOwnTarIsNoBundleWhateverItsName`.

**Cost.** None.
