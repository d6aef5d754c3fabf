# A fifth look: the mends, checked by someone who wrote none of them

## The problem

The [fourth look](fourth-look.md) left gaps in what is promised, and the mends for them came together with the removal of much code. [The check](../check/README.md) did not know the new promises.
The round's original reproductions had last been run on an earlier commit, and some had quietly stopped testing anything. So someone who wrote none of the changes read them as they landed, read every change
to an existing test, widened the check, and ran it all again.

## What the check has gained

| it did not see | now | plant |
| --- | --- | --- |
| A read-back took "unavailable" for an answer, and no editor read folded history until the end. | An editor reads whole conversations throughout. All that is shown must be there at the end, and what is unavailable must come within 30 s while the bucket works. | `fold-withheld` |
| A layer that keeps its links and drops every packet. | Seed 2014. The longest stall afterwards was 72 s, against the [untold bound](../docs/resumption.md) of two minutes. | `5-no-probe` |
| `End` behind `Accept`. Its service had always set `ResumeStreams`. | Seed 2015. Of 531 sessions 121 failed openly, and no nil was false. With the old rule, 83 were. | `accept-unread` |
| Whether a backup that succeeds is whole. | Seed 2016. | `backup-missing`, `backup-rotten` |
| A disk that only gives errors, but by luck (seed 378). | Seed 2017. | `disk-gives-up` |

An empty twin has a plant that a Go test catches, and no trial: it takes two cells failing within one round trip of an opening. Stops by SIGTERM were already in the check's storms, and in the one soak that the
project has of its own, TestRandomFaults. The scenario `soak` takes no node down. Folding was already hurried on every seed with a desk.

## What broke

Reading found nothing. All five came from running, and each has a small test.

1. **`End` could wait for good** (69cf73e). It had been made to wait until the service has read, with no bound. An original reproduction ends its session before it accepts, and hung. It now fails after a minute, and the bytes stay.
2. **`Err` said "in good order" where `End` said "failed"** (958fe3b). In seed 1035 an old copy of a folder came back just after its session had ended, and took three messages. It was then told that the session had ended,
   which `Err` and `WaitSent` passed on as `ErrEnded`. A source's screen did mark each message as failed.
3. **One return could still start a chain of evictions** (37ff115), six in 135 s, in one run of five. A freed seat is kept for whoever was displaced, but only by the nodes that had seen the return waiting. That lasts
   0.2 to 0.4 s, and a node with no requests looks every 0.5 s. The kept seats are now in the ledger. The failing run had no trace, so this cause is inferred from those of three others.
4. **One bad bit in 3,000 killed a node at every start** (61278f7). It made the second number of a record's ID negative. The examination did not read that number, and etcd panics at it on a goroutine of its own.
   TestEveryBadBitOfADatabaseIsFoundOrHarmless calls such a bit harmless, since it never starts etcd. The same bit in a compaction's mark was already refused.
5. **During a return, an editor could be shown sound entries as lost** (d580860; seeds 1146 and 535, by the new reading). The old session's records go before its head, and a reader took the frozen head to mean that
   nothing had moved. Nothing was lost, and the next reading was right. Only the Go test has been run since the mend.

## Where the check was wrong

Seeds 1129, 1131 and 1132 said that live keys were thrown away. The sources were all constant ones, on a return that had been sent to another cell. Their links now outlive a session, so the second Dial
collects late replies to the first, and the check took the two for one. The first mend (2616dc9) took any jump in the blocks' IDs for a new Dial, and a second reader found that looser than before.
It now takes only a block 0 in another session, of a constant source that is returning (ec77874).
**For those sources it is still a little looser,** a third reading found: a Dial is inferred, a finding waits up to 30 s and so can die with its process, and a true redial cancels it. Each Dial should be signalled.

## Reproductions that had stopped testing

- The clean stop under uploads waited for files of a name that no longer exists, and would have skipped itself. It now waits for files whose only name is Wick's own.
- The return that is given up now gives up once the source's folder holds four replies. So changed, it fails on 6dc7c98: the desk shows twelve as saved, and the source saw five.
- The salvage's cases now fail unless their key is there. Each message has a page to itself, and each case runs with one bad bit, which is mended, and with two, which cost that record alone.

## The changed tests

Two tests went: a long poll's, with the feature, and an empty twin's cases, with the twins. These are looser than they were:

- TestATricklingLinkSendsWholeFramesInSmallPieces wanted writes of exactly one piece, and takes up to three (9ae8b8f).
- TestTheLimitFollowsTheMachine no longer reads a control group's files, which a library now does (1852b83).
- TestKeysRotateWithAnOverlap repeated any round in which a packet was late (d2aa775). Since 775a1eb it does so only if the machine stalled.

The audit log's tests were loosened with their promise (0fc503c), and both were put back (4239fe8).

## The runs

**The check, on 1d2a846,** with up to 31 seeds and plants at once on 32 cores, at a load of 350 to 620. Of 74 fresh seeds, one of each trial among them, 71 passed. Two failed by fault 5. Of the seeds that had failed before,
378, 1005, 1031, 1035, 1050, 1129 and 1131 passed.

**[Slow returns](no-twins.md#slow-returns) still fail.** Seeds 1015, 1120 and 1150 stood still for 94, 72 and 67 s, against 60. Earlier, two at a time, 1015 and 1120 had passed with 51 and 39 s. The limit stays.

**The plants.** Of 73, 68 were caught, 44 of them on 1d2a846. Four were cut short for time: `tips-no-guard`, `trial-mute-node`, `trial-only-voters` and `trial-own-clock`. `5-dead-blocks` was missed once, when every quiet source
sent blocks as the relay came back, for a reason that we did not find. It was caught in a second run, with one more edit that touches only downloads and was not kept. So it is not a dependable plant.

**The reproductions,** on f69010c: 52 Go tests and three in browsers, with no skips. All passed but the one of fault 3, which then passed three times of three.

**Bad bits** on a lone disk, 3,000 in the database and 3,000 in the log. The first run found fault 4. In the second, on 1d2a846, none served a wrong byte or killed the process. Every bit of the log cost nothing.
In the database 363 cost one record, and two cost two, each time with a loss named.
