# A session's policy, with its numbers

[docs/sessions.md](../docs/sessions.md) gives each policy as a rule. These are the cases and the thresholds, as of b2a2f602. Where they differ from the code, the code is right.

## Knocks and ends

**A knock** is a hello that asks whether the service still has the session. An intake that has lost one can answer nothing else.
A source knocks once it has been owed an answer for 3 R, then ever less often, down to every 90 s, and never twice in a row. A quiet one knocks after every fifth probe, and every 90 s while its patient supplies go unanswered.
After a restore its knocks follow the first aid at once, ahead of the rest of the stock, and then take every other slot until it has an answer.
An intake whose session is unconfirmed and has other keys answers *unknown*.

**A revocation** drops the keys at once: at the source when its view shows a higher count, and at the intake when it starts with one. The intake also forgets its stock and the source's life,
which a thief may have planted. The source then sends only knocks, within 30 s. A backup's keys may differ too, so a source also knocks after a restore, or a restart in which its whole cell has dropped its blocks.

A body's `cause` is 0 while the session runs, 1 if it was closed with all of the sender's bytes acknowledged, 2 if it was aborted, and 3 if an end has lost bytes that it had saved.
An end that is over says so, with `ask`, until it hears a cause in return. The intake then keeps the session until it has not heard the source for 15 s, but no longer than 135 s from its end. If it hears no cause, it keeps it for 2 minutes.
A service whose streams a crash would reset sets *unread* while it has saved bytes to read, and *cut* for good once it has dropped some unread. To `serve`, a stream's end counts as such a byte until it is passed on. The source waits up to a minute for the first to clear before it closes, and reports either.
An end also notes, as *lost*, that the other has stopped or reset a stream before all of it was acknowledged, and reports that when it closes.
Such a service fails the session if a restart cuts a stream that the source has closed, unless the source is *watchful*: it sets *cut* in its own packets, to say that it looks out for the service's.

A packet with cause 1 resets no stream: such reports are ignored.

A source that has no disk, or one that may not last, sets *unread* in every packet. Its `received` then only stops repeats. The intake counts as acknowledged what the source has released, which is `received + window` less
the stream's whole window, and asks until that is all. Bytes that are dropped unread do not move the window.

The first cause that an end has stands, but for a close that is not yet agreed. That gives way to causes 2 and 3, whichever end finds it, and to *superseded* and *unknown*.
Only a reply agrees to a close. If the service has neither the session nor its last reply, or its cell is retired, the end is *unconfirmed*.

When the intake deletes a closed session it keeps a *last reply*: `Seal(reply key, body)`, with every report and no data. A knock with the same `check`, from no earlier life, gets that with its verdict.
If it has `ask`, the intake may have gone back to a backup unnoticed. The source then takes it only if it reports every byte that the source has had, or had acknowledged, and has forgotten every stream that the source has.
A cell keeps some 30,000 last replies, each for at most 30 days.

## Supply

A block's *worth* is its chance of still working. The intake sees only the first hop, so it goes by the share of the other relays that has lasted since the source last listed its dead blocks, or
for three minutes if it has inherited them. A gateway that has left is only *absent*, since blocks [outlast its restart](../docs/links.md). While any is, older blocks are worth at most 0.75, and while nine tenths are, they are kept.
For 10 s after most gateways have come back, a reply takes twice the copies, since sources make one link first.
The intake spends the oldest block of the greatest worth, however small that is. After a minute with no bytes it answers a supply on the newest instead, as it must a reader's. Its reply leaves only after a save that gives it up (**promise 2**).

**The source** goes by the newest snapshot, and keeps no running count, which every lost reply would spoil. Once it is short by more than an eighth of full, or by up to three tenths of a stock that is deeper than 64, it issues

    full - (held, and not dead or stale) - (1 - loss) × (unconfirmed) + 2

In conversation, for 20 s after any bytes, it adds a round trip of recent demand. An unconfirmed supply *lapses* after 2 to 6 R, or a patient one after 17 R.
Each pair of blocks uses both gateways, in a secret order, and twelve in a row share no relay, if the layers are wide enough. In a layer of two, each pair takes both in a fresh order.

