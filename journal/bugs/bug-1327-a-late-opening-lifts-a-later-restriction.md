# 1327: a late opening lifted a later restriction

**Found by** the test of the fixes to editors' acts.

**How it showed.** At the editors' program, `{"editors": []}` with no version was held up, and lifted its editor's later restriction.

**Cause.** The program supposed that an editor's own requests cannot overtake each other.

**Fix.** That exemption is gone, so every widening names a version, as at a desk.

**Test.** `TestALateOpeningWithNoVersionLiftsNoRestriction`.

**Cost.** A script that widens with no version gets a 428. The reproductions of 1012 and 1013 did so. In their ported copies the rig's `restrict` first reads the version, and sends it; nothing else changed.

**What lost.** Noting when a request's first byte came: a proxy can hold all of it.
