# 321: a stranger's half-hour (open)

**How it showed.** Half an hour of attack took one desk to over 2,500 MiB, and the attack on three desks has no verdict. A stranger can also take every seat, and fill the bucket.

**The cause.** Nothing tells one stranger from a crowd, a session that talks never makes way for a newcomer, and nothing rations a bucket. Where the memory goes was not traced.

**No fix was tried,** and the half-hours were not run again. To let newcomers displace strangers that talk would let a flood displace real sources too.

**The tests,** both marked: `TestOneStrangerCannotKeepNewcomersOutOfASmallService`, and `TestASmallDeskKeepsWithinItsMemoryUnderAHalfHoursAttack` under `make known-bugs`. The bucket has none.