**First aid.** An empty intake cannot say so. So while the source has reason to doubt the stock, it keeps enough supplies of eight blocks on their way that one is all but sure to arrive: eight, at 34% loss.
Probes and small supplies of aid fill their packets with the last supply's blocks again, until a snapshot or a new view comes. So a probe needs only eight fresh blocks, and a round's later supplies four.
Only a snapshot that shows one of the supplies ends the doubt. The reasons are:

- It counts less than a quarter of a stock.
- It is opening, or has restarted.
- It was cut off within 2 R of any bytes, or was unanswered when a layer recovered.
- The view shows that every node of its cell has restarted, and none has kept its shelf or the stock is under 42 s old. With no majority of the authorities, that any has restarted.
- It shows that the cell was restored, and not that. A quiet source then waits up to 30 s for its turn.

The aid starts again if it may have been lost: with half of the paths, any gateway or node of the service, or its links. A quiet source hurries only for the first round, then sends one supply every 2 R at most,
and leaves the rest of its stock until a snapshot comes. One that has had to leave both gateways of its blocks, while none left the view, counts as in conversation, since the view may hide dead relays too.
Silence is a weaker reason. After 2 R of it, 12 blocks are kept on their way, and after 4 R only those, or outside a conversation after 45 s.

**A grace period** lets the sessions with a reply waiting refill first. Any reply that arrives has its source supply at once, so a quiet source that lost relays have left an eighth of a stock need not hurry.
Under half a stock, it sends its aid in place of cover, and hurries only if the round is incomplete after 28 s times the share that it has given. Every three working blocks, after the first three, count as one supply.
There is no grace for a stock that a snapshot has shown to be dry. A conversation that has paused for R counts as quiet from the view that loses half of its paths.
If under 30% of the paths are lost, a quiet source makes up for them 8 to 38 s later, at random.

| blocks turn stale | when |
| --- | --- |
| 20 s before they expire | their keys' epoch has changed. Replacing them starts long before, in place of cover |
| within a minute | a tenth of the gateways are absent, whichever the source uses |
| at once | nine tenths are, or it uses neither gateway of some pair of blocks |
| at once | it was cut off, unless for under a minute in which the gateways restarted |

**Credentials** open replies. Block `n`'s seed is derived from `n` and a secret that is hashed forward every 256 blocks, and its label is `n` under AES. So one bit is stored for each block.
It is cleared when the block opens a reply (**promise 2**), or at least 95 s after the block is known to be gone or expired. At most 32,768 numbers lie between the oldest live block and the newest;
at that bound the source issues nothing, and evicts nothing. To stay below it, a source that has issued 8,192 since its last snapshot issues only 16,384 in each two epochs.

## Redundancy and repair

Learning of a loss costs seconds, so each end sends extra packets at once. A piece goes in *rounds* of at least two packets: a first, and a *repair* each time that no acknowledgement comes.
At the directory's loss, a round fails with this chance:

| interactive, from the intake | from the source | late bulk, up | late bulk, down | other bulk | no data |
| --- | --- | --- | --- | --- | --- |
| 0.14% | 0.05% | 0.2% | 2% | 20% | 3% |

A bulk piece is *late* if it is being repaired, or too little follows it to fill the time of a repair. Spare room in a packet carries other short pieces, so a lost message often arrives with the next.

The intake guards its stock. One message takes only a quarter at once. In a rapid burst each gets two blocks, and the rest follow as a *trickle*, which leaves the last eighth alone.
If the source knows that the stock is short, it leaves two fifths as the burst begins, and ever less over a round trip.
A source that has been shown a full stock is at rest. So until its next supply that is no probe, the last three sixteenths, or 12 blocks at most, are a *reserve*, on top of that eighth. It goes a pair at a time, on messages and receipts, at gaps of R + 1 s to 45 s. They grow with the source's silence, and as the blocks run out.
A view that loses half of the paths halves the reserve.
Once its replies have gone unanswered for a round, the eighth joins the reserve, and after three rounds the whole stock does. A probe then pays for one full round. It keeps the last thirty-second until it hears the source, or the view explains the loss. `blocks_per_reply` replaces the counts with a fixed one.
Its node then sends [loops](../docs/resumption.md). While those are lost it keeps a sixth, unless it hears the source all the same. When they come back it starts its round again. The reserve still goes a pair at a time, at gaps that double.

