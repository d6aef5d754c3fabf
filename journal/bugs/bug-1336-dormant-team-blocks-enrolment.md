# 1336: a dormant team could block a new laptop's enrolment

**Found by** the test of the rule for who may read.

**How it showed.** The list was full of teams. A journalist's key was removed, and a new team took the place of his. Enrolling him then got 400.

**Cause.** Making a team did not count the dormant ones, which an enrolment lists again.

**Fix.** A dormant team keeps its place. The refusal of one team too many names those that are dormant, and says how to end one.

**Test.** `TestADormantTeamKeepsItsPlaceInTheList`. The outside script needed the extra team to be made. Its copy also accepts a 400 that names the dormant team, and judges the enrolment as before.

**Cost.** In a full list, the team of someone who has gone for good must be ended by hand.

**What lost.** Enrolling him without his team: a new laptop is to keep its account's teams.
