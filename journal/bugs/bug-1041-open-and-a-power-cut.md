# 1041: a power cut empties what `open` called whole

**Found by** the outside test under stress.

**Cause.** Neither the files nor the rename were synced, and the rename reached the disk first.

**Fix.** The whole tree is synced, and then renamed. Names now change only through `internal/base/durable`, which syncs their folder. Lint forbids the bare calls.

**Test.** `TestAFolderThatIsCalledWholeOutlastsAPowerCut`.

**Cost.** A sync for each file and folder. It was not measured.
