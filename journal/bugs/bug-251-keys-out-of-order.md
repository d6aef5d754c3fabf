# 251: `KeysAfter` skipped a key when one table's name began another's

**How it showed.** With the records "a" and "a-b", the first key at the intake was "a-b".

**Cause.** The store sorts a table by its name and a slash, so "a-b/" comes before "a/". The listing stopped at its limit before it sorted.

**Fix.** The intake reads a record that is named by its table alone before any such table, and so yields all in order.

**Test.** `TestRecordsComeInOrderThoughOneTablesNameBeginsAnothers`.

**Cost.** One more read for such a table.

**Found by** testers of the core and of the clients, on the real programs.
