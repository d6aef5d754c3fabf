# K104 and K105: a starved host dropped live keys, and did not recover

**Found by** runs of `blackout`, `newsday`, `three-sites` and `big-cell` at full size.

**How it showed.** Messages were undelivered at the end. Once, three replies reached their sources and could not be opened.

**A cause of the dropped keys,** by reading. A credential went 95 s after its block was known to be gone, on the clock. A source that was held up for so long could erase it before it read the reply in its socket.
The lab would count that for a block whose path the source had forgotten, as it does in a jam, since the trace never calls such a block gone. The run's record was not kept, so this is not proved of it.

**Fix.** Of any stretch in which the source did nothing, no more than half of those 95 s counts.

**Test.** `TestTimeInWhichTheSourceDidNotRunRetiresNoCredential`.

**Cost.** After a sleep, such credentials last up to 48 s longer.

**Recovery** was tried twice with `starved-desks`, before any fix, on four processors. Neither run dropped a live key.

| | |
| --- | --- |
| 1,200 sessions, all processes on one processor beside eight busy loops for 45 s | Five messages arrived meanwhile. 99% had 21 s after it, and all 4,740 after 41 s. |
| 6,000 sessions, under `scenarios/starve` | 21,871 were undelivered. But the load never fell: the four processors were full from the warm-up on, with 2,000 sources still opening. The desks were taking 380 replies a second by the end, and rising. |

**Open.** No state that keeps itself going was found, and so none is mended. A reply that the network itself holds for over 95 s can still find its key gone.
