# Knocking after a restore

**The problem.** In the record's shape `restore`, seed 4506, a restore lost an idle device's session, and the device still said "Connected" 100 s later.

**The cause.** Only a knock can tell a source that. After a restore a quiet source owed two, but sent them only in slots that nothing else wanted. Usually that is at once, since its rate lingers after the first aid.
The run's logs show that the whole last layer had died eight seconds before the restore. So the device had a whole stock to replace, at one slot in ten seconds, and its knocks queued behind that.
The cell then restarted twice, and each restart began the first aid again. The fallback, a knock after 90 s of unanswered aid, fell due in the run's last ten seconds.

A first guess was that the restarts alone had lost the knocks. The simulation told all 300 sources of that within 20 s. With a dead layer before the restore, these many of 100 were not told within 20 s, at no loss:

| stock | no restart | a restart after 1 s | after a minute |
| --- | --- | --- | --- |
| 64, before | 6 | 0 | 5 |
| 128, before | 24 | 14 | 27 |
| 128, now | 0 | 0 | 0 |

**Now** a source that sees a new era is *unsure* until it has a snapshot. Its knocks follow the first round of aid at the same rate, again whenever a node of the cell goes or the cell returns, and then in every other quiet slot.
Most sources whose session has survived have their answer by the end of that round, and send none.

A restart in the same era is as it was. Hurried knocks there would add half as many packets again to the recovery of a whole cell, for the sake of disks that were put back by hand. Those are found by the fallback.
