# The log's lag is a fact, and health needs evidence of it

**The problem.** A restore lost 53 replies of 53 under a green `/healthz` (3002). Health failed only when the leader's writer had counted three beats with no confirmation. That count began again with each
writer, a follower allowed a silent leader 15 s, and the writer itself began again at each change of term. So every way of never getting far enough was green.

**The rule.** A node has no trouble only while it knows that every archive has stored a beat that was proposed under two seconds ago. That knowledge runs out by itself, on the node's own monotonic clock.

| option | why it lost, or won |
| --- | --- |
| Keep the count of beats in the record, as the report proposed. | It counts nothing while no beat is committed, so an election or a paused leader stays green. That is U8's 2.17 s. |
| Followers read the evidence from the record. | The record of beat n can only say that n−1 is stored. That is two seconds old just as the next comes, so any jitter fails. |
| **Followers ask the leader how long its evidence lasts,** and count from when they asked. | One small call a second. The record no longer carries the trouble. |
| Any stored beat is evidence. | At 1.5 s a request, health would pass for half of each second. That is 2127. |
| **Only a beat that is stored within a second is evidence.** | Health is steady: every look passes at 50 and 600 ms a request, and none at 1.1, 1.5 or 2 s. |
| The confirmation is the evidence. | That takes a put and a listing, so 0.6 s a request would fail, where a restore loses 1.6 s at most. |

Beats are still counted for one purpose: a lone node goes on without an archive that is *down*, and a pause must not pass for that.

## No listing holds up a segment

Segments, confirmations and surveys shared one goroutine, and `putAhead` put a second copy of small segments to make up for it.
To move the survey out would have meant merging a listing with all that was confirmed while it ran. So the puts moved out instead (`segments.go`), and `putAhead` went.
A segment now begins where the last *stored* one ends. From the last *confirmed* one, a large segment would cross a narrow link twice. One listing confirms all that arrived before it.
The model still has one segment at a time: a listing changes nothing in an archive, and `Writer.Stored` still takes them in order and refuses a gap.

A survey still delays confirmations, and so receipts. A new leader first lists only the log's end. If that is a beat which its spool has, its segments follow at once (`Writer.Resume`).
A spool that has gone back sees its rival's beats there, and writes nothing. Confirmations still wait for the survey, so the fence is as modelled. `Resume` itself is not in the model.
A cold start checks the disks against the log's end in the same way.
We first left this out, as health would fail meanwhile. On a busy MinIO with five days' markers, a restarted cell then stored nothing in five minutes.

## Transfers are timed by their progress

The limit was 10 s and the size at 128 KiB/s, for each of 8 or 16 requests on one link. It now counts from the last progress (`internal/base/stall`). The bucket's client reports that through the context, so `intake.Archive` is unchanged.
The allowance for size stays, since a socket's buffer hides the end of an upload. A part that fails is tried again by itself, for a minute. A request that moves is not repeated through the other desks.

## A desk that keeps failing

It tries its disk before it asks for admission. Whatever else makes it exit, the leader admits it four times freely, and then after 2, 4, 8, 16 and 30 s. A run of ten seconds clears that.

## Wrong guesses

- We meant to clear every old delete marker in the background. With versioning suspended, a marker and a new object of the same name are both the version `null`, so the removal could take a part that had just been put back.
  Only names that are never stored twice are cleared: the log's, and the probes'.
- The first follower to start before any evidence slept for ever: `time.Until` of the zero time, less a second, overflows. The drawn story of seed 1 found it.
