# One rule for a doubtful stock

## The problem

The p99 of a bad day was under 2 s, but a few replies waited 20 to 100 s. The supply had a case for each fault: first aid for a dead stock, a refill of probes after a restore, another after the gateways'
restart, a quarter of a stock in a jam, and one packet after the source's own restart. Each had its own timers, and the stalls lay between them. And one lost gateway made every conversation replace its stock at once.

## Two designs

**Patches** (9498f89): four more cases, one for each known stall, in 20 lines. **One rule** (67c032d): while the source has reason to doubt the stock it keeps eight supplies on their way, until a snapshot
shows one. A fault is then only a reason, and needs no timer or kind of packet of its own. It is 49 lines shorter than the patches, with the changes to repairs below.

In the simulation, with 1,000 to 4,000 sessions a line. The rule's column is f8b57c1.

| | before | patches | rule |
| --- | --- | --- | --- |
| slowest reply after an opening in a jam | 36 s | 3.3 s | 4.1 s |
| the same, with half of the packets lost too | 33 s | 7.0 s | 9.5 s |
| slowest across a restart of all gateways | 24 s | 13.1 s | 13.5 s |
| p99 after the source's restart | 10.2 s | 3.5 s | 3.5 s |
| the busiest second's blocks, with one gateway lost | 11 times | 2.6 times | 1.2 times |
| blocks made in an opening | 132 | 161 | 143 |
| `worst-minute`: p99, and blocks a message | 1.83 s, 5.7 | 1.86 s, 5.7 | 1.89 s, 5.9 |

On the real programs, one run each, in turn, on one machine of eight cores that played everything (seed 4101):

| p99 and slowest | patches | rule, at 67c032d |
| --- | --- | --- |
| `worst-minute` at a fifth | 2.65 s, 8.4 s | 2.16 s, 5.7 s |
| `blackout` at a fifth | **9.19 s**, 13.0 s | **9.33 s, 16.7 s** |
| `late-intake` | 13.4 s, 18.0 s | 13.1 s, 16.4 s |

With the later mends (f8b57c1, among other changes) that `blackout` gave **8.09 s** and 10.8 s, which still misses its 7.5. At a tenth, on seed 4103, it gave 7.15 and 8.6 s.

At full size, on several machines and one seed each, `worst-minute` gave 2.25 and 9.5 s (925b7bb), and `late-intake`, `last-relay`, `no-quorum`, `bad-disks` and `sixteen` met their limits (071aa8f).
`blackout` gave **11.5 and 31 s** on machines that were short of cores, before the stubs were mended, and **10.4** and 13.4 s after (21f8d28), nearly all of it the cell's outage and start.
One `newsday` with a jammed warm-up had a slowest of **29 s** (16932ae), which we have not explained.

**On the stalls that were known, it is a draw.** The rule won on those that were not, which a search found.

## The search

An *ordeal* is two or three of twelve faults, in any order, overlapping or not. 1,872 seeds have every order, and take 20 s of one core. With no loss afterwards, the next reply must keep the bound of
[resumption.md](../docs/resumption.md). With loss, on 18,720 seeds, and faults that the source is shown:

| p99.9 and slowest | before | patches | rule |
| --- | --- | --- | --- |
| with a restore | 86 s, 214 s | 67 s, 89 s | 32 s, 32 s |
| without | 96 s, 226 s | 92 s, 214 s | 7.6 s, 18 s |

