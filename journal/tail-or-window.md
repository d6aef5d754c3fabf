# Tail code or window code

**The problem.** A repair costs more than a round trip, so later packets have to mend earlier ones.

* *Tail code.* A packet's spare room carries the unacknowledged messages that have been carried
  least, as they are. A message longer than a packet is Reed-Solomon coded on its own.
* *Window code* (2f35b09). A stream is laid out in rows, and every packet is a random combination of
  all its unacknowledged bytes. Each column is its own system of equations, so the code is ideal to
  the byte. The receiver keeps what it has delivered, to subtract it.

| | tail (10c4846) | window (2f35b09) |
| --- | --- | --- |
| simulation, 10,000 sessions, one seed: p99, p99.9 | 1.780 s, 2.61 s | 1.779 s, 2.50 s |
| `newsday --scale 0.12 --set seed=11`: p99, p99.9 | 1.79 s, 2.56 s | 1.79 s, 2.64 s |
| blocks a message there | 5.61 | 5.60 |
| `archive --set seed=11`: reply p99, of 1,643 | 1.78 s | 1.94 s |

One run each, on machines of 8 cores.

**Chosen: the tail code**; 8d6711e removed the other. They are the same code whenever what is
unacknowledged fits in a packet, and with 3.5 KB of room it nearly always does. The window code also
costs 130 lines, a history at the receiver that a takeover loses, and Gaussian elimination on input
from a hostile peer.

**Wrong guess.** The starting model had the window code far ahead at 16 blocks (8.1 s against 15 s),
and we expected some of that to be left. That model had 2 KB packets, and a tail that carried only the
bytes just before a message. We did not run the window code on `sixteen`; the tail code gives 7 s there.
