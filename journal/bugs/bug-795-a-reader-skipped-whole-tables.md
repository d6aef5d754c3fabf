# 795: a reader skipped whole tables of a session that was being unpacked

**How it showed.** Three nodes of a service with `PackTables`, and no fault. While a call put a record to a packed session, `Records` with the prefix `""` gave only its later tables, and no error: 40 times in 9,071 reads.
Lanternpost's `Records` each name one table.

**Cause.** `anywhere` read the first table while the session was packed, and found nothing. It then found a later table unpacked, and went on from there for good.

**Fix.** A record of another table than the last is yielded only once a second reading, from the same place, has led to that table again. And the end always takes a reading that finds nothing on each side of the look at the vault.
On the real programs the same load then had no wrong answer in 3,766 reads.

**Test.** `TestNoTableIsSkippedThoughASessionMovesAsItIsRead` tries every timing of up to three moves, but for those that are left of [710](bug-710-a-slow-reader-missed-packed-records.md). It fails without the fix.

**Cost.** A prefix with no slash lists the tables again for each that the session has, and reads the first page of each twice. One table of eight records or more takes one more read.

**Tried,** by reasoning. To ask the vault first is not enough, since a slow caller's session can be packed and unpacked between two tables.
No order of reads closes what is left of 710: no one read shows both that a session is unpacked and that a table has nothing. That takes a revision, and so a change to `wick.range/1`.

**Attacked.** Its test fails without it. On the real programs the same load ran for two minutes with kills, pauses and restarts, and had no wrong answer in 10,551 reads.
In 300,000 random readings of a model, with odd tables' names, other sessions' tables, any prefix and up to 40 moves, none repeated a record, left the order or took over 327 reads.
Beside what is left of 710, one skipped a table. It had 40 moves, and by reading took two packings within a few reads of each other.

**Found by** a tester of the core, on the real programs.
