# Saying what is finished

**The problem.** A restore could lose a whole document, and nobody was told. Both ends forget a stream once it is finished, and an end named one only when asked. An end that has lost all of it cannot ask.
So the source still showed its receipt, and `End` returned nil.

| option | |
| --- | --- |
| name the newest finished stream of each kind | It misses a backup that has that one whole and an earlier one in part, if the source closes before it is asked. |
| count all bytes ever acknowledged | It needs new saved state, and other bytes can make up the count. Not built. |
| **name every finished stream, in runs** | Built (fb22841). It is the gaps between the open streams, so nothing is saved, and the queue of streams to name is gone. It is usually four bytes for each kind. |

That left three ways for a close to lie, which a table of sixteen cases showed: either end restored, either the writer, closing or not.

- A closed end checked less than a running one. Both now make one check.
- A source that had closed took the intake's "I have lost bytes" for agreement. A close that is not agreed now gives way.
- "I have no such session" also passed for agreement. It must, or every close whose answer was lost would fail. So the source saves the service's era, and takes that answer for a loss only if there has been a restore.

**Telling an old folder** had a path of its own, which answered a stale packet on that packet's blocks. A download's supplies go in several packets, so a restart during one spent 168 blocks of 2,085 twice.
The signed knock already gave the same verdict, on blocks that travel once. So the path went, and an old folder is told after 3 R, and not at once.
