# 1122: an editor's program ended at every start on a crowded disk

**Found by** the outside test of other inputs.

**How it showed.** A day after a deletion, with less room free than the index takes.

**Cause.** Free pages were cleared by copying the file, and a failure of that ended the program.

**Fix.** They are overwritten where they are, which needs no room. A failure is logged, and tried again.

**Test.** `TestAProgramRunsOnIfItCannotCopyItsIndex`.

**Cost.** The file no longer shrinks, though its free pages are used again. A scrub looks at each page's header, and saving waits for that.

**What lost.** Only passing over the failure: what was deleted would stay for as long as the disk is crowded.
