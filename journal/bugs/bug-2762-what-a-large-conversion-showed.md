# 2762 and 2763: what a large conversion showed

`go test ./internal/lab/upgrade -v -run TestPause -ended 130000 -sessions 3000` was run twice at c1603d71, on two threads of a busy machine. Each run failed, in another way. With 1,300 ended conversations it passed.
The made-up day's segments are in no archive in that test, so the desks complain of lost parts throughout.

**2762.** The desks are converted and started one after another, and the third started 20 s after the second. Three minutes later the first two served, and `status` said of the third that it lacked 3,654 writes.
Its database and its log had not been written since the second of its start, and no snapshot was on its way. It was asleep in `awaitLog`, and the others' raft streams were connected to it. In the other run, with a gap of 14 s, it served after 13 s.

**A cause that fits.** Two desks had decided to start, and were slow to open their large spools. The third found no leader, and started too. If its converted disk had the highest place in the log, as one in three has, it expected to lead.
The others elected one of themselves. Raft cannot cut a converted disk's log, so the leader sent the same entries for ever, and never the spool. The guard knows such a disk, but had looked too soon.
`TestAConvertedDiskThatJustMissedTheFirstElectionCatchesUp` shows that: nothing is written, and no snapshot is on its way. There the desk waits in `awaitReady`, one step after `awaitLog`, so the run above may have had a second cause. A desk that only comes late, at seven gaps up to 20 s, always caught up.

**Fix.** The leader's first message now sends such a desk back to its guard. So does any other cause: a desk starts again if its leader has more, and has sent it neither an entry nor the spool for 15 s (`TestANodeThatIsSentNothingAsksAgain`).
That costs an election, so the time doubles, up to four minutes. The large conversion was not run again.

**2763.** Once the inbox's first page had said that it was whole, its pages listed 132,927 conversations of 133,000. The test counts them, and looks neither at their IDs nor at `incomplete` on later pages.
A third run, at 5208735d, counted twice and looked at both. The first count was 3,484 short, and 88 of its pages said that they were incomplete. The second had all 133,000, each once, and no such page.
So nothing was lost, and the list had said that it might lack some. The fault is the test's, which should count again after such a page. That run did not meet 2762, with a gap of 21 s.
