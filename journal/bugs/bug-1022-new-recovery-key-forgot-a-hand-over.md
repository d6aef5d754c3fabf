# 1022: a new recovery key made a source forget the safe's hand-over

**Found by** the outside test of sealed newsrooms.

**How it showed.** A returning source sealed to the safe alone, and distrusted the heir.

**Cause.** The list had the old recovery key as a former editor, who was not among the readers.

**Fix.** The list marks that key, by a second former entry, which earlier programs pass over. The next renewal adds it to a stored list. Since the key may have been stolen, it counts only for handing over a conversation that admits nobody.

**Test.** `TestTheSafesHandOverOutlastsItsKey`.

**Cost.** One place in the list for each replaced key. The source is told that whoever chose its readers has gone. A hand-over away from an editor who could still read needs the safe again.

**What lost.** Trusting the old key as before: replacing it would then revoke nothing.

**Narrowed** by [one signed record](../one-signed-record.md#what-is-left).
