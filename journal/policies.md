# The policies' thresholds

The manual gives each policy as a rule. These are the cases and the numbers behind those rules, as of b2a2f602. Where they differ from the code, the code is right.

## Finding dead nodes

### Crashes and pauses

Every node beats twice a second to each authority. It is taken for dead 0.2 s after its link
breaks, or 2 s after its last beat. But the fault may be the authority's own, so:

- A broken link counts only once another node has been heard since.
- If it hears nobody for a second, it signs nothing, and afterwards evicts nobody for 5 s.
- If most nodes fall quiet at once, it waits 4 s longer.
- If a tenth of the nodes have lately been late, it waits up to 10 s longer. So whoever runs a tenth can slow evictions by that much.

**Relays and gateways that left together return together,** so a site that was cut off comes back in one view. One that is heard again waits for the others, for 3 s at most.
None waits if its tier has lost half of its nodes.

### Silence

A relay that keeps its links and drops packets is found by **probes**: replies that the authority sends, at random times, to its own mailbox at a gateway.

1. **Survey.** Random paths cross each working relay twice a second. They also give the **loss**, by which sources size their redundancy.
2. **Suspicion.** After three losses in a row, each further one doubles the probes through that node, up to 32. Their other hops are those that have most lately passed one.
   While none returns at all, they are drawn from every node, those on probation too, and without the rule for sites.
3. **Blame.** A lost probe counts against a node only if every other node on its path has passed a probe since.
4. **Conviction.** The run of losses must be one that a node which passes three quarters of what others do would have once in a million: 24, at 10% loss a hop. It must also be spread over 3 s.
5. **Vote.** An authority that convicts first signs a **charge**. It votes the node out once a majority has charged it, or after 10 s more.

**A poor node** passes about half of what the rest of its tier does, or less. A run of nine losses or more begins its *trial*: twelve pairs of probes a second, one through the node and one through another of its tier.
Both take a path on which the node has lately passed a probe. So neither a general loss, nor neighbours that drop only its packets, can convict it. A poor node is charged like a silent one, and stays on probation until a trial acquits it.
An authority does neither unless two thirds of the tier would still work. So a false verdict could raise an attacker's share of a tier only by half.

If no probe returns, no node can be blamed. After 64 are lost in a row, over 2.5 s or more, an authority signs that there is an **outage of the paths**, until three have returned.
Only intake nodes [act on that](../docs/resumption.md), and it makes no edition.

An eviction for silence is a **strike**, and so are six generations in a minute. The node's next generation is on probation until it has passed
probes for 5 s. Each strike doubles that, up to a day, or two minutes for a gateway, since its sources wait for it. A day of working well takes one off.
While most of its layer works, a relay stays on probation for up to 5 s more, so that others which are recovering return in the same view.

## Publishing a view

An authority saves its last opinion beside its network file. At a start it takes from that only what never goes back: charters, which cells are retired, and the date that its next opinion must be later than. So an old disk is harmless.
The rest comes from the gateways and the other authorities, and it signs nothing until it has heard from every node in that view, or for 5 s.
Every node hands it back its own last opinion. It sends the nodes none until it has heard a majority of the authorities and signed the charters and retirements that they hold, or for 10 s.
An authority signs a change within 0.1 s. After eight in a row it waits 3 ms for each node of the roster, and 0.8 s at most.
Sources never contact an authority. A gateway publishes the opinions, as an **edition**, 0.25 to 0.5 s after a departure or a gateway's return is signed, half a second later for other changes, and otherwise every five minutes.
For 161 nodes, joining takes 15 KB, a new epoch 6 KB, and ten crashes 535 bytes.

**All gateways publish the same views at the same moments,** since a service sees which view its sessions go by. The network's time is cut into **pulses** of 250 ms.

- An opinion counts one pulse after the end of that in which it was signed, however soon it came.
- Halfway there, each authority passes the others' opinions on to every gateway.
- A gateway ignores what an authority tells it directly, for as long as it hears a majority of others that pass on each other's opinions. So a liar can tell only all gateways or none.
- If they fail to for 2 s, it takes each authority's own word. With no majority, it takes gossip too.
- A gateway that starts counts only what is passed on, for 2 s or until it knows that there is no majority.
- Everyone keeps the latest opinion that they have ever had, and authorities pass that one on. Of two with one date, all choose the same.
- A gateway hands an authority any opinion that has counted there and that it does not pass on, at most every 15 s. So what one gateway was told, all soon are.

A source keeps each authority's newest opinion, from whichever gateway it came. So one honest gateway keeps it up to date, and one that is 12 minutes
behind the other is known to be withholding. A source that has just started takes a view older than
12 minutes only once two gateways have spoken. An opinion 12 minutes older than the majority's has no vote, and nor has one of twice the size, or one that is dated after its epoch.

