# 702: `WatchLarge` gave an earlier value after a later one

**How it showed.** A slow watcher of "put 1, delete, put 2, put 3" was told 1, 3, 2, 3, with nothing packed.

**Cause.** A deletion may only mean a packing, so the watch told the present value in its place, and then the changes in between.

**Fix.** It notes that value's revision, and passes over the key's changes before it. To tell nothing of such a deletion would be simpler, but `CatchUp` could then return while the watcher still had the deleted value.

**Test.** `TestALargeWatchThatIsBehindGivesNoValueAfterALaterOne`. **Cost.** One more local read for each deletion.

**Attacked.** The real case was run again, and gave 1, 3, 3. The rest was only read.

**Found by** a tester of the core, on a real service.
