# 1266: a reconnection takes away the notice of a gap before it has filled that

**Found by** record 10101 `restore+files`, in [the refused work](../refused-work.md).

**How it showed.** A source's screen showed a history with a part left out, and no word of that.

**The cause.** The device forgot the gap as it sent its hello.

**The fix.** A return collects its own gap, which replaces the earlier one at the welcome.

**The test.** `TestAGapIsToldOfUntilAReturnHasFilledIt`.

**The cost.** One optional field in the device's head.
