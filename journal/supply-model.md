# Model-checking the supply

**The problem.** The simulation tries thousands of histories, but a block spent twice needs a rare
one: a takeover at the wrong instant, and then a late duplicate. The peers' reported stalls are of the
same kind. `model/supply.pml` has spin try every history of a small system.

**What is in it.** Numbered blocks; the closed set, and giving up on gaps; eviction of the oldest;
probes that a full stock ignores; revocation; snapshots believed by number; lapsing supplies; a saved
reserve; commit before send; a takeover whose old owner wakes up later; and a source's second life. The
capacity is 2 and the reserve 1. A reply is one copy. A packet, once sent, stays in the network for
good and may be delivered at any step, which covers loss, duplication and reordering with no state of its own.

It asserts promise 1 for each node's memory, promise 2 at both ends (no block is spent twice, and none
opens twice), and that no block is spent after the source could have retired its credential.

**The stall.** The usual way is a fairness condition and a search for cycles. But block numbers only go
up, so a finite model has no cycles, only an end. In its place, any state can start a *calm*, in which
nothing fails and the source's timers fire only when nothing else can happen. A reply must get through
before they fire twice. That is stronger than "eventually": one probe is always enough, as
[docs/resumption.md](../docs/resumption.md) says.

| model | supplies, faults | states | time | |
| --- | --- | --- | --- | --- |
| first: both owners receive, three sizes of supply, lapses at any time | 2, 2 | 1.8 million | 7 s | passes |
| | 3, 1 | | stopped at 100 s | |
| as kept | 2, 2 | 0.7 million | 2 s | passes |
| | **2, 3** | **2.2 million** | **7 s** | **passes; run by `go test`** |
| | 3, 1 | 25 million | 169 s, 6 GB | passes; run once |

The kept model lets the old owner only spend and commit, and lets the source supply whenever it likes.

**Planted bugs.** Each is caught within a second, by the assertion that it should break:

| bug | breaks |
| --- | --- |
| no eviction | the capacity |
| no closed set; send before commit; no fence; the whole reserve restored, spent or not; an older life accepted | a block is spent twice |
| the credential kept after opening | a block opens twice |
| "not held" taken for "gone" | a live key is dropped |
| the snapshot trusted, with no probes; the closed set kept into a new life | a stall |

**A wrong guess.** An eleventh bug, no revocation, was expected to stall at once, and passed: with two
supplies, fresh blocks always push the dead ones out. With three it is caught, after 8 million states and
50 s, which is too slow for the tests. So the size that the tests run does miss some things.

The model found no fault in the protocol. It was written after the code, from it.

**Left out.** Time, and so expiry and the 95 s for which a credential lingers; worth; the budget; the
limits on a snapshot's length; the handshake; a restore from a backup. Also the replies that are sent on
a packet's own blocks (verdicts, and the answer to an older life): only the relays' replay filters
keep those from being sent twice. A paused owner still has its old stock in memory, beside the new
owner's, but can send nothing on it. [The review](core-review.md) found its stalls among these details.
