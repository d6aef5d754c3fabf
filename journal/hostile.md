# What hostile nodes and sources found

The attacks and their figures are in [docs/hostile.md](../docs/hostile.md). Replays, tags, silence, framing,
forged keys and revoked blocks all failed at the first try. This is about what did not.

## A flood of openings

The door had been tried only against a model, which has no limit on seats and looks away for the first
90 s. Against a real node with 1,000 seats, a flood with one core did much better. The price follows what
abandoned openings have paid, and a flood that has run out of seats to buy stops paying: so the door took it
for poorer than it was, and learned a little more only each time the seats expired, every 45 s. After 75 s:

| | seats that it holds | bits | a real source's wait: median, longest |
| --- | --- | --- | --- |
| as it was (93e2cb7) | all | 18 | 21.6 s, 46.6 s |
| abandoned openings lose their seats when a hello finds none (5296ae4) | 77% | 20 | 4.2 s, 21.9 s |
| and the price is then two bits higher (60e43d5) | 43% | 21 | 2.4 s, 14.5 s |

One run each; the first two shared a far busier machine, where the wait with no limit on seats was 2.2 to
2.6 s, against 1.2 s. An opening that is put out still counts for 30 s, or putting it out would lower the price.

Two other ways were thought through and not built. A price that rises as the last seats go would close the
first 15 s, but every honest source of `full-house` would pay it. Letting more work outbid an opening under way
would have an honest crowd outbid itself. Nothing tells a flood that completes its handshakes from a busy
day, so that is left to the operator, with `work_bits`.

Reading the door also showed that it counted hellos, not openings. One proof, sent 2,000 times, raised the
price by a bit, so a single core could have taken it to the maximum. Copies now count once (16c0e9c).

That 43% was luck. A later run held 52%, past the limit of a half, and a real source waited 41 s. The first seats are
free, so they show nothing of the flood's means: the price began at 16 bits, at which one core buys the house again
in 7 s, and it took 15 s to learn from each round. Now, once the seats have run out and 8% of them are abandoned,
the door assumes one core (c50446f). Old and new ran side by side, on a machine so busy that the attacker did not
always get its core:

| seats held after 75 s | starting at 16 bits | assuming a core |
| --- | --- | --- |
| the first pairs | 30%, 29%, 27% | at 20 bits: 37%, 35%, 40% |
| at the busiest | 23%, 22%, 18% | at 21 bits: 22%, 21%, 22% |
| at the least busy | 35%, 31% | at 21 bits: 27%, 25% |

We first assumed 15 s of a core, which is 20 bits. That was steadier but no better: it let the flood buy 430 seats in
the 45 s that one lasts, and never provoked a rise. At 21 bits it is 215. So the old door was not worse every time, but
nothing kept it from a second full house. The longest wait stayed at 21 to 28 s with both.

## Memory had no ceiling

Past the budget each session could still hold 256 KiB of chat, which is 24 GiB for 100,000. That counted
only what had come in: a source that asked and never read could have 32 windows of answers held for it, 8 MiB.
And releasing all but one byte of a window kept the whole array, while the budget saw one byte.

Now answers count, the rest of an array is moved once it is the lesser part, and the allowance is halved for
each eighth over the budget or the spool's cap (16c0e9c). Halving makes those who hold most wait first, and
leaves short messages alone. With answers not counted and no halving, the siege's slow readers took the
spool to twice its cap, and honest editors' writes were refused. With them it peaked at 195 MiB, under a cap of 256.

In a heap profile of the siege, the intake's largest growth beside the streams was 68 MB of stocks, most of
it the openers'. That is bounded by the seats.

## Gateways and the directory

- A source hung up on a gateway that withheld the directory, and then dialled it again, for ever: any
  directory counted as an answer. So it was left with one gateway. The first test of this found it (86f7942).
- One address could take all of a gateway's places. A fixed limit for each address would shut out those behind
  a proxy, so there is none until the gateway is full, and then the greediest gives way (86f7942).
- An intake node cannot serve a probation, so nothing slowed one that kept restarting, and each restart woke
  every source. Six in a minute now keep it out for a minute (ab743f3).
- We expected one lying authority to be harmless. It is, while the other two agree, but a hostile relay can
  see to it that they do not. That is still open. Having an authority follow another's vote against a node
  would close it, and give the liar a veto over every relay.

## Controls that failed

The first control for the p99 made each arriving packet wait a millisecond at the intake, as if it were
saved alone. The p99 did not move (1.98 s), since a reply does not wait for arrivals. Holding up replies too gave
2.35 s, still within a fifth of the calm. It now takes 2 ms, the median of a commit. The first control for the
stock read it in the handler, which a supply does not call.

In both those runs the p99 was *lower* under siege than before it: 2.01 s against 2.24, and 1.97 against 2.09.
We suspect that the calm was measured with the first guess at the loss, and so with less redundancy. It now waits
for the probes' figure. The next run had 2.10 s against 1.94, but with ten relays in a layer, so that the figure
would come sooner. That eased each relay's load, so the layers are back to six: 1.95 s against 1.90.

## The flood on a starved machine

The flood's short form sometimes ended with "a real source did not get in". Is that the door? We gave it less and
less of a processor, under the race detector. The control has no limit on seats and asks for no work, so its wait
is the machine's alone:

| cores | a real source's wait, median and longest | in the control | outcome |
| --- | --- | --- | --- |
| 3, of which it used 2 | 3.0 s, 19 s | 1.4 s, 4.9 s | held |
| 1 | 11 s, 22 s | 6.1 s, 9.2 s | held |
| a half (two runs) | 28 and 30 s, 66 and 45 s | 21 and 20 s, 26 and 27 s | held |
| a quarter (four runs) | 63 s, 113 s | 57 s, 95 s | one held, one source gave up at 120 s in another, two were stopped at 200 s |

The control slows as much as the door does, so the door is not the cause: the attacker's hellos, both networks and the
race detector need two cores, and the queue is for the processor. We changed neither the test nor the system.
On a small machine, `make test` runs nothing beside it but at the lowest priority.
