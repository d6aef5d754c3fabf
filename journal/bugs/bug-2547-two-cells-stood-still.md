# 2547: two runs of two cells stood still

**Found by** the check at 50ffff86, on overloaded processors. Both seeds failed again at 290a5ddf. Nothing was lost.

**Seed 28629,** two cells of three, "a cell is down". While cell 0 was paused, twelve newcomers' openings stood still for 319 s, and the trial gave up. The judge also found 188 cases of saved entries that a desk lacked, or of desks that differed, and 137 in the second run.

- **The newcomers** did not set `Config.Fresh`, as every real program does, so they waited for the paused cell. They now set it, for a secret's first use alone. The seed then passed.
- **The entries.** A trial that gave up was audited 2 s later, while the sources of the cell that had just woken still had five minutes' messages to deliver. The judge goes by the first desk's reading.
  In the second run 121 words of "saved" were for entries which that reading lacked. 117 came after it, and four up to 1.5 s before it was recorded. **A later desk's reading had every one.** The sources now get a minute to deliver first.

**Seed 28647,** two lone desks, "a cell stands alone". The run said that the sources had not ended their sessions in four minutes. They had, and it was the editor that had not answered.
A lone desk with a bucket confirms once a second (2101), and each step of a request waited for that. So a reading took 1 to 2 s, and the editor read 45 conversations three times in turn. A download often took more than the editor's 3 s, and so did a sign-in.

- Since a7d0aa87 a step that only reads does not wait.
- The editor reads sixteen conversations at a time, and gives a sign-in 10 s. No limit of the judge's has changed.

**Wrong turns.** Two runs of 28647 shared four processors with five other jobs or with four seeds. Openings then stood still for 61 s, and in one a sign-in beside the dead cell got a 503. The lighter runs had neither, but that load was the cause is not proved.
We also had a download look at its conversation beside its line of the audit log. After a7d0aa87 it took 2.0 s with that and without, so it was dropped.

**Test.** `go run ./check run 28629 28647`.
