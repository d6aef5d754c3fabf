# 702: `WatchLarge` gave an earlier value after a later one

**How it showed.** A slow watcher of "put 1, delete, put 2, put 3" was told 1, 3, 2, 3, with nothing packed.

**Cause.** A deletion may only mean a packing, so the watch told the present value in its place, and then the changes in between.

**Fix.** It notes that value's revision, and passes over the key's changes before it. To tell nothing of such a deletion would be simpler, but `CatchUp` could then return while the watcher still had the deleted value.

**Test.** `TestALargeWatchThatIsBehindGivesNoValueAfterALaterOne`. **Cost.** One more local read for each deletion.

**Attacked.** The real case was run again, and gave 1, 3, 3. The rest was only read.

**Found by** a tester of the core, on a real service.

## What was left: around a packing it still did

**Found by** a reading of the fix above.

**How it showed.** A slow watcher of a record that was packed, changed and packed again was told its last value, and then the earlier ones.

**Cause.** Only a value that had a key of its own had its revision noted.

**Fix.** After a deletion the record is read as of one revision, wherever it is, and the key's changes up to that are passed over. The note is dropped once the watch is there.

**Test.** `TestALargeWatchThatIsBehindAPackingGivesNoValueAfterALaterOne`.

**Cost.** Memory for the deleted keys by which the watch is behind.
