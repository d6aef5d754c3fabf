# 701: `WatchLarge` missed a packed record whose key had no slash

**How it showed.** With `order` among `PackTables`, a watch that began after the session was packed was whole without the record `order`. And lists left out a record with an empty key, if it was packed or not yet saved.

**Cause.** The vaults were searched for `order/`. A list begins after the empty key.

**Fix.** They are searched by table, as the store is. A `Put` with an empty key fails its step; such a record can still be read and deleted.

**Tests.** `TestALargeWatchTellsOfAPackedRecordThatIsNamedAsItsTable` and `TestARecordNeedsAKey`. **Cost.** A service that used the empty key must choose another. Lanternpost did not.

**Attacked.** The real case was run again, across a restart, and held. The rest was only read.

**Found by** a tester of the core, on a real service.
