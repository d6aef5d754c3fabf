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

**What no reader can see.** If the node crashes, and the very last write then loses a sector, or the log's whole end turns blank, the bytes are those of a crash a moment sooner.
Telling the two apart would take a second synced write before each acknowledgement.
That only moves the limit, from one lost write to two, and doubles what every commit waits for. A disk that forgets its last synced writes is in a state that it was truly in a moment before, and from there a node must start.
`TestTheLastWriteBeforeACrashIsMissedIfItsSectorIsLost` is marked.

**Attacked.** None of 181 power cuts under load had a sound log called damaged: see [120](bug-120-a-lone-nodes-bad-bit.md). One false alarm is left, by reading: a cut that loses only the sector with a frame's length, where that length is
a power of two and the last thing in its sector. Those are also the bytes of one bad bit, so the node stops, and is salvaged.
