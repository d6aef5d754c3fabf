# 232: the lab called tips lost that it had not looked for

**How it showed.** `scenarios/extra/forgotten-opening.toml` with seed 9104, on a starved machine, judged promise 4 broken for 53 sessions. Seeds 9101 to 9103 and 9105 passed.

**Cause.** The disks were read back only for sessions that the board knew to have opened. It had last heard from the sources some 100 s before the end. The 53 were just those that had opened since, and delivered something.
Cut to 67 s with a drain of 1 s, the scenario showed the same in two runs of two, for a session that opened in its last moments.

**Mend.** Every session that was not refused is read back. The node that reads also keeps a catalogue now, as a desk does, since only that tells of a tip whose session has yet to join its line
(TestATipWhoseBeginningWasCutShortIsFoundAfterARestart). The judge is as it was.

**Not known.** Why that run fell so far behind. It also left 1,415 messages undelivered, with replies 9.6 s on the way, while the machine's load was about 200.

**Run again.** After the mend the cut scenario kept every promise, and so did seed 9104 in full, at a load of about 80. Each ran once.

**Test.** `TestASessionThatTheBoardHasNotHeardOfIsReadBack`, which fails without the mend.

**Found by** the lab, in the run named here.
