# 1212: `/to` calls a team whose name is a number unknown

**Found by** the second outside test of the clients.

**Cause and fix.** Numbers were tried first, and names only for what was no number. It went with the fix of 1009, and cost nothing more.

**Test.** `TestANameMeansOneTeamOrNone`.
