# 1010: a cell that was cut off showed a new team's tips to all

**Found by** the outside test of cells.

**How it showed.** An editor outside the team listed its tip there, downloaded the document and marked it as spam.

**Cause.** A request listed the teams that were closed to its editor, so a team of which the cell had not heard was open.

**Fix.** A request closes every team but the editor's own. A node takes membership from the view's list if that is later than its cell's, and reads its cell's before its first answer. See [one rule for who may read](../who-may-read.md).

**Test.** `TestATeamOfWhichANodeHasNotHeardIsClosed`.

**Cost.** A key that is enrolled while the link is broken gets its teams in that cell only once the personnel arrive.
