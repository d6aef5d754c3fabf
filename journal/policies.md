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
| what | limit | beyond it |
| --- | --- | --- |
| backlog, after the kernel's buffer | 256 packets to a node, 16 replies to a source | dropped; a pull is not answered while there is any |
| packets that wait for a link to a node | 32, for 5 s | dropped |
| unacknowledged data on a link | 10 s | the link is closed |
| packets from one source | a quarter more than the network's top rate | dropped; after 2,000 drops the link is closed |
| pings, pulls and stubs | 1 a second, or 5 on a padded link; a numbered ping for each packet | the same |

Many honest sources may share one address, behind Tor or a NAT. So no address is limited while there is enough to go round,
and when there is not, the greediest gives way. An IPv6 /56 counts as one address.

| what is short | who gets it |
| --- | --- |
| the loop's time | Nodes' links come first. Sources then get at most 2 ms, in which addresses take turns. |
| processors for handshakes | Addresses take turns, and those that are begun come first. |
| places for links | A newcomer takes that of a link from an address that has more than its own. |

An honest source that shares the attacker's address shares its wait, and an attacker with many addresses gets as many shares.
None of this helps once the wire itself is full.

## Who reads a sealed conversation

Version 1 has no links. An editor with no bit is **former**, for good. The **personnel** is the byte 1 and then JSON, which only desks and editors get. It has every editor there has been, and every key that each team has had, with the members of its latest. It also has the teams of each account whose key is removed.
A new enrolment key passes over 64 team numbers, which a lost list may have used.

A replaced recovery key is listed as a former editor, and so is `H("former recovery", its fingerprint)`. A full list drops the oldest former editors, first those who have left, and a full card its oldest links.
A source then takes any unknown signer for a former editor, since only editors have been given the key that it opens by.

A source has the view before it can send a packet. So the list costs no round trip, and a desk cannot show one source a list of its own.

1. Authorities never go back to an earlier list, and nor does a folder.
2. A list expires after 30 days, by the view's epoch and by nobody's clock. One that claims over 31 is not in date.
3. **Nothing is sealed, or sent plain, by the folder's word alone.** A source's text waits until this run has a view with the service's charter, and is not sealed while there is no gateway. A device that has seen `sealing` never sends a plain entry again.
4. With no list in date, a source waits a minute, and then seals to the recovery key alone. It does so at once if its team, or all who are named, have gone. It is told that an answer may be slow.
5. Under an expired list every editor counts as former, and editors' programs write nothing. A source is told that a new reply cannot be checked yet.

The folder has the source's own entries as they were written. Each is sealed as it is handed to a session, and afresh for each later session.

**A source saves and acknowledges bytes, and opens them afterwards,** outside the session's work. Otherwise a desk could time the source's machine, and tell a page from the program.
A second write saves the text and the verdict. An entry with a bad verdict keeps its bytes, and is judged again when the list or the audience changes.
- **Membership belongs to an account.** While an account has no key, it is in no team but team 0, and only at the desks. Its next key gets its teams back. A team that has no key is not in the list.
- **A conversation that admits no editor is stranded.** An editor whose key is removed does not count. Administrators are told how many there are, and can hand them to an heir, who must be in the team if that has a member. The heir gets the keys from the safe.
- **No editor's entry lets another team in.** An heir outside the team holds the conversation in team 0, restricted to them. That ends if the source still seals to the team, and it has a member.
- **A program signs no audience for a team that it has had to guess,** or in the place of an audience that it cannot open. If all that the source sent is deleted, it takes the desk's word, which can only narrow the readers.
  The safe does the same, and signs none that a source with a key could not open. A program files the safe's only if it holds, and no other has come since the request.

The first message or document that the newsroom has from the source fixes the **team**. A device that returns without having seen that entry takes the team from the history, and seals nothing before that is opened.
If the history does not say, it asks, unless the list has no team but 0. If the person had chosen a team and the conversation has other readers, what waits is held back, and they must name those readers to go on.
A desk names the conversation's teams, unless every editor has it, and the device refuses any other answer. Editors' programs follow a later entry's team, unless that is 0. Otherwise only recovery can change the team, by an `audience` entry.

A conversation's **audience** is its team's members, until an `audience` entry names some of their accounts. A named key stands for its account: the list's links lead to the present key, which counts while it is in that team. So a new laptop changes no audience.
A restriction binds only the team that it was set for, so desks take no note or `audience` entry before the team is fixed.
An `audience` entry, the shares that open all earlier entries, and the desk's own list are one commit.

| the audience is | an entry's recipients are |
| --- | --- |
| a team | the team's key in the list |
| named | recovery, and then each member's own key |

