# Bug 1085: a source is shown under a wrong fingerprint

**Found by** the outside test of the editors' screens.

**How it showed.** Two editors saw two nicknames for one source, and neither was right.

**The cause.** A conversation that leaves the index keeps a keyed hash of its source's fingerprint. When it came back with nothing that opened, that hash was shown.

**The fix.** `conversation.fingerprint` gives none until a verified entry shows it.

**The test.** `TestASourceHasOneFingerprintOrNone`.

**The cost.** None.
