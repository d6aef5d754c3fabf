# 1275: the record's lone shapes cannot start under /tmp

**Found by** record 10006 `lone` on 34c37f7a, in [the refused work](../refused-work.md).

**How it showed.** The run ended before it began.

**The cause.** `hosts.toml` refuses a folder for documents under `/tmp`, where the record works.

**The fix.** The record names its folder by a link in its own `/run`.

**The test.** `record/run 10006 lone`.

**The cost.** None.