So a removal or a new laptop changes the key of every conversation as soon as the view has it, with no write to any. An `audience` entry or an introduction is always sealed to the team's key, so that a later reader can follow each change.
A device that resumes a restricted conversation seals nothing until it has heard what was waiting.

An `audience` entry replaces the standing one if both of these hold, and otherwise does nothing.

- Its serial is higher. Unless recovery has signed it, that is by 64 at most, so no editor can take the last serial.
- Its signer is recovery, or a key that the standing audience names, or a later key of that account. If that names nobody, any editor will do. The signer may be former, since whoever hands a conversation over often leaves before its source has heard. But a key no longer counts once a later one of its account has replied.
  A replaced recovery key counts, for a serial under 2³¹, only if a verified entry shows that audience to be missing, or if no key that is named, or has replied since, is still in the team.
  Otherwise that audience may or may not be a thief's, so a source seals only to recovery and to those whom both audiences name.

| both ends are told if | because |
| --- | --- |
| a verified entry has a higher serial than the audience, or the same with another digest | a change is missing. An editor must set the audience again before writing. |
| the signer had left, and let someone in | a desk with that editor's key could have done so. |
| (editors only) an entry has a recipient outside the restriction | its writer had not learnt of that. |

**Pinning.** An editors' program takes the anchor from the first entry that it verifies in a conversation, and keeps it. A desk can show a new laptop a source of its own under a known ID, so editors know a source by its fingerprint.
Nothing that a desk says resets that program's pin, team or audience.

**Copies.** A desk can copy a conversation under another ID, with an `audience` entry by someone who is shut out. So once a source has had an audience, a program writes under another ID only if that has the very same audience, or its editor has set one there.

**Sharing.** An entry was **meant for** those to whom it is sealed or shared, the audience whose digest it has, and each later audience whose signer had it. So an audience that a shut-out editor has signed gains nothing.
Each editor's program shares with a present reader, and with nobody else, whatever was meant for them and is closed to them. A key that only the list's links tie to such an account must first have had its code typed there, since a thief of the enrolment key can make links.
The safe gives the editor who asks what was meant for their account. It signs no audience unless it is told to hand over, and then names that editor alone.

**Beginning again.** A device forgets its team and audience when another conversation takes the place of its own. Whoever wrote to a team must choose again.

- **The safe can read every conversation.** So can the enrolling administrator, who draws each team's seed. A source who is offered a choice is told of both.
- **There is no forward secrecy.** A codename opens its conversation, but for notes and for what a choice has erased. An editor's keys open all that the editor could read. A quantum computer would open the texts on a disk.
- **A restriction holds for a source's entries once its device has the `audience` entry.** A desk that has the keys of a shut-out member can keep that back, or use those of someone who was named to undo it. Editors are then told, on each entry.
- A desk can end a restriction for a source's later entries by saying that the conversation is gone. The source is shown that, and who reads now.
- A program that has never seen a conversation's true audience believes one that a shut-out editor has signed. Its page names those readers, above the box for a reply.
- The safe remembers nothing, so `--hand-over` goes by the history that it is shown. It prints the name of each conversation that it hands over.
- A card has room for the links of about 50 editors who have each replaced a key. An account whose named key has lost its link must be named again.
- A removed editor's keys open what was handed to a session before the view had the removal. A desk that holds back a new list gains up to 30 days, if nobody acts.
- A withheld history does not hold against a desk that was hostile before, or an earlier backup, together with the codename.
- A desk can hold back an answer until the source has asked something else. The two look as if they were written at once, and nothing is said.
- A desk can replay, in a conversation, entries from an earlier one of the same codename. Their parents show as missing, unless it replays those too.
- In a converted newsroom, a desk can pose as a source from before, and can show a new device a plain history, which is marked as such.
- A desk can fill an editor's disk or memory with conversations of its own, or otherwise stop the program.
- Anyone can count the editors in the list. A source that changes its program can tell which fingerprint signed a reply.
- A source's entry shows which team key it has, and the desk chooses when a new one is published. Gateways publish in the same pulse, so this adds nothing to what a cell's era shows.

## The tip line's exchanges

**A return** asks about the messages and documents that the device has, and names its 32 newest replies, whose receipts a restore may have lost. It gets the whole history, with a `gap` where something is left out, and a `state` for each asked ID that the newsroom has.
One with neither is absent. Older entries' IDs get no state, since that would let whoever has the codename test guesses. The source writes nothing more until the welcome, and the history's replies count as saved only once that does.
Notes, editors' names and documents' bytes are never sent. The device shows the entries in the history's order.

