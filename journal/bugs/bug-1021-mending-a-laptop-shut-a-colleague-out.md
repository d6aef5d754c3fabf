# 1021: with two lost laptops, mending one shut the other editor out

**Found by** the outside test of sealed newsrooms.

**How it showed.** Sharing the past with each got a 204, and the second then got a 404.

**Cause.** Replacing one named key dropped every other that was former, though its account had a new one.

**Fix.** A colleague keeps their place under the lost key, unless they have left the team or the desks no longer have their account. The safe keeps such a place only with `--hand-over`, and prints the name, since a desk may have chosen the audience that it sees. See [one rule for who may read](../who-may-read.md).

**Test.** `TestMendingOneLostLaptopShutsNoColleagueOut`.

**Cost.** If all the readers have new laptops, they can read after a plain recovery, and write after one with `--hand-over`. A request has one more optional field.

**Ended** by [one signed record](../one-signed-record.md).
