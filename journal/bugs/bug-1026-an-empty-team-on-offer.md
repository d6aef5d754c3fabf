# 1026: a new enrolment key left a team with no members on offer

**Found by** the outside test of sealing.

**How it showed.** The code of a team's only member was not typed when the enrolment key was replaced. Sources were still offered her team, whose tips only the safe could open.

**Cause.** `Restart` cleared the editors' teams by itself, and not through `revision.remove`.

**Fix.** It removes whoever does not stay as any removal does. No list is signed with a team that has no key, which also mends a published one at its daily renewal.

**Test.** `TestANewEnrolmentKeyOffersNoTeamWithoutAKey`.

**Cost.** None.

**The first fix brought a bug,** which its tester found. An editor whom the new key dropped kept a seat that no page showed, even one that a thief had given them, and got it back when enrolled again.
A new enrolment key now ends those seats. The test had demanded that the seat come back, and now demands that it does not.
