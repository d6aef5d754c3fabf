# When commits queue, what can wait does

## The problem

With an intake node and a gateway dead in the surge, `worst-minute`'s p99 was 2.1 s on some runs and 2.5 or 5.9 on others, and two cells of `nation` gave 2.7. The slow replies
had all waited at the desk. [Two guesses](message-path.md#with-a-node-dead) had been written down, and neither tested.

So each node logged, every second, its groups, their writes by kind of key, and etcd's own timers (41f14fc, seed 711, twelve virtual machines). That run's p99 was **5.01 s**, and the desk's 3.98.
This is the slower survivor:

| seconds after the death | before | 1 | 3 | 5 | 7 |
| --- | --- | --- | --- | --- | --- |
| groups saved | 29 | 5 | 7 | 8 | 8 |
| share of the time that applying took | 0.54 | 0.94 | 0.83 | 0.96 | 0.97 |
| share that compaction held the lock | 0.26 | 0.36 | 0.37 | 0.44 | 0.39 |
| editors' messages saved here | 809 | 748 | 431 | 249 | 224 |
| pages of blocks written here | 181 | 259 | 1,460 | 1,941 | 1,902 |
| and by the other survivor | 196 | 404 | 2,170 | 2,722 | 2,096 |

**Both guesses were right, one after the other.** For two seconds compaction alone made the difference. Then the surge's sources replaced their blocks, for the lost gateway and for those spent:
some 4,600 pages and as many deletions a second, 14 MB, which was five sixths of all bytes. Messages stood in the same queue.

A step of compaction had taken 10 ms early in the run, and now took 60. The process was taking 400 to 1,900 major faults a second. These machines drop pages from their cache after about two minutes,
and etcd reads them back while it holds the writer's lock. Any machine that is short of memory would do the same.

## Options

| option | |
| --- | --- |
| let messages pass pages in the queue | The sessions that get pages are those that get messages, and a session has one commit at a time. Its next message would wait for its own slow commit. Not built. |
| use [strain](overload.md) as the signal | It takes one to two seconds, and each node knows only its own. The quick survivor was writing most of the pages that the slow one had to apply. Not built. |
| always compact more gently | It was already running for most of the run, and would not keep up. Not built. |
| **a flag in the fence; under it no pages, and slow upkeep** | Built (e545444). |

Leaving blocks unsaved needed nothing new: they join the [lease](inheriting.md), which no successor inherits. The model gained one line for it, and still passes. The price is that a
second death, within 30 s of a rush, finds fewer blocks and must ask for more. At first it could find none, and so could not ask: [the check](wider-check.md#several-cells-and-the-new-core) showed that.

etcd has no way to pause a compaction, but reads its setting anew after each step. We write that one word from outside. It is a data race, of the one kind that Go's memory model defines.

## After

| | commit, seed | desk's p99 | reply p99 |
| --- | --- | --- | --- |
| `worst-minute` | 41f14fc, 711 | 3.98 s | 5.01 s |
| the same with power cuts, which came 6 s late | as in e545444, 712 | **0.48 s** | 3.92 s |
| two cells of `nation` | 89a23ca, 561 | | 2.70 s |
| the same | d118012, 721 | **0.29 s** | **1.86 s** |

No two rows share machines. In the second, the log shows the mechanism at work: no pages in the seconds with most messages, one step of compaction a second, and no group slower than 0.16 s in those that we read.
Its replies were slow for another reason. One of the three machines that played the sources was 90% busy, and replies took 2.4 s to be read where 1.5 is usual, in the warm-up too.

## Since

Blocks have left etcd, which took away five sixths of the bytes that a surge wrote, and the pages to put off. What was left of the rush only slowed upkeep, at the price of a flag in every fence
and a deliberate data race inside etcd. It was removed, 130 lines in all. If compaction is again found holding up a surge, the table above says how to tell.
