# Level 6

**The problem.** Records, chores and calls had been added since 34c37f7a under its level, 5. So the status said nothing of a desk that still ran it, `finish-upgrade` had nothing to finish, and a desk could go back at any later time. Such a desk purges by its own rule, and leaves memos out or writes them empty (1421, 1561, 1562).

**The choice.** The level rises to 6, with no conversion and no pause. No layout changes. It says only that no earlier node serves, or ever will.

| option | |
| --- | --- |
| Stay at 5, and give calls new names | That mends each call, but nothing ever ends the time in which an earlier desk may come back. |
| Level 6, and write memos only from then on | It follows the rule for formats. But until the operator finished, every deletion would be confirmed with no memo, or be a 202. |
| **Level 6, new names, and memos at once** | Built. An earlier node passes over the new records. The one thing that it spoils, a restriction's memo, is mended by the cell. |

**The cost.** The operator runs `finish-upgrade`, and 34c37f7a then refuses the spool and its backups.
