# 321: a stranger's half-hour (open)

**How it showed.** Half an hour of attack took one desk to over 2,500 MiB, and the attack on three desks has no verdict. A stranger can also take every seat, and fill the bucket.

**The cause.** Nothing tells one stranger from a crowd, a session that talks never makes way for a newcomer, and nothing rations a bucket. Where the memory goes was not traced.

**Mended in part, by arithmetic.** A lone node now leaves twice `memory_mib` out when it works out its default `admit`, so one with under 4 GiB has fewer seats: `TestAStrangerInEverySeatOfALoneNodeFitsItsMachine`.
That rests on the one figure above. No half-hour has been recorded since.

**For the seats and the bucket no fix was tried.** To let newcomers displace strangers that talk would let a flood displace real sources too.

**The tests,** both marked: `TestOneStrangerCannotKeepNewcomersOutOfASmallService`, and `TestASmallDeskKeepsWithinItsMemoryUnderAHalfHoursAttack` under `make known-bugs`. The bucket has none.

**Found by** the outside review of 2100203, where it looked at the project's own admissions.
