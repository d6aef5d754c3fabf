# K37: with no history, a reply shows twice after the conversion

**Found by** record 8141 `cells-upgrade-restore`, after [reading](../device.md) had foreseen it.

**How it showed.** A reply had arrived, and its acknowledgement had not. After the upgrade the device showed it again.

**The cause.** An earlier reply's ID comes from its number, and a device with no history never had that.

**The fix.** Both conversions also name such a reply by its place in the last session.

**The test.** `TestAConvertedFolderWithNoHistoryKnowsItsRepliesByTheirPlaces` and `TestAnUnsavedReplyOfAWithheldHistoryIsNamedByItsPlace`.

**The cost.** None.

**What is left.** K37 stays open for a device whose session had been replaced, and where 34c37f7a converted either end.
