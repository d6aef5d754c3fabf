# A sick desk, and checks that stayed green

**The problem.** Wick coped with what is dead, and badly with what half works. With real programs in namespaces of their own:

| fault | before | now |
| --- | --- | --- |
| One desk's cluster port is closed, and it can dial out | It was taken for dead, took its shards back, and a third of the conversations got a 503 for good. Every `/healthz` was green. | 0 of 36 replies failed. All three desks name the link. |
| The leader's syncs take 0.2 s | Saving a reply took 1.3 s at the median, in place of 0.03. | 0.03 s |
| A follower's take 2 s | `whole` passed, and the restart that it allowed stopped the cell. | It fails in 5 tries of 5. |
| One desk cannot reach the bucket | A fifth to two thirds of the documents had no receipt after 150 s. | All after 27 s. |
| The bucket takes 6 s | No folded history could be read, and all was green. | Told after 13 s. |
| Two layers are cut from each other | All was green for 200 s. | `/healthz` fails after 25 s. |

Each "now" is one run of the script that found the fault, seven at a time on four cores.

`sick-leader` at a tenth of its size (seed 5, on a crowded machine) has a p99 of 2.02 s, and 3.6 s in its worst ten seconds. The lead moved a second before the node withdrew, and nothing moved back until the disk was mended.
In that run the node still waited to read its withdrawal back from its fence before it dealt its shards out, and a commit of its own took up to 2 s. One commit now does both.

There were two causes. Each check had its own list of what to look at, and none of the lists tried the work itself. And a node could withdraw only for a trouble that it already knew by name.

## One verdict

`health.Machine` gives a list of troubles, each of a kind. A table says what follows from each kind. `/healthz`, `/readyz`, `status`, `whole`, the metrics and the fence all read that list.
So `status` now fails for a full spool or a failing bucket, as `/healthz` did. That broke the manual's "After a theft", which must end well though the thief has spoilt the bucket: `install.sh` waited for `status`. It now asks `status --serving`.

## What to measure

| to find a slow node by | |
| --- | --- |
| how long its commits take | A slow leader slows everyone's alike, and a desk 80 ms away looks sick. |
| how far its log lags | It says nothing of a leader. |
| a probe that writes and syncs a file | It adds syncs to a disk that is short of them, and is not the work. |
| **its own syncs of the log** | They are local, all nodes write the same log, and an idle cell still makes several a second. |

etcd has a histogram of them, but one for the whole process, and a sync that never ends is in no histogram. So its storage is wrapped.

The figure is the *quickest* sync of the last 0.6 s. A busy disk has some quick syncs, and a slow one has none. A disk that stalls now and then is therefore left to etcd's election and the fence, as before.
A saturated process also makes syncs look slow, since a goroutine that comes back from one queues for a processor. To call that node sick would move its load to the next, which would then be sick too.
So each tick times that same queue, and twice the wait is taken off.

"Slow" is four times what a majority needs, and at least 75 ms. With two slow disks of three nothing moves, since every commit waits for one of them anyway.

Each node calls every other five times a second, with its vitals in both the request and the answer. So either direction is enough to know the other's state, and a node learns that it cannot be called from the calls that do not come.
The signs of life could not carry this: their format has no room, and a node that was never heard is never missed.

## Who gives way

Three grades were too few. With every desk's view stale, a desk without its bucket was no worse than the rest. Now a node's troubles are a set of bits, the gravest highest, and sets compare as numbers.
What they share cancels out, and the node with the least number never withdraws, so somebody always serves.

The lead moves after two ticks, and the shards after six to ten. A slow leader costs every reply, and a change of leader only one pause.

**Flapping.** A trouble goes on counting for 10 s after it ends, and that doubles up to ten minutes. The checks are green meanwhile, since the node does work. It takes shards at once if no other can.
A new tenure used to begin with a blank fence, so a node that had just been fenced for slowness was handed shards again. It now begins with its condition, and a node that the roll call misses is handed none.

**A node that has withdrawn stays in the view.** It used to fall out by accident: its pulse came from its shards, so with none it "could not write". To leave loses the packets that are on their way, and wakes every source. Now it leaves only if it would not pass packets on.

## Wrong guesses, which the seeded test found

- A broken link moved the lead as soon as it showed. The nodes see one closed port at different ticks, so the lead went round. Now another node must have been spared it for 3 s.
- "Every disk is too slow" took as long to clear as to show, 10 s.

## Sooner

`sick-leader` at full size had 4.29 s in its worst ten seconds, against 4. A node waited 2 s to withdraw, whether that was one sync or ten. It now waits for five of its syncs, and for 1.2 to 2 s.
These are three seeds each, with 500 sessions on two threads of a busy machine, and syncs of 0.2 s. The counts are of 1,355 replies, by the wait for their session's next packet.

| | the lead has moved | it withdraws | over 1 s | over 2 s | longest |
| --- | --- | --- | --- | --- | --- |
| before | 1.2 to 1.5 s | 2.4 to 2.6 s | 88 | 19 | 2.9 s |
| five syncs | 1.5 | 1.7 | 64 | 4 | 3.8 |
| and [calls that follow at once](restart.md#with-355000-keys) | 1.3 to 1.5 | 1.6 to 1.7 | 95 | 4 | 2.6 |

Only the time of the withdrawal is beyond the noise. It has not been run at full size.
A least wait of 1 s flapped: in the seeded test of a central node that is slow for a second each minute, that node withdrew four times.

## Taken, and not handed over

The withdrawal was a commit of the slow node's own, behind all that it had in flight. Its vitals now say that it is too slow, and the others end its tenure as they would a dead node's.
It goes on passing packets and calls to the new owners until it has another. Four seeds each, with 800 sessions and 30 bursts a second, side by side on seven cores:

| | the heirs serve after | the desk's wait, p99 | the worst ten seconds' p99 |
| --- | --- | --- | --- |
| handed over (5a6f80ab) | 2.5 to 3.6 s | 1.9 to 3.1 s | 2.8, 3.8 and 3.9 s; one had too short a drain |
| **taken** | 1.8 to 1.9 s | 1.0 to 1.6 s | 2.6 to 3.2 s |

Before 5a6f80ab, a node that had withdrawn was also taken for dead every 7 s, since its commits took over 2 s. It dropped its third of the packets until it had a new tenure. One that owns nothing now has 20 s.
Neither change has been run at full size.

## Not done

- A desk that the last layer cannot reach stays in the view, and swallows its share of the sources' packets. If it left, no relay would dial it, and it could not see that it is cured.
- While a cell runs two releases, the new nodes do not compare themselves with the old, which give no vitals.
