# The wider check

[The check](check.md) passed 817f1e4 on 30 seeds, and testing from the outside then found seventeen faults in it, two of which lost
acknowledged tips. So the check was what had to change.

## What it did not judge

Going through the six promises, the robustness rules and the documents, these were promised and not judged:

| promised | why the check could not see it |
| --- | --- |
| An old or empty disk loses nothing. | Its cluster never changed, and only one disk was ever bad, from at most ten seconds before. |
| A wrong clock costs only time. | A jump lasted ten seconds. A key lives for sixty, `keep_days` was not set, and the desk sweeps every 600. |
| At the cap, uploads wait and then go on; a full spool can be emptied. | Nothing ever filled. |
| While the bucket fails, chat goes on and nothing is lost. | The bucket never failed. |
| A session is delivered or reported as failed. | Progress was asked only after the last fault. A node could ignore its sessions for as long as its fault lasted. |
| What is acknowledged is saved. | For a document, only the receipt counted, and not the acknowledgement of its bytes. |
| A codename brings the conversation back. | Sources returned only after ending in good order, or losing a disk. |
| A source is offered again what is missing, and is told the truth. | No restore lost anything, and no source used package `source`. |
| A cut connection never looks like a clean end. | It never ran `serve` or `connect`. |

[The check's page](../check/README.md#what-it-does-not-judge) lists what is still left out.

## Choices

**Stories, and not a longer storm.** The storm can already be told to last for minutes. But with three random faults overlapping, the
judge cannot say what ought to work meanwhile, and a rollback across a replace needs six steps in order. So seeds 31 to 60 are
trials: one long fault at a time, with a line in the record that says what progress is owed. Dice still choose the machines, the
moments of the copies, the stale `peers` and a second fault. Seeds 1 to 30 keep their faults. The longer storm was not built.

**Progress is judged in lanes.** A lane is one kind of waiting: a session's chat in one direction, its opening, an editor's request.
It stands still from when something waits until anything in it moves, and a minute is a finding. Timing each message would have blamed a long
queue that was moving. Documents share one lane, since under short memory they may rightly take turns; each must still finish in the end.

**What is fair to a cluster.** A write is promised to survive only while a disk that acknowledged it does. So the operator kills a minority, waits
until the others have committed again, and keeps one of those. A whole set of old disks that never heard of the newer nodes is a sound cluster
as far as anyone can tell, so each bad node can learn of a keeper, from its disk or its `peers`.

**The operator does as it is told.** It salvages the disk that the status names, so that bad advice shows as lost data and needs no reading.

**A fourth knob** has tickers of five minutes or more run thirty times as fast on intake nodes. One seed of eleven minutes would have
needed no knob, and would have seen one sweep. A sweep that stopped using a ticker would escape it; the plant `trial-own-clock` would then show that.

## The proof: 817f1e4

The trials were built against 817f1e4's code and run once, all thirty side by side, on a machine that was also doing much else. Seeds 51 and 60 came
later and ran alone. Seeds 54 and 55 first passed, and ran again after their flood was made of shorter messages, which a full spool still takes.
Seed 35 ran again after a mistake of the check's. Seeds 39, 45 and 47 passed. The returns had other numbers then; these are today's.

| fault of 817f1e4 | seeds | what the judge said |
| --- | --- | --- |
| Disks from before a change of members elect themselves | 31 to 38 | Saved steps forgotten (2,785 findings in seed 34), blocks spent twice, sessions failed; in 37 and 38 the cluster never served whole again. |
| One node's clock deletes conversations | 40 to 42 | 68 to 551 entries that editors had been given positions for were gone. A year *behind* (41) does it too. |
| An intake node 3 h ahead stalls its sessions | 43 | 17 lanes stood still, for up to 113 s. |
| Unfinished uploads stop all uploads | 48, 50 | No receipts after four minutes. |
| Uploads never resume after a bucket outage, which `/healthz` hides | 52, 53 | Every document stood still for 240 s. |
| A spool that chat has filled stays stuck | 54, 55 | After the flood was deleted, every document stood still for 186 and 210 s. |
| A node that wakes ends a live session | 56 | One session failed, three seconds after the first of ten pauses ended. A second seed like it saw none. |
| A return while the bucket is down drops an acknowledged document | 57 to 59 | 33 to 65 documents in each. |
| Reconnect erases the last copy; a wrong clock is blamed on the connection | 60 | 367 messages vanished. |
| Killing `serve` or `connect` looks like a clean end | 51 | 24 connections. |
| *New:* a node cut off from the first layer keeps its shards | 44, 46 | Sessions stood still for the whole two minutes. |
| *New:* the runbook's "highest `LOG`" picks a disk from before a restore | 39 | Seen in the record: 385 against 179. |
| *New:* an opening can take over a minute at 10% loss | 49, 58 | Up to 89 s. |

It did not bring out: editors locked out at twice the cap (they got in, in every run); a source that erases live keys when its clock is put
right (seed 44 sets that clock, and the fault had shown in three tries of nine); or `Accept` handing out a half-read stream (seed 51 looks for it).
It does not try damaged disks, the pages, the search for hidden details, the proxy, long holds or the lab.

## What it found in the mended code

- **A verified document was deleted from the bucket** (seed 58; mended in 0984c14). The bucket was down, the source returned, and the old session was
  purged while its mover was still retrying a part. The part landed, the mover took "no such session" for "deleted", and removed the document,
  which by then belonged to the new session. That needs the bucket to return within seconds of a return. Seeds 57 to 59 now
  have it come and go four times, and both that were run before the mend then lost documents.
- **One node with a nearly full disk kept its shards** and refused every save, though the other two had room (seed 227; mended in 65b254d).
- **A handler could not tell an unreadable record from a missing one** (seed 36, as a node was removed). Nothing was saved, but it ran on with
  real streams and no ledger. There is now `Tx.Err`, and the check's handler asks it.
- **An empty node reported "two histories"** that were two clusters, before and after a restore (seed 39; mended in 5489818). No verdict caught this; it was in the record.
- **A cold start that never ends** (seed 32, in one run of eleven; mended in d330492). The best disk was elected, and lost its quorum before
  the others had caught up. A node that is behind has its raft clock stopped, so its lease on that leader never runs out, and it ignores every later
  request for a vote. Nothing is lost, and nothing serves. Eight more runs with debug logs all passed. Pausing the other nodes for three seconds at the
  instant of the election then brought it out twice in two, with *lease is not expired* in their logs. After the mend it recovered from that twice in two.
- **An opening took 66 s** (seed 49, on a starved machine). After f356dc6 the seed's longest wait of any kind was 33 s.

## Where the check was wrong

- It would not salvage when one disk was empty and another from the time that its node was alone (seed 35). That disk cannot vote, so asking for an operator is right.
- It read a remark under the status table as a row (seed 39), and waited for a node that was serving.
- It timed "the codename is unknown" and the opening that follows as one wait.
- Its audit retried the lost document for ever, so the worst finding of all was first reported as "the record is incomplete".
- It cut what `/healthz` said to 200 characters before looking for the bucket in it (seed 53).
- The good disk first returned ten seconds late. A cold start now listens for up to thirty, which would have hidden a guard that waits for the wrong nodes. It is now forty, once in each seed.

## The run of thirty

Seeds 31 to 60 on 41291e3, once, ten at a time on a busy machine: 27 passed, in 16 minutes. A trial takes 190 to 410 s and about 0.6 of a core.

| seed | finding | since |
| --- | --- | --- |
| 32 | the cold start above | mended; no seed forces it |
| 36 | the handler that could not tell an unreadable ledger from none | the check's handler now asks `Tx.Err`; passed on 97ebcb9 |
| 53 | the check's own cut of `/healthz` | mended; passed on 19e0c9f |

In the seeds that passed, nothing stood still for more than 28 s, and no intake node had more than 311 MiB. Twelve further seeds from 100 up, chosen for their
second faults, found only seed 227's. Ten of the storms passed on b8b2b5b, and three more on 296422e. The other seventeen have not been run since the mends.

## The plants

Five are new, one for each kind of trial but room, and each has been caught. A sixth, a cold start that votes for any log, was dropped: the nodes noticed their two
histories and stopped, so the run failed, but not as promise 4. In one run of the plants on df03340, two old ones were missed, and were not run again:

- `tips-sync`. In seed 30 a full disk is mended, with a sync, just before the first disk failure, and no editor's message was accepted between that and the storm's end.
- `plain-write` needs a kill between a `Write` and its save. None seems to have fallen there.

Both depended on luck in their storms: run once more, `plain-write` was caught by a single `Write`, and `tips-sync` was missed again. So the storms of
`plain` and `tips` now end with a fault that is aimed: with both ends at work every sync hangs for three seconds, and then every disk loses power.
On the same seeds, in two runs each, `plain-write` was then caught 38 and 37 times, and `tips-sync` 1,778 and 1,619 times.

## After the mends

All sixty seeds passed on a2e2373, each run once, five at a time on virtual machines of eight cores. None of them has more than one cell.

## Several cells, and the new core

Stubs, rekeying, the rush, overwriting, certificates and a lone node's instant election all came after that run. Somebody who had written none of them read them,
and added seeds 1001 to 1015 (793ee7e, 27fd706), so that seeds 1 to 1000 deal the faults that they did. The judge gained two findings for every seed: a second reply on one block
reaching its source, and a codename called unknown after its conversation began. While a cell is down, each lane knows its cell, and only that cell's are excused.

The clock's knob could not bring an hourly change of keys, which goes by the monotonic clock. Restarting a source with its clock two hours off would have, but only in a new life,
with nothing under way. So one knob is in Wick's own code.

| found | how | mended |
| --- | --- | --- |
| **A cell that was down ceased to exist.** A cell that is added later is not in the older nodes' key file, so they knew it only by its certificates in the view. If it was down while the whole network restarted, those were gone. Its sources were then told that their codenames were unknown. | reading; seed 1011 now does it | caa67dc: a node keeps the nodes that it has known, for as long as the roster has them |
| **A lone node panicked at a restart.** It stood for election after etcd had dropped the first entry that it had applied, and before raft was told. | seeds 1002 and 1012, once each | 8ffbeed |
| **A takeover in a rush could leave a session no block.** It was meant to ask for more, and had nothing to ask on. Replies waited for the quiet source's next probe. | seed 1015 failed, with returns of 87 and 91 s; 1014 passed, with a reply that waited 58 s | 4a7e5b0: one small page is written after all. The longest reply in two more such runs waited 18 and 12 s. |
| **A return never found its conversation in a slow cell.** The cell had 2 s to answer, and each try began afresh. | reading, after seed 1015 failed again with returns of up to 85 s | a6c47e7: it has 8 s. A cell that is slower still counts as down. |
| **A service could not write 10 MiB at once.** The limit of one step had grown with the bulk window, past that of a commit. | somebody else, checking a comment | aa39020 |
| **A long rush could fill the disk with old log.** Overwriting slows to a MiB a second, and files that came meanwhile did not count against its backlog. | reading | e0136cb |
| **The tip line's hello had grown by two bytes,** so hostile sources that make their own frames were refused at once. Two older reproductions failed, and one passed without attacking anything. | running them | 5d58129: a count of zero is not sent |

Reading found nothing in the stubs, the rules of rekeying, the overwriting of free pages, the threads of a hop or the calls between nodes.

**Where the check was wrong.** It expected `wick cluster status` to fail for a cell that was cut off from every machine (seeds 1008 to 1010). But the operator is on no side of a cut, and that cell's cluster is
sound. Its desks' `/healthz` must now say so instead. Three plants were first missed, and each was a wrong guess:

- `cells-forgotten` was tried with only the authorities restarting. Real ones take certificates back from the gateways; the tests' stand-in does not.
- A source that drops its old key too early only loses packets, which are sent again. The check cannot see that.
- Leased blocks that a successor inherits are spent twice only if a takeover falls within a burst's trickle, and none did in two runs.

`tips-no-guard` failed its run in five ways, but not under its own promise, since the run never reached the audit. A confirmed message that cannot be read back is now filed under that promise.
And in the rush, where a read takes over three seconds, the editors gave up on every try after three. There they now wait for fifteen, and the limit of a minute stands.

**The runs** were all on one machine, at a load of 40 to 600 on 32 cores. From the rush's mend until the slow cell's, 24 of 25 runs passed, among them seeds 21 and 30 and every new shape
but 1004's, which had passed before. The other was seed 1015. The five new plants and the nine whose code had moved are each caught.

**Seed 1015 is near its limit.** A return across cells is two openings and many commits, one after another, and with every sync at 150 ms it takes 20 to 50 s. After the last mend, the longest waits
of seeds 1015, 1030 and 1045 were 46, 43 and 58 s, against the limit of 60. Nobody has counted where that time goes.

## After the last mend

The check was run again on cab3b41, the last commit to change the programs: seeds 1001 to 1015, and 37 of 1 to 60, once each. All 52 passed. Seed 1015's longest stall was 56 s, against a limit of 60.
With the editors' timeout put back from 15 s to 3, seeds 1015 and 1030 passed too, so it was the mend and not the timeout that had cured it.
