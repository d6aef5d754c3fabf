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

## Keeping a key until its path expires

This was worked out, and not built. A credential would last until the mixing keys of its path expire, and the source would issue nothing while its span is full.

- Mixing keys last an hour, so a block expires up to two hours after it is made. The span is 32,768 blocks, and a download may take 24 a second. It would fill the span in about 17 minutes, and then no reply could come for up to 100 more. A larger span takes 22 KiB, where the promise is 16, and over twenty times that with keys of a day.
- The secret is hashed forward only past blocks that are done with, and a lost reply's block never is. So a busy source's memory would give the keys and paths of two hours of replies, where it now gives those of a few minutes.
- A gateway can hold a reply past any bound, so the case would be rarer, and not gone.

A reply whose key has gone is sent again, like any that is lost.
