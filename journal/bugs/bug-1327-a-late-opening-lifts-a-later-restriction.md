# 1327: a late opening lifts a later restriction

**Found by** the test of the fixes to editors' acts.

**How it showed.** At the editors' program, `{"editors": []}` with no version was held up, and lifted its editor's later restriction.

**The cause.** `restrictedByColleague` supposes that an editor's own requests cannot overtake each other.

**The fix.** Open. The fix is to delete that exemption, so that every widening names a version. It was written and taken back: several other bugs' reproductions widen with no version, and there was no time to port and run them. Noting when a request's first byte came would not do, since a proxy can hold all of it.

**The test.** The marked `TestALateOpeningWithNoVersionLiftsNoRestriction`.

**The cost.** None yet.
