# Keeping the intake stocked

**The problem.** Every reply costs blocks that only the source can make, a third of all packets are
lost each way, and an empty intake cannot say that it is empty. The peers' trackers are full of
sessions that died of it (the incidents are replayed in `internal/protocol/session/incidents_test.go`).

## Credit, or eviction

The starting design had the source respect a credit that the intake advertises. That makes a lost
snapshot a stall: the source may not send what the intake is waiting for. We turned it round. **The
intake always takes the newest blocks, and lets the oldest go.** Promise 1 is then a property of
one `for` loop at the intake, and holds against any source. Sending too much costs only some CPU, so
the source may guess high, and three things that looked like separate protocols became one:

| to do this | the source |
| --- | --- |
| probe a silent intake | sends a few blocks |
| renew after a lost gateway, or a key change | sends a stock's worth |
| hedge against a lost supply | sends one more than it needs |

Blocks that are about to be pushed out carry the snapshot that confirms the supply, so a stock of 16
ends at 16 and not at 14.

The price is waste. In the model of `newsday` sources make 15,000 blocks a second and the intake
spends 3,800. By estimate, a third are lost on the way, 4,300 a second replace those that the crash
killed, and 2,700 are probes that a full intake ignores. At about 35 µs a block that is half a core for
40,000 sources.

## What the source believes

The last snapshot, less the blocks whose relays have left the view, plus the supplies younger than
two round trips, discounted by the loss. Nothing is ever subtracted from a running total, so nothing
can drift: a supply that no snapshot confirms simply stops counting.

**Wrong guess: that this was enough.** The first run of the seeded simulation stalled in 7 of 400
seeds, all with a capacity of 4. The intake had spent its last blocks on replies that were lost; the
source still believed the snapshot before them, saw no shortfall, and sent its data again and again
with no blocks attached. Silence now calls the snapshot into doubt: after two round trips with an
answer owed, every packet carries blocks, whatever the snapshot says.

**Wrong guess: that each copy should carry its own snapshot.** The copies race, and the first to
arrive was as likely to say 63 as 57. They are now sealed together, after the last is picked.

**Wrong guess: that a quarter of a stock is all that is urgent.** A quiet source whose blocks had all
died stepped up for two packets, and left the rest to its lingering. Both are lost 12% of the time,
and the lingering is sometimes very short, which put ten-second slots into the tail of `last-relay`.
A dry stock is now refilled in full at the talking rate.

**Wrong guess: that two blocks always do for a receipt.** At 30% loss a hop both are lost 58% of the
time, and one source in 150 heard nothing for two minutes. Receipts now follow the loss too, though
they stay at two up to about 45% one way.

## A quiet source

A quiet source's slots are cover, which names no session. Every 30 to 90 s one carries four blocks
instead, as a probe. An intake that is not short ignores it: no write, no reply, no timer. This is
the only rescue for an intake that ran dry with no reply arriving and no change in the view, and it
sets the worst case in [resumption.md](../docs/resumption.md). Probing in every slot would shorten
that sixfold, but would hand the service the timing of every packet on the source's link.

## Dead blocks

The source names the blocks whose relays have left the view, in each supply until a snapshot shows
them gone. Until it does, the intake discounts each old block by the share of the second and third
layers that has gone since it was stocked (it sees the first hop itself), and sends more to match.
A source that has lost a fifth of its stock replaces it in quiet slots, over a minute or so; one that
has lost three quarters steps up at once. That is all there is against a stampede.

**Wrong guess: that a key change could be renewed like a lost gateway.** Old blocks stopped counting at a
random time within 45 s, so each source saw an empty stock and stepped up. In `soak` that was 10,000
sources doing the work of an opening every three minutes. On four machines of 8 cores, p99 was 1.9 s between
the changes and 10 to 27 s for a minute after six of the seven, and 16 s over all. Old blocks still work, so
they now count against urgency until just before they expire, and are replaced in slots that would have been
cover. A quiet source's rate through key changes fell from 0.19 packets a second to under 0.13.

Blocks are never revoked by gateway. When any gateway leaves, every source renews everything.

## Credentials

See [keys-derived.md](keys-derived.md) for why a reply opens from a seed. The seed is derived from a
ratcheted secret and the block's number, so a credential is **one bit**, in a window of at most
32,768 numbers. A list of ranges would be smaller for an honest intake, but one that spends every
other block could grow it without limit. At the window's end the source stops issuing; it never
evicts.

Credentials are not saved. A restarted source starts a new *life*, and the intake drops the old
life's blocks. That costs a restart one round trip. It spares an fsync for every copy of every
reply, which promise 2 would otherwise need, and a seized disk opens nothing.
