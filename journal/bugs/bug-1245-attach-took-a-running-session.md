# 1245: `Attach` gave away a running session's records

**Found by** the second outside check of the record.

**How it showed.** Just after a restart, `Attach(later, earlier)` succeeded though the earlier session ran. Its replies then went to the later source.

**Cause.** `vacate` looked only among the sessions in memory.

**Fix.** It loads the ID, as every other caller does. The reservation already keeps a tomb from being loaded.

**Test.** `TestARunningSessionThatIsNotLoadedKeepsItsRecords`.

**Cost.** One more local read for each `Attach`. A link that the bug has stored stays until the later session ends or detaches.
