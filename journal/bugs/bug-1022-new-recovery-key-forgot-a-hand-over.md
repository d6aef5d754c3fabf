# 1022: a new recovery key made a source forget the safe's hand-over

**Found by** the outside test of sealed newsrooms.

**How it showed.** A returning source sealed to the safe alone, and distrusted the heir.

**Cause.** The list had the old recovery key as a former editor, who was not among the readers.

**Fix.** The list marks that key, by a second former entry, which earlier programs pass over. The next renewal adds it to a stored list. Since the key may have been stolen, it counts only for handing over a conversation that admits nobody.

**Test.** `TestTheSafesHandOverOutlastsItsKey`.

**Cost.** One place in the list for each replaced key. The source is told that whoever chose its readers has gone. A hand-over away from an editor who could still read needs the safe again.

**What lost.** Trusting the old key as before: replacing it would then revoke nothing.

**Narrowed** by [one signed record](../one-signed-record.md#what-is-left).

## What was left: a hand-over that nothing bore out

A source cannot tell the old key's true hand-over from its thief's, and went by the audience before it. So it wrote to an editor who had been shut out.
It now seals only to those whom both audiences name, which is usually the safe alone, until the heir has asked the safe again. A thief of the old key who has a desk can so delay tips, which a desk can do anyway.

**Test.** `TestASourceThatCannotBearOutAHandOverWritesToNobodyWhomItShutOut`. Before the change the earlier editor opened the tip.
