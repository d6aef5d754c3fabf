# Reviewing the core against a hostile peer

**The problem.** The simulation runs two honest ends for minutes. It says nothing of a peer that has the
keys and lies, of sessions that run long, or of settings that no scenario uses. So `internal/protocol/session`,
`supply`, `stream` and `wire` were read line by line for lost data, stalls, spins, panics and growth.

Each finding has a test that failed before its fix. They are in 73850c4 and 11af3bd, but for the last stall.

| stalls, between honest ends | fix |
| --- | --- |
| One lost supply on a clean network left a gap that was never closed. Its credentials pinned the window, and after 32,768 more blocks the source could issue none until they expired. | The stock gives up on numbers 4096 behind. |
| A tally said that a piece was whole, the receiver restarted, and the report that took the tally back was overtaken. The piece was never sent again. | A first piece cannot be whole and unacknowledged, so that tally is disbelieved. |
| The floor below which bulk waits was a share of the capacity, but a source supplies 192 at most. At a capacity of 4096 no bulk ever left. | Shares are of the lesser. |
| A full symbol left no room for a report, so a download held up every acknowledgement. | The intake's symbols are 96 bytes shorter. |
| Knocks, which a healthy intake ignores, could take slot after slot of a quiet source. | Never two running. |
| After a reset, a half-closed stream could stay for good. | It asks whether the other end has settled. |
| A source that replaced both gateways, one after the other, while they stayed in the view, left a full stock of dead blocks. | It renews after the second replacement. |

| against a peer that lies, or a damaged disk | fix |
| --- | --- |
| A report of 2^62 bytes on a reset stream was saved, and made the session impossible to restore. | The limit is clamped. |
| One-byte symbols took over 30 times the memory that they were counted for. | Each counts 64 bytes more. |
| An intake that claimed to hold everything took the credentials to 16,736 bytes. | `append` no longer overshoots. |
| A reset without "stopped" left a stream taking writes that could never be acknowledged. | A reset implies it. |
| `Accept` took a knock, whose ID is the sender's own choice, and relied on its caller not to pass one. | It refuses. |
| A reserve that listed a block twice was stocked twice. | Numbers must rise. |

Credentials also lingered for 65 s, where three holds may take 90; they now linger for 95. And by
reading alone: with a capacity of 2 or 3, each supply's receipt empties the stock enough to call for
another, so the least capacity is now 4.

**A wrong guess** was that the fuzzers would find most of this. Reading found it, or the unit tests did.
After the fixes, eleven targets ran for 10 to 120 s each on a busy machine, 2.5 million inputs in all,
and found nothing. That is a short run: those that drive a whole state machine manage about 1,000 inputs a second.

**Not fixed.**

- No field tells the service a source's gateway, clock or latency, but a service that experiments can learn
  something of the first and last; [docs/sessions.md](../docs/sessions.md#what-the-service-can-learn) says how.
  Refusing all older blocks when any gateway dies would stop the first, and throw live keys away.
- Two runs from copies of one folder draw the same life once in 1,024 times. The intake then takes the second's
  block numbers as closed, and cannot answer until they pass the first's. No wrong byte is delivered.

## Promise 5's bound

The simulation first allowed six minutes for any reply. A bound in seconds has to be that loose, since a quiet source's slots
are exponential, and so it would not notice a timer that doubled. The bound is now a list of stages (these slots, the
packets now in flight, this timer), each as long as it really is in that run. Doubling `ProbeEvery` or `receiptEvery`
fails the test within 100 seeds.
