# A successor inherits the stock

**The problem.** A new owner had only a reserve of 16 blocks ([stock-reserve.md](stock-reserve.md)). That is two or three messages, and a burst
in a surge is twelve. In the simulated `worst-minute` 3.8% of messages waited for a block, and p99 was 3.03 s against 1.82 on `newsday`.

All figures here are from `BenchmarkReplyWait`, which has no CPU or disks: one run each at 40,000 sessions, or three at 2,000 (`newsday-dense`).

| | before (f1c4ae7) | after |
| --- | --- | --- |
| `worst-minute`: p99, and messages starved | 3.03 s, 3.8% | 1.87 s, 0.02% |
| commits a second, `newsday` and `worst-minute` | 1,919 and 2,961 | 1,424 and 1,572 |
| commits for an opening | 11.3 | 4.1 |

The other changes of the same days are in those figures too: see [long-tail.md](long-tail.md).

## Pages

Saving the whole stock had lost before because each supply rewrote all 14 KB. Now a block is written once, in a page that never changes, and the
session's state lists the numbers that a successor may use. That list is a few bytes, and was being written anyway. The cost is 14 KB of every node's spool for each
session. A hostile source could keep a whole page alive for each block, so the pages are rewritten when they hold twice the capacity.

## What needs no commit

| option | commits | why not |
| --- | --- | --- |
| a standing lease of 8, and replies on blocks that were never saved (the prototype) | about half | The closed set can then go back at a takeover. A repeated supply is spent twice, and a source may be told that a block is gone which the successor goes on to take. |
| close a range of numbers in advance | | The successor would refuse honest supplies in that range, until the source had heard of it. |
| draft the trickle's replies at the commit, and hold them | | They are outside the stock, so a supply could take the intake past its capacity. |
| **a supply is saved with its receipt; the trickle alone runs on a lease** | **three quarters** | Chosen. Nothing that a source has been told ever goes back. |

The lease is only what a burst's trickle is about to want, so a quiet session's successor inherits every block. Without it `newsday-dense` makes 285 to 293 commits
a second, and with it 226 to 232.

## The model

`model/supply.pml` now has unsaved supplies, leases, a former owner who spends its lease, and a restore from a backup. It was extended after the code, not before as the plan was.
It passes with three faults (4.6 million states), and with a backup and two (6.9 million; the tests run one). That a wiped or old disk never makes the store go back is
`guard.pml`'s part, and one of this model's planted bugs shows what would happen if it did.

It found one thing at once. A former owner could wake after any pause and spend its lease, long after its successor had told the source that those blocks were gone, and the source had
dropped their credentials. No block is spent twice that way, but it is a reply that cannot be opened. A lease now lasts 2 s.

## Wrong guesses

- **That a successor can trust what it inherits.** Four of 6,000 seeds of the simulation stalled. The gateways had restarted, the source had begun to replace its blocks, and a new owner,
  who knew nothing of that, spent 200 dead ones oldest first. The reserve had hidden this by keeping only the newest.
- **That spending inherited blocks newest first would mend it.** It mended three. In the fourth a supply had crossed a change of view, and was taken for fresh; that fault was old.
  Now every supply says which blocks its source has written off. Every source does that on the same public events, so it names no gateway.
