# 1071: a power cut brings a deleted document's parts back to a folder archive

**Found by** the outside test under stress.

**Cause.** The removal was not synced, and the spool then forgot the name.

**Fix.** Names now change only through `internal/base/durable`, which syncs their folder. Lint forbids the bare calls.

**Test.** `TestADeletionFromAFolderOutlastsAPowerCut`.

**Cost.** A sync for each deleted document. Parts that have already come back go with `lanternpost-desk sweep`.
