# 1014: after 145 keys a former editor's restriction was dropped

**Found by** the outside stress test.

**How it showed.** A returning source called his replies forged, and sealed to all editors.

**Cause.** A full list drops the oldest former keys, and a source has no personnel.

**Fix.** Under a full list a source takes an unknown signer for a former editor. To make an entry that the source opens takes its public key, which only editors and the safe have had. So nobody gains a power that a former editor lacks.

**Test.** `TestAFormerEditorsRestrictionOutlastsManyKeys`.

**Cost.** In such a newsroom, a former editor's forgery under a fresh key shows as former and not as forged.

**What lost.** A longer list does not fit a card, and earlier programs would refuse it.
