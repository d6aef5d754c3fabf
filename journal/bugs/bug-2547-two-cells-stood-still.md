# 2547: two runs of two cells stood still

**Found by** the check at 50ffff86, on overloaded processors.

**Seed 28629,** two cells of three, "a cell is down". While cell 0 was paused, twelve newcomers' openings stood still for 319 s, and the trial gave up.
The editor was then neither drained nor audited, and the judge also found 188 cases of saved entries that a desk lacked, or of desks that differed. Those may come of the unfinished audit. **That is not proved, so a loss is not ruled out.**

**Seed 28647,** two lone desks, "a cell stands alone". After the last fault the sources had not ended their sessions in four minutes, and the desk's side was never read back.

In both, the editor's downloads of documents were timing out at the end.

**Cause.** For the newcomers, we think the check wrong. One that we followed had a session in the sound cell after 3 s, and was welcomed when cell 0 came back. `check/tips.go` does not set `Config.Fresh`, and since d3b7c48a such a beginning waits for every cell. The rest is not known.

**Fix.** None.

**Test.** None but those runs: `go run ./check run 28629 28647`.