**Loss that no view shows.** If under four fifths as many loops come back as the view predicts, for three round trips running, the intake plans for the loss that they show, and keeps no reserve.
It does not if none comes back, which is an outage, or if a quarter are over R late, which is an overload. Its replies tell the source the figure.
For two minutes the source sizes its messages and receipts by it, and its supplies too unless it is quiet. Its conversation goes on until it is shown two thirds of a stock.
A source may not have been told. So one whose conversation has broken off *insists*: from 2 R to 15 R of silence it stays at the talking rate, and every slot brings a packet of blocks. Neither end avoids any relay, so paths stay uniform.

**A deep stock buys speed,** since copies race. With a capacity of 128 or more, a message gets 1.6 times the copies while 40 blocks are left beside the reserve, and in a burst four go at once. A capacity of up to 96 adds none.

A repair starts R + 1 s after the last packet, or after half of the other end's silence if that is longer. So rounds go at 0, 4, 8, 12 and 18 s. The wait is at most 4 R at the source. At the intake it is at
most 45 s. A round starts again at once if the view has lost half of its paths or shows an [outage's end](../docs/resumption.md), or the source has restarted. So does one that went on blocks worth under 0.7, when a supply comes.

A packet that brings anything new is acknowledged. The intake does so on two blocks, at most once a second, and on as many as a message if an opening or an upload waits.
Bytes that come with the confirmation are acknowledged with the service's answer, or else after a mean hold, and a second at most.

## Pacing

A source sends only at moments that are drawn in advance, its *slots*, and fills an empty one with cover. Slots are a Poisson process at one of the network's few [public rates](../docs/directory.md).
The source takes the lowest that clears its backlog in 3 s, and at least:

| a second | for |
| --- | --- |
| 0.1 | nothing |
| 2 | acknowledgements, first aid, and a conversation whose stock is under 70% full |
| 12 | messages, openings, and a conversation that is running out of blocks. Copies *race* |
| 40 | bulk |
| 80 to 640 | bulk, if the source has chosen *fast* pacing and congestion allows |

A view that loses half of the paths brings every quiet source's next slot forward, to within six holds, and puts the one after it off by half a mean gap.
A source lingers for an exponential time before it steps down, which hides the last real packet. Unless it is fast, the service can make it race for only 96 slots, and then one a second. Its messages count among those while it goes by a loss that it was told of. A document may use 64 of those at 80.
A new session whose answers are slow is in a *jam*: it does not race to open, and does not linger. Silence alone may be loss, so until an answer has come late, the rounds of an opening are doubled from 4 R to 12 R of it.
A source that has gone unanswered for 4 R slows to 2, or 12 for a message.

With `constant` pacing there is a slot every 250 ms, whatever there is to send. One in three, at random, is always cover, so that packet numbers do not count the slots.

## Congestion

Loss and reordering are normal. But the source chose the holds, so it knows when each packet was due. From `highest`, `arrived` and `clock` it reads the
*queue*, which is how much later than the quickest that packet was, and the *loss* among those that were due.

An upload starts at no more than 160 a second. Its ceiling falls for a queue of 0.25 s, for under 82% of the arrivals that the directory predicts, or for an answer that is overdue. Slower uploads tolerate more, so the
fastest give way first. It pauses while the queue is over 1.2 s, and rises by one rate after a trial with no such sign. The gateways' [echoes](../docs/links.md) set a second ceiling, for the source's own link.
[The journal](congestion.md) has the measurements.

For a download, a fast source supplies up to 192 blocks ahead of the stock, and sends each supply several times.

## Readers

A [reader](../docs/readers.md) follows every rule of a source. It writes one zero byte on its first interactive stream, and the intake writes one back. Any other frame is ignored. Nothing of it is saved, so it wraps each hello and forward packet:

    reader = blob(ticket) ‖ flags(greeted) ‖ v(number ≤ 2^48) ‖ v(omitted ≤ 17) ‖ snapshot ‖ message
    ticket = forward key ‖ reply key ‖ bond ‖ signer ‖ v(life) ‖ flags(revoked)

The ticket is sealed as a hello is, with the info `"wick 1 ticket" ‖ ID`, and is empty before the welcome. So a reader's keys have no forward secrecy, and protect only blocks.
`snapshot` and `number` are those of its newest reply; it leaves out `held` once it believes that its cell has dropped all blocks. `greeted` says that its byte was acknowledged.
A node starts again from these if it lacks the session, cannot open the packet, or has sent no number that high.

A forward packet carries only the newest eight blocks of its supply, or four of a probe while the loss is at most 40%, and none that went before (**promise 2**). `omitted` counts the others. The intake counts a whole stock, but keeps
the bytes of 24 blocks at most during the opening, then of eight while a snapshot is owed, and otherwise of none. It holds each reply back for as long as its commits take. A knock that asks for no keys goes as cover.
The reader still makes such knocks, and the omitted blocks. That work is *ballast*: without it, its packets would leave sooner than a source's.

## The shelf

The state lists the blocks that the session's next owner may use, the *bequest*, and a block is spent only after a save that leaves it out. The owner may leave out in advance the few that a trickle is about to want.
For 2 s it may spend that *lease* with no save, on replies that say nothing new.

The blocks themselves are on a *shelf* beside the spool, where a session has a row, with a place for each. A place holds `nonce ‖ ChaCha20-Poly1305(u32(number) ‖ u64(expiry) ‖ block)`, under
`HKDF-Expand(bond, "shelf" ‖ u64(era) ‖ u32(life))`. So nothing opens after a restore, a restart of the source, or the session's deletion. A new owner takes the blocks
of the bequest that it finds on any node's shelf. If one is missing it sends a snapshot.
An owner keeps a block in memory only until its own shelf has it, and reads it back to spend it. If no node's shelf has it by then, that copy of the reply is lost. The owner then gives up whatever else the row lacks,
and sends a snapshot on the six newest blocks, which stay in memory for that.

### A restart of the whole cell

Disks that are all put back by hand keep their era, and look like any restart or power cut. Their bequests list blocks that have been spent since. So a node that starts keeps its shelf only if
a running node has one of its rows with the same stamp, or if the first layer of relays shows that no disk went back:

1. Each group of commits also saves how many its tenure has made. That count outlasts the tenure.
2. A node sends its tenure's name and sealed count, a *watermark*, ahead of its packets on every link to the first layer.
3. A relay remembers the last watermark of each tenure for three key lifetimes, and hands a cell's back when one of its nodes dials.
4. The node keeps its shelf if every listed relay of the first layer answers, each within 3 s of the one before, there is a watermark, and the spool has every commit that one names.

A relay that has read a packet has read its watermark, and a relay that restarts kills the blocks that begin there. So **no relay is sent a block that it had read before it answered,** however recent the copy.
A packet that was lost before its first relay leaves no watermark, and its block may then be used again. If a relay lies, its own replay tags or the next honest relay's drop the second packet.
`model/watermark.pml` checks this. Nothing waits for a relay while the cell serves, and no authority takes part.

**A spool that surely lacks a commit [is refused](../docs/deploy.md).** That takes a watermark which opens under the cell's key and era, and whose count the spool cannot have forgotten. So a relay can raise a doubt, but cannot stop a sound cell.
The refusal is saved in the spool. A node that could hear no relay serves, and compares again every 2 s.

In any doubt the node empties the shelf, and logs why. That is so for three key lifetimes after a restore, a revocation, or the last packet from a node of an earlier release, and while any relay of the first layer is of one.

A shelf draws a new name whenever it is emptied, which [the view shows](../docs/directory.md). A source that sees its whole cell restart under a name that it knows sends nothing, unless its stock is so new that a power cut could have taken it.

## What the service can learn

No field that a source sends names a gateway, a hold, a mailbox or a time of its own. `expiry` and `digest` come from the signed view, and `dead` depends on relays alone. The service does learn how often a source
restarts, and which of its blocks passed through a relay that has left. These follow from answering at all, and [threat-model.md](../docs/threat-model.md) has more:

- **Whose gateway died.** It can send different bytes on blocks from before, and see which are acknowledged.
- **When a source reconnects,** from its first aid. If all gateways have restarted, only one in conversation shows that unasked.
- **Distance.** About 15,000 round trips give the links to ±10 ms. Assume that a large document shows it.
- **How fast its uplink is,** from a fast upload, and its computer, from the time that work takes.
- **A watcher's help.** It can make the source's link busy, up to the budget. `constant` pacing hides that from the link's watcher, though not from the gateway.
- **When a view arrives,** from `digest`, which a gateway that works with it can delay.


## Admission, at the intake

One that makes way is aborted, and its records stay. A new source waits 4 s for that, and is then told that the service is full.
If a seat seems about to come free it is put off for 10 s more; for 40 s while free seats are kept for returns; or for a minute in a flood or while many openings are unfinished.
A return that has done its work is never refused while any node has a `Stranger`, or an idle session.

**The price.** A node lets in 2,000 sessions a second for nothing. It lets in far fewer once three quarters of the seats are taken (half, if there are 100,000 or more, and never under 4,000),
while openings are being abandoned, or while strangers are rationed. If more come, each costs a *proof of work*, which `Dial` does by itself: 16 to 25 bits, or at most 3 s of one core.
A proof buys one seat. The price is gone 30 s after the flood. A source that is still at work after 5 s asks again, in place of cover, and so pays only the present price. `work_bits` sets a least one.

**Strain.** Each commit that takes 0.2 s longer than usual halves what a node reads from strangers. If that lasts, it takes fewer hellos and documents. After 30 s of that it lets in only ten newcomers a second.

**A shortage of processor time** costs only time. Packets, calls and hellos then wait their turn, so that the commits under way still end. Hellos get the fewest turns.
A call that has waited for more than half of its time is never begun, and fails at its deadline. `wick_intake_waiting` counts what waits.

The *ration* is what would use up the strangers' part in an hour. Half is kept for newcomers' first 64 KiB. All that a session commits counts, and a KiB for each key.

Streams get the rest of `memory_mib`, and at least a quarter. Uploads share half of that by *grants*, and take turns when each would have under 1 MiB. Saved bytes may leave memory,
so use `Tx.PeekFirst`, and not `Tx.Peek`, on a stream whose bytes you leave waiting. One session's unacknowledged bulk answers may take a 32nd of an empty spool, and much less of a fuller one: write what `Room` allows. A quarter of that is divided among its streams, so that none starves the others.

Outside the budget are packets that wait for a save (a quarter more), the sessions themselves, and etcd's recent log. The node's log and `Node.Troubles` say which limit is near, and what to do.

## A sick desk

Each desk judges itself by the work that it gets done, and compares that with the other desks of its cell, five times a second.

**A desk gives up its shards and the lead while it has a trouble that another is spared.** A trouble that they all share moves nothing. If they have different troubles, those with the mildest serve.

| trouble, the gravest first | shows after | its shards move |
| --- | --- | --- |
| It commits nothing. | 5 s | at once, as a dead desk's do |
| Most desks cannot call it, or it cannot call them. | 6 s | then |
| Its certificate has run out, it reaches few relays of the first layer, or its disk is full. | at once | 4 s later |
| Its syncs take 75 ms, and four times as long as most desks'. Or it waits 0.4 s for a processor, again and again. | 2 to 3 s | then, and the lead within a second |
| The archive fails, or takes over 5 s to answer. | 10 s; a minute if only writing fails | 20 s later |
| Its disk has little room, or it hears few authorities. | at once | 4 s later |
| Calls do not pass both ways between it and one desk that runs. | 6 s | no, but the lead does |
| The last layer cannot reach it. Sources then send nearly all their packets by the other desks. | 3 s, or 13 if the cut is silent | no |
| None of its packets comes back through the layers. | 30 s | no |
| The spool is full, uploads stand still, or every desk's syncs take 0.25 s. | within a minute | no |

Distance, load and a dead neighbour are no trouble of a desk's own. A trouble clears within seconds of its cause. The desk then takes no shards for 10 s more, unless it is needed. That doubles each time it falls sick again, up to ten minutes. After a quarter of that rest it does relieve a desk that is sick now.

A desk that is heard but commits nothing loses its shards after 2 s. While it or the others wait for processors, and it is no sicker than they are, it has 20 s.

A cut cannot be told from a delay until it has lasted. So `/healthz` and `wick cluster status` also say how long ago each desk last heard the mix network, which is normally under 10 s.
