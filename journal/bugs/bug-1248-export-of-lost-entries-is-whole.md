# Bug 1248: an export of lost entries is called whole

**Found by** the second outside check of the record.

**How it showed.** All 13 messages were lost, and `open` exited with 0.

**The cause.** As 1078.

**The fix.** `open` counts the entries that `conversation.json` calls lost, closed or forged. It says what is lacking and what to do, keeps the files, and exits with 1. That holds for exports of earlier releases too.

**The test.** `TestAnExportOfLostEntriesIsNotCalledWhole`.

**The cost.** As 1078.
