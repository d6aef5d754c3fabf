# U2: after `proceed`, one old disk lost confirmed writes

**Found by** [reading](../cutting-the-cell.md), and then shown on the real programs by the outside check of the record.

**How it showed.** A desk and both archives were lost, and the other two went on at the command. Then one of those was lost, the other went back to a snapshot, and the first desk and the archives returned. The two served without the writes since the command.

**Cause.** The command leaves no note, so the desk that had been away counted as complete, although it had restarted.

**Fix.** [Only a running desk vouches](../a-running-desks-word.md), and the operator's word now includes that the missing desks are off. A node keeps the list of those, and drops the word when one of them calls. Before, the word excused any desk for a minute.

**Test.** `TestADeskThatWasOffDuringACommandVouchesForNoOldDisk`, `TestAnOperatorsWordEndsWhenTheMissingNodeReturns`, and four planted bugs in the model.

**Cost.** The operator must switch off a desk that is only out of reach.