**With no majority, the last view stands for a day.** A source gets only one epoch's keys, but the signature
covers a chain of hashes over the whole day. Gateways hold the descriptors, and can so attach each new epoch's keys by themselves. While the authorities are away they keep those on disk, beside the network file, so a restart does not end the view. No node takes another's word for an epoch that has not begun.
1. **Outage.** A node that has heard no majority for 1 s opens *gossip* links, which pass on the last opinions.
   Relays and gateways dial every gateway, or twelve at random if there are more, and gateways pass on what they hear. An intake node dials the first layer instead, and the last layer dials it.
   The first layer sends the opinions even to a node that is off the roster, and takes nothing from it. That is how an intake node learns that it has been replaced.
2. **Notice.** A node that this view does not list with its present generation starts a new one, and signs a **notice**: a descriptor with three epochs' keys.
3. **Countersigning.** A gateway in an outage countersigns a node's latest notice, once in 10 s, or at once if half of a majority has. It
   refuses a generation that it has seen leave, and a node that is out for silence. A node whose notice is not certified in 30 s starts another generation.
4. **Certified.** With the signatures of most gateways on the roster, a notice goes into the next edition, and everyone takes the node for working.
5. **The end.** A notice counts only if it is later than the majority's last word.

A notice that could be certified at all has enough honest signatures for every honest gateway to join in, so
it cannot be kept for a chosen few. That holds while a majority is honest and up, and the dishonest number at most half of a majority: 3 of 12.

## A desk's date

The time is **agreed** while most authorities are heard and agree, or the only one agrees with the node. A desk dates its records, and deletes them by age, under four rules:

1. It takes the date from the clocks only while the time is agreed. In between it counts on by its monotonic clock, or takes the date from another desk of its cell.
2. A desk that has just started, and has neither, must guess. It takes the earliest clock that is not behind the last agreed time, which each cell saves every minute. It deletes nothing for its age meanwhile, and logs that.
3. Time is *in doubt* if no desk of the cell saw it pass by its monotonic clock: when the clocks leap, or the whole cell is stopped or suspended. So is any date that a desk may have used too late. Each desk checks that every second, and on waking.
4. Time that is in doubt counts towards no age.

So no clock can hasten a deletion, even if all agree on a wrong time. A doubt delays deletions by its length, and so does an outage of the whole cell.
A guess stays on what was written meanwhile, and those conversations and audit lines say that it may be wrong. A source who returns to one is shown no dates. A wrong one takes a whole cell that starts while the time is not agreed, and a clock that the saved time does not rule out.

## Links

**A padded link,** which `constant` pacing uses, carries the same traffic whatever is being said, timed by the source's clock alone. Every 250 ms the source sends one packet, to its two gateways in turn, and
a pull to each, which is answered with one reply or one padding. The gateway delays each packet going up by
shift / 255 of those 250 ms, and each reply by the rest. The source draws one shift for both gateways.
That hides from the service when the clock ticks, which a watcher of the link can see.

**It has no beat,** for [pings](../docs/threat-model.md) to add up at. A packet goes in eight pieces, each at a random time in its part of the slot, and an answer goes at one random time. The last byte of each waits for the next pull,
or at the gateway for 375 ms if none comes. So every frame is whole on the clock, and the random times, which a watcher sees, change nothing for the service. News of the directory waits for a pull too.

**A source may time its link** before it sends anything else: three pings alone, and then up to three more, each behind three packets that name the gateway itself, which drops them as `route`. If those always add over 40 ms, the link is too slow to hide on.
Until a link passes or the person agrees, it then carries no packet and no pull, but only a ping after 15 s of quiet.

| | |
| --- | --- |
| the draw | From the network file, whether they work or not. The folder's key and the service's address decide it, so trying again does not draw again. |
| sites | No two of the three share a [site or an operator](../docs/directory.md) that has a third of the gateways or fewer, and a larger one is taken as seldom as its size allows. Every gateway keeps the same share of sources, so none gains by standing alone. If operators span the same sites, the sites decide. A sample that was saved earlier stays as it is. |
| the standby is dialled | when a first choice has been down for two minutes; or for 8 s, if the other is down too or it has not worked since the source started |
| a first choice recovers | It is used again at once. The standby stays connected until its blocks have expired. |
| a gateway leaves the sample | when it has been found down, while another worked, on four days with no recovery between |
| all three are down | The source waits, and says `ErrGatewaysGone` if the network file names none of them. Only the person can draw again: `lanternpost --new-gateways`, or `Config.GatewayDraw`. |

A new codename has a draw of its own. `wick-connect` keeps one for all its runs and services (`Config.GatewayDir`).

A broken link is dialled again at pauses that double from a quarter of a second to 4 s. One that comes back slowly has a head start on the other.
After a dial that finds nobody there, the source makes the keys for its next handshake while it waits.
A source pings a link that has been silent for 15 s along with its next packet, or after 30 s alone. It hangs up unless something comes within 5 s. It also hangs up on a gateway whose directory is far older than the other's.

While packets follow each other closely, a source that is not padded adds a numbered ping every 100 ms. How late the echoes are is its uplink's queue.
If one link brings nothing for 2 s and the other does not stall too, packets go by the other until it does.
