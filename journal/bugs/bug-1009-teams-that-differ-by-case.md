# Bug 1009: a tip went to the wrong team if two names differed only by case

**Found by** the outside test of inputs.

**How it showed.** With the teams `Courts` and `courts`, `/to courts` chose `Courts`.

**Cause.** `/to` took the first name that was equal in any case. Likewise a team named `1` lost to team number 1.

**Fix.** `Readers.Find` takes a number or an exact name, and another case only if neither fits. Whatever could mean two teams is refused.

**Test.** `TestANameMeansOneTeamOrNone`.

**Cost.** None.
