# Disks that are copies, and what can be known of them

**The problem.** Three rows lost confirmed writes in the same way: every disk at hand had gone back, and no witness was asked.
In [2540](bugs/bug-2540-two-old-disks-start-without-the-third.md) the witness is a third desk out of reach, in K14 an archive that is down, and in K6 there is none.

**What was overlooked.** Most old disks are not silent about it. A copy of files has new times of birth, and a machine's snapshot comes back in a new boot.
The guard had a rough sign of the first, and used it only to listen longer. It missed a copy that was made within 3 s of the stamp, and then renamed into place.

## What was built

The stamp now has its own time of birth, and the machine's boot. Each only adds doubt.

| row | the rule | what is left |
| --- | --- | --- |
| 2540 | In a start by a majority that has restarted, a copy does not count as complete. A running desk may still vouch for one. | Two snapshots from after the log's last beat. Or one old disk, with both archives put back to before a note. |
| K14 | A cold start waits for an archive unless some disk is fresh, is no copy, and has stayed in one boot. | Disks that go back by under ten minutes beneath a running kernel, as by `zfs rollback`. Or a node that joined while the archive that now answers was down. |
| K6 | With no archive, a start on nothing but copies changes `Node.Era`, as a restore does. | The writes are still gone: the program is only told. A snapshot tells it nothing. |

The model came first. With copies that show, two old disks lose nothing, and nor does one with an old archive unless a running desk vouches. The planted bug "a copy counts as complete" is caught.

**The price.** After a power cut with the third desk gone, a desk whose folder was copied or given a new owner waits, with `proceed` as the way on. So does a cell whose machines have all booted while both archives are down.
A service with no archive sees a new era after a move to another disk, or a conversion after ten idle minutes.

One run each on a quiet machine, at a7d0aa87, the four scenarios of second faults kept their limits. The slowest reply took 7.5 s in `silent-desk-then-crash`, 129 in `two-of-three-return`, 41 in `two-old-disks` and 6.4 in `wipe-and-crash`.

## What lost

- **Every cold start waits for an archive** (761710d9). It ends the first case that is left of K14. But four fault tests of the log start a cell during an outage of its archives, and they failed.
- **Admit a new node only once every earlier disk looks stale.** That saves no write. It only keeps the new node from having a copy.
- **Refuse copies when there is no archive.** That alone would keep K6's writes, if the later disks still exist. Several tests, and the check's 60001, want those disks to serve, and so would anyone who moves a folder.
- **A witness in shared memory,** which would let a restarted process trust its disk. A disk that was used on another machine meanwhile would pass, and that is one old disk, which today loses nothing.

## What is left, put as limits

Nobody else has yet tried to refute these. Each is a pair of stories that the nodes at hand cannot tell apart.

**2540, by limits 2 and 3.** Let a write be confirmed with no word to anything outside the cell. Take snapshots of B and C just before it, cut the power just after, put both back, and lose A.
B, C and all that they can reach are then just as if the power had failed before the write, and there the two must serve. So a design can serve two of three after a power cut, or outlast two snapshots, and both only if each confirmation waits for an outside witness.
That witness can be put back too, which is the row's second case. *Weakest point:* for the first case such a design exists. It puts the archive's round trip into every reply, and shows the provider when editors write, or else holds each reply until the next beat.

**2541, by limit 4.** Suppose that A and B confirm while C and both archives are silent. Then lose A, put B back, and let C and the archives return. Nothing that they hold differs from a power cut before the write, after which two of three must serve.
One old disk would then lose a write. So of those five places, two cannot go on without the other three. *Weakest point:* the authorities could be further places. They keep nothing of a cell's today, and every start by two would then need most of them.

**K6, by limit 2.** An entry is saved, no packet follows, and every disk goes back to a snapshot. Nothing else ever saw it. *Weakest point:* the default has no archive, and relays could keep their watermarks on disk for the writes that a packet did follow.

**K14** is no limit: waiting ends it. It is a choice against chat that goes on while the archives are down.

## 2503 is no limit, and was not built

With no archive, a bare majority could list itself as in sync, in a book that takes no notes. A running member then vouches for one that restarts, as pledges did.
The model is in 0aea8c5e. No write is lost in 156,445 states, or in 2,319,463 with a change of members. It showed that every listed node must answer a start, since no claim orders two of them. Searches with two lists, or three starts, were not run to their end.

The model has no empty disk, and reading found what that costs. A listed node that returns empty can be neither noted nor replaced, since its replacement is a write that waits for it. Today that cell serves.
It would have to excuse itself to the leader, within one term, before it asks to be admitted. That is a mend of the mend, for a fault that costs only time.
