# Bug 119: a hole in the log dropped acknowledged writes in silence

**How it showed.** After a crash the last writes are only in the log. With one blank sector among them, a lone node served with none of its last four. With a blank or unreadable sector earlier in the file,
`salvage` brought back none of them, and named no loss.

**Cause.** The reader took the first blank sector for the log's end, and stopped at a read error.

**Fix.** It looks beyond a hole, which is damage if what follows shows that it had been synced: a whole later write, or, on a lone node, a state that commits what the hole held. A sector that cannot be read is read around.
A frame that is whole but for one bit of its length is damage too. `salvage` names a torn end as a possible loss, and a start logs it.

**Tests.** `TestABlankSectorInTheLogDropsNoWriteInSilence`, `TestAHoleInAFollowersLogIsDamageOnlyIfALaterWriteFollows`, `TestSalvageReadsPastABlankSectorInTheLog`, `TestSalvageReadsPastABadSectorInTheLog`.
`TestATornEndOfTheLogIsNoDamage` had left the state that commits its torn write in place, which no crash does, and now drops it.

Then 446 random sectors and blocks of a stopped lone node's database and log were blanked, garbled, or overwritten with another. Each was harmless, or was refused and salvaged with its loss named.

**Cost.** Salvaging a disk whose log is torn takes `--accept-loss`.

**What no reader of the log can see.** If the node crashes, and the very last write then loses a sector, or the log's whole end turns blank, the log is that of a crash a moment sooner.
So a lone node now also flushes its database before it acknowledges a write (`transact`). A log that ends before its database does was already damage, so the node stops, and a salvage brings the write back from the database.
If it is the database's last flush that is lost, the log has the write. `TestTheLastWriteBeforeACrashOutlivesDamageToTheLog` failed before, in its three cases.

That costs a lone node two more syncs for each group of writes. One write after another took 3.6 to 5.4 ms each, and had taken 1.9 to 2.2 (three runs of 200, on a loaded machine). Three nodes are not affected.

**The limit.** A disk that loses the write in both files, leaving each exactly as it was a moment before, is in a state that it truly had, and from which a node must start. No further copy on that disk changes this. Only another node can tell.

**Attacked.** None of 181 power cuts under load had a sound log called damaged: see [120](bug-120-a-lone-nodes-bad-bit.md). One false alarm is left, by reading: a cut that loses only the sector with a frame's length, where that length is
a power of two and the last thing in its sector. Those are also the bytes of one bad bit, so the node stops, and is salvaged.

**Found by** the outside review of 2100203, where it looked at the store.
