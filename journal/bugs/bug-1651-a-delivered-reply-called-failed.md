# 1651: after a restore, a reply that its source had was called failed

**Found by** the record of the tip line under faults: 10113 `restore` and 31003 `sealed-restore` on 386afd3f, as P13.

**How it showed.** Three sources never finished. Four replies had waited at the backup, reached their screens, and been shown to editors as saved. Then the disks and the archive were lost. After the restore they were failed for good, and editors were told to write them again.

**Cause.** A restore in doubt withholds every history, and the replies that waited (1459). It failed those without asking the device. Two of the sources had reconnected on the very device that had them. The third had moved to a new one.

**Fix.** A return names its 32 newest replies in its ask, and those count as saved. Nothing more is sent to the codename. Earlier desks ignore IDs that are not the source's own.

**What is left** belongs to 1459. If the first device to return lacks the reply, or is of an earlier release, or has 32 newer ones, it still shows as failed. For a new device nothing else is right: no record of the delivery is left, so "saved" would be a guess (P29), and sending it could give back a withheld history (P44).

**The record.** Its player waited until the desk called every reply saved. P13 asks that "all is delivered", and the third source's was. The player now passes a failed reply only in a shape with a restore, if an earlier screen of that source showed it, and the present one has no history and lacks it. One that no screen has shown still breaks P13.

**Tests.** `TestAReplyThatTheReturningDeviceHasIsNotCalledFailedAfterARestore`, `TestOnlyADeliveredReplyIsLeftBehind`.

**Cost.** Up to 32 more spans in each return's ask.