The second line is unfair to the patches: it is nearly all power cuts, which came with [the shelf](../docs/sessions.md#saved-state), and which a fifth patch would have mended. Before we added that fault, the patches' slowest
was 11 s. But it is the point, too: under the rule the mend was one more reason. The first line is fair. A refill that was itself lost, to a second fault, was never sent again.

The search also found, in the rule's first forms:

- **An intake that spent its last block into an outage** that no view had shown yet, while the source believed its stock full: 52 to 171 s. It now keeps the last sixteenth until it hears the source, or the view changes.
  Keeping them from the first moment starved 1% of `worst-minute`'s messages, so that starts only after a round trip with no answer.
- **Those blocks were leased,** and died with their owner: one seed in 75,000, after we had thought the search clean. They no longer are.
- **Seed 395288, which still fails:** one of the next 112,320. We blamed a gateway that had just died with half of the aid, and now any gateway's loss starts the aid again. That hole was real, but it was not this one:
  all ten packets were lost by plain chance, just before the last fault ended.
- **It missed a layer that is half dead and half silent,** since its relays never stay listed while they swallow packets. A real run found that by accident, at 6dc7c98 too, with waits of up to 223 s.
  An unanswered source now doubts its stock when a layer doubles. One such run since kept every promise: replies resumed in 12 s at p99, and 55 s at worst.
- **A quarter of a stock, in a jam,** was spent on the opening's own receipts. The rule's 64 blocks made that economy pointless, and it went.
- **An opening that the service had forgotten** knocked so rarely that one waited five minutes. Every other packet of its rounds is now a knock.

## Three rounds lost, and 21 s

We found three causes. We cannot say which struck the two sessions that were first seen, whose records are gone.

1. **The wait doubled from the second repair:** 0, 5.5, 11, 22 s. With one of its gateways dead a session loses a round once in 70, so among thousands of messages three in a row will happen. Rounds now go at
   0, 4, 8, 12 and 18 s. That costs 0.1 blocks a message, and took `sixteen`'s simulated p99 from 6.4 to 5.6 s.
2. **A receipt put the repair off.** It carries the message in its spare room, which restarted the timer, on two blocks in place of six. That was the 16.7 s above. Ignoring all such rides cost 0.27 blocks a message, so
   they put off only the first repair, which costs nothing that we could measure.
3. **The stubs of the stock did not fit.** A real `blackout`, on a machine at a load of 300, had sessions that lost seven and ten rounds running. They had opened in a jam, so hundreds of their blocks had never arrived.
   Those came first among the 128 stubs that a link takes, and the whole stock died with the gateways' restart. Both designs had this, and **the simulation could not see it**, since its links took any number. The likeliest now go first.

## What each shows the service

The attack `outage`, in full, as AUCs for a gateway that is killed, paused and silent:

| sessions that are | patches | rule |
| --- | --- | --- |
| sent no message (limit 0.6) | 0.50, 0.50, 0.55 | 0.49, 0.51, 0.56 |
| sent messages | 0.53, 0.69, 0.90 | 0.51, 0.71, 0.91 |
| first sent one two minutes later | 0.57, 0.57, 0.59 | 0.57, 0.57, 0.58 |
| written in by the source | 0.51, 0.77, 0.97 | **0.57**, 0.76, 0.97 |

The one figure that moved is from a single seed. In both, a source in conversation gives first aid as it reconnects after a restart of all gateways, where it used to wait up to 30 s. That shows the service when it reconnected, and so hints at which gateway was its first.
We took that: a service that wants to know has only to leave a reply waiting, whose acknowledgement comes at the same moment. A quiet source still shows nothing. This is argued, and not measured.

## What did not pay

- *Spreading the shortfall over the eight packets.* The same blocks then take eight chances where they had ten.
- *Small packets for every dry stock.* A default download is always dry, and fell from 55 to 43 KiB/s. A busy conversation's stay full.
- *Three supplies, at the rate of a conversation, after any silence.* It took the slowest of 24,000 sessions with 16 blocks from 46 to 31 s, for 2% more commits just when the intake is slow. Dropped.
- *Doubt in every source that was heard lately, after its cell restarts.* That is thousands at a cold intake. Only a stock that has turned over can be lost whole.

## What is left

- `blackout`'s p99 is the outage, and then the sources' handshakes or the cell's start. In the run above the gateways were back at 5.1 s, and the median waiting reply got through at 10.2.
- With loss, two more runs of 18,720 fresh ordeals had a slowest of 39 s (the lease, above) and 42 s. In the second a burst spent all of a small stock in its first round trip, in an outage
  that no view had shown, and the quiet source had no reason to doubt.
- Once in 5,000, all eight packets of a quiet source's first aid are lost, and the next round comes after 51 s.
- The intake has no signal of shortage left, so it confirms a quiet source's ordinary supply as promptly as a conversation's. What waits is at the source: a quiet one's aid is patient, hurries once, and is spread after a restore.

## What the slowest are made of now

In two runs of `newsday` on one machine (e71ba26), the three slowest of each took 5.2 to 6.1 s. Each had lost its first round whole, with no dead block and no want of blocks, and the repair left after 4 s.
In `worst-minute` on separate machines (ba42933), the twenty slowest were mostly first rounds lost, some on blocks whose gateway had just died. None waited for blocks. Two sent nothing that the record shows for 8 and 12 s, which is not explained;
the hosts' clocks were 0.11 s apart, which hid first rounds from that report.

## The three that were left

**Seed 395288.** A patient round has 51 s to be answered, so when all of it was lost, the next try was a probe. Restarting the aid when a gateway *returns* would have passed this seed and no other.
Letting patient supplies lapse like the rest would have removed a rule, but by our reckoning sends a crowd's aid twice, since sources still linger at two packets a second. Now a source in doubt sends one more supply
every 2 R, in a slot that would be cover (6570ae7). The bound then holds whatever was lost before. The seed is the transcript `aid-lost-whole`, and the 56,160 seeds from 600,000 then all passed.

**The gaps of 8 and 12 s.** We had the simulation print the longest time in which no block was spent on a waiting reply. After a lost first round, a receipt had carried the reply in its spare room, on two blocks, and
put the repair off by another 4 s. The record counts those blocks as control, so it shows nothing. Two such receipts would make 12 s. A ride now puts off the first repair only if it is in another message's round.

**The 29 s.** In a jam the intake's round trip climbs to as much as 16 s, and it fell by an eighth with each answer, so that a repair waited as long for minutes afterwards. Two lost rounds at 13 s make 29. That run's record is gone,
and the simulation's worst was 13.6 s, so this is a cause that fits, and not one that is shown. An answer in under half the time now brings the figure down at once.

| 3,000 sessions | replies over 6 s | slowest | blocks |
| --- | --- | --- | --- |
| a burst of twelve while a gateway dies: before | 5 of 36,000 | 9.1 s | 163,416 |
| after | 1 | 6.1 s | 164,322 |
| after 40 to 90 s of a jam, with 15% lost at each hop: before | 41 of 56,900 | 13.6 s | 620,361 |
| after | 20 | 7.7 s | 640,200 |

Halving the distance to every quicker answer did no better (24, and 9.4 s). The first reply after a jam can still wait the whole of its round trip.

**Under shortage** the source already puts a conversation first. A message takes a packet's room before a supply, two times in three. Probes, new keys and the replacing of old blocks go only in slots that would be cover.
A quiet source's aid is patient, and nothing races in a jam. We added nothing.