A tag that is neither the one it was told last time, nor its own last session's, tells a device that another has done that since. It then *holds* whatever waits on it and may be the same, until the person sends that again.
Anything of that kind may be the same if the history is withheld or has a gap, and a deleted document may be any file.

The old session is failed, once all that it had acknowledged is filed. But a return that its source has given up may arrive late. So if the old session is open, the new one must first save a `probe`.
When a session ends, the newsroom keeps every byte that it has acknowledged, and a document that is not whole is *paused*. A return is told its offset, and offers the same entry again from there.
A stale restore sets that offset back to zero, since the parts may have been deleted since. A paused document is deleted if another entry is sent in its place.

**An attachment** is a reply that offers a file, and all that holds of replies holds of it. Its bytes are in every archive, as a document's parts, before it is filed, and deleting it is deleting a document.
The source asks for them only once the person has agreed: it opens a bulk stream with a `state`, whose offset is what it has already. The newsroom answers with the rest, or resets the stream. It gives no other entry's bytes, and a source fails a session that sends more than was offered.

**Cancelling** resets the upload's stream, if it has one, and sends `cancel`. The newsroom deletes what it has, unless that has arrived whole, and answers with a `state`. Any device can cancel a document that has failed, and all of them then stop missing it.

**A choice** holds once it is acknowledged. It is sent back once the archives' logs have it: from then on no restore undoes it.

- Where the history is withheld, a return gets only the replies that were not seen saved, with no numbers, and the states that it asked for.
- A voided conversation keeps its ID, and loses its codename and whatever documents were cut off. No reply is sent any more, and those after the one that the choice names show as not seen.

**Deleting** a conversation fails its session. A return then gets `unknown`, and a beginning gets another ID. A source believes an `unknown` only in the run that asked, since a restore may undo it. For the same reason `unknown` alone confirms no voiding: the source returns once more to have that recorded.

## Cells

A conversation stays in the [cell](../docs/services.md) and the shard where it began. A source tries the cells in an order that follows from `key("cells")`, and opens in the shard of its lookup key. So a new device usually comes straight to the right one.

**A return** to a cell that lacks the conversation has that ask all the others, and answer `elsewhere`. The source then returns there, even if that cell is closed. The answer is `unknown` only
once every cell of [the charter's list](../docs/keys.md) has said so, and until then the source waits. After 40 s in a cell that it was not sent to, it tries the next, and so finds its own even while the cells are cut apart.

**A beginning** under a codename that has just been drawn (`Config.Fresh`) waits for no cell that is down. Under any other, the cell first *searches*, as for a return: it waits for every cell, and answers `elsewhere` if one has the codename.
Two beginnings under one codename can miss each other only if they come to two cells at the same moment.

## After a restore

Each conversation notes the day and its length, which editors see. Its source gets `restored`, in the open session and before every later welcome, and learns by asking what it must send again.
[restore.md](../docs/restore.md) says what is never lost, and what a stale restore withholds.

A restore may bring back a deleted conversation whose source has begun again in another cell. So the cell shows its lookup keys to every other, once, and the earlier of two loses the codename. Returns to what came back wait for that. Editors do not.
## Conversations from before

A newsroom that has run unsealed says so with `converted`. A conversation from then stays unsealed until its source comes with a key, and only the desk's word ties that key to what came before.

The desk can encrypt what it has stored. A **stored** body has format 2: u8(0) ‖ header ‖ Box(`k`, outer ‖ header, u16(length) ‖ text ‖ zeros), with `L("stored")` in HPKE's info.
It has no signature and no source's wrap. So a return gets a `gap` in its place, and a device keeps what it had.

A plain or stored entry is shown, marked as not sealed, only if all of these hold. Otherwise it is forged.

- The masthead has `converted`. A source is shown that day.
- No entry of the source's says that the conversation began sealed.
- A message follows no verified message, and a reply or a note no verified reply.

Voiding may give such a conversation another ID. So while the first two of those hold, an editor's note whose anchor is of another ID counts as stored, and such a share or `audience` entry as `former`.
An `audience` entry from before the source's key cannot reach the source, so an editor must set the audience again before writing.

**A restriction from before sealing binds the source too.** Unless a device knows that its conversation began sealed, it asks the desk in each run, and seals no message or document until it has the answer.
While there is no `audience` entry, it seals to recovery and to those present editors whom the desk names. A desk can only narrow the readers by that. Editors' programs share those entries with the accounts that the desk named when they first saw the source's key.

A source from before may choose a team, unless its conversation is restricted. The other editors keep what came before, and the desks give the team's documents to its members alone.
