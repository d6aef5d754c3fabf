# The journal

One entry for each decision: the problem, what was tried with its numbers, and the guesses that proved wrong. Figures are
those of the day and the machine named in the entry. For how things are now, read [docs/](../docs/architecture.md).

## Replies

- [redundancy](redundancy.md): copies buy speed; a trickle for rapid bursts gives a p99 of 1.8 s for 5.6 blocks a message.
- [tail-or-window](tail-or-window.md): a window code is no quicker than repeating the unacknowledged messages.
- [supply](supply.md): the intake always takes the newest blocks and lets the oldest go, so a lost snapshot cannot stall it.
- [supply-model](supply-model.md): spin finds no fault in 2.2 million states, and catches ten planted bugs of eleven.
- [pacing](pacing.md): a few public rates; constant pacing must be a clock; the first congestion test.
- [downloads](downloads.md): a valve for the default, and streamed blocks for a source that chooses speed.
- [a-million](a-million.md): `crowd-dozing` at a quarter and in full, a gateway's memory, and telling dozers of a view.
- [dozing](dozing.md): an idle session on one packet in five minutes, and what that costs.
- [uploads](uploads.md): 830 KiB/s up and 120 down through a third lost, and what each gain costs.
- [congestion](congestion.md): the source chose the holds, so it can take them out, and read the queue from one packet.
- [handshake](handshake.md): two HPKE encapsulations give forward secrecy and a post-quantum exchange in one round trip.
- [rekeying](rekeying.md): one signed knock changes a session's keys hourly, after a theft and after a restore, and costs the reply wait nothing.
- [stream-checksums](stream-checksums.md): offsets cannot show that an end has an old disk; a running CRC can.
- [long-tail](long-tail.md): replies retry on news and not on timers, a crowd gives first aid, and a collapse of our own making.
- [one-rule](one-rule.md): first aid for every doubt beats a patch for each stall; a search among faults in threes; why three lost rounds took 21 s.
- [finished-streams](finished-streams.md): every packet names the streams that are over, so a restore can lose none unseen.
- [stubs](stubs.md): blocks outlast a gateway's restart with no key saved, first links come first, and only a restore calls for new blocks.
- [racing](racing.md): at 12 packets a second a source is heard in 2.3 s, and opens in two round trips.
- [core-review](core-review.md): reading the state machines found seven stalls, and the fuzzers none.

## Packets

- [packet-size](packet-size.md): 4 KB packets upload twice as fast as 2 KB, and the reply wait barely cares.
- [sphinx-variant](sphinx-variant.md): classic Sphinx beats one key a hop on size, and draws on CPU.
- [keys-derived](keys-derived.md): payload keys ride in the header, so a source keeps one bit for a block.
- [x25519-batches](x25519-batches.md): eight multiplications at once cost 3.9 µs each, against 30.
- [x25519-avx2](x25519-avx2.md): without IFMA, floating point beats 32-bit limbs, and a block costs a third of what it did.
- [second-implementation](second-implementation.md): a second one, written from the document, passed every vector at once.

## The network

- [tcp-and-tls](tcp-and-tls.md): sources need TCP whatever the nodes use; argued and never compared, with what it has cost since.
- [relay-loop](relay-loop.md): waking costs more than unwrapping, so a relay runs on a tick, at a third of the CPU.
- [replay-tags](replay-tags.md): 5 to 11 bytes a tag, never saved, and a full table refuses.
- [directory](directory.md): one signature over a chain of hashes vouches for a day of keys, and a source joins on 15 KB.
- [replacing-authorities](replacing-authorities.md): seats stay and keys change, by a signed chain that opens every link; the leaver has no vote, so a retired key cannot fork it.
- [setting-up](setting-up.md): one list of hosts takes the guide from 156 commands to 19, and a test runs the guide itself.
- [calendar](calendar.md): dates are counted from the last agreed time, and age is only the time that a desk saw pass.
- [clocks](clocks.md): nodes take the time from a majority of the authorities, so one wrong clock neither deletes nor stalls anything.
- [no-majority](no-majority.md): most gateways vouch for a restarted node's fresh keys, and `no-quorum` resumes in 7 to 10 s where it took 91.
- [lapsed-views](lapsed-views.md): gateways keep the descriptors on disk during an outage, and hand out no view that has run out, so no clock is blamed.
- [probes](probes.md): a silent relay is found in about 6 s amid 41% loss; suspecting only the likeliest was slower.
- [network-review](network-review.md): reading the network as an enemy found twelve faults, none in the packets and most in what a peer or a clock can do.
- [gateways](gateways.md): a source keeps three gateways, whatever is taken down; fair queueing by address stops floods with no threshold.
- [coming-back](coming-back.md): a lost site leaves in one edition and now returns in one step, and a source prepares its handshake while its gateway is away.
- [sites](sites.md): spreading gateways and paths over sites, and why not one relay from each.
- [fewer-packets](fewer-packets.md): a census; a step up in rate costs more than the supply that asks for it, and one answer does for two.
- [refills](refills.md): after a lost site, quiet sources refill in place of cover while their surviving blocks can call for more.
- [unseen-loss](unseen-loss.md): both ends send more when half of the listed relays are dead, within bounds that a crowd can bear.
- [recovery](recovery.md): four causes of long waits after correlated loss; a signed outage beat a signed counter, a loss that the loops measure, and trials of poor nodes.
- [a-burst-on-a-thinned-stock](a-burst-on-a-thinned-stock.md): after a lost site, a burst of sealed replies needs a supply; three rules that bring it sooner, and why a larger budget does not fit.
- [spending-copies](spending-copies.md): fourteen copies from the deepest stock, why the default stays 64, and early supplies for the thinnest stocks.
- [attacks-on-the-signals](attacks-on-the-signals.md): what the signals of recovery give away, and what the slowest replies of a flap wait for.
- [websocket](websocket.md): the whole link runs inside, and the gateway's one loop reads it, so every limit holds.
- [ping](ping.md): measured loss and delay match the arithmetic.

## The intake

- [why-etcd](why-etcd.md): on prototypes its conditional writes were exact and NATS's were not; quicker engines save half a core, and reopen old disks.
- [root-key](root-key.md): keys that last days earn nothing beside the key that signs them; a revocation is a count, and must not wait for the cluster.
- [group-commit](group-commit.md): one key is each node's heartbeat, fence and mark; a group every 20 ms committed in 31 ms at p99.
- [stock-reserve](stock-reserve.md): saving 16 blocks takes the p99 under takeovers from 139 s to 3.0 s; saving all costs too much memory.
- [inheriting](inheriting.md): each block is saved once, a successor inherits them all, and only a burst's trickle runs on a lease.
- [shelf](shelf.md): blocks leave etcd for a fixed row on every node, which is trusted with nothing; the disk still takes twice its target.
- [takeover](takeover.md): a dead node's sessions are served again in 2.6 s, and 99% of their replies have arrived by 4.9 s.
- [quick-takeover](quick-takeover.md): signs of life that touch no disk tell gone from slow; a takeover takes 0.5 s, and loading must give way to commits.
- [sick-desks](sick-desks.md): a node withdraws for a trouble that another is spared, and is judged by its own syncs and not by its commits; one verdict feeds every check.
- [a-desk-returns](a-desk-returns.md): a desk that was cut off catches its shelf up before it takes shards; and why a start still takes 3 s.
- [distant-desks](distant-desks.md): several groups in flight, a central leader, a second write for a session and a quicker beat take a confirmation from 0.9 s to under 0.4.
- [overload](overload.md): a limit from cores and memory keeps p99 at 2.1 s with twice as many offered; slow commits close the line only after 30 s.
- [surge](surge.md): a p99 of 20 s was not etcd, but a busy loop, the lab's retries and a shared machine; and a crowd of openings must be frugal.
- [slow-machines](slow-machines.md): on a slower processor `newsday` went from 6.5 s to 1.8; under overload a burst queued behind its own commits.
- [baseline](baseline.md): two plain copies give a p99 of 17 s on `newsday` at 16 blocks.
- [many-machines](many-machines.md): 200 machines change little; more intake nodes are not more capacity; a new link must start wide.
- [old-disks](old-disks.md): no node can tell that its disk is old, so every start is treated as if it were.
- [pledges](pledges.md): a bare majority shuns the absent, so one of it is a witness for another that restarts; what that costs; and the log is kept for whoever is away.
- [changing-members](changing-members.md): an old disk also forgets who the members are; whom to wait for, and what to do when nobody knows.
- [restart](restart.md): a proof goes on from the sum that reading the disk made, and the best log stands at once; what is left is etcd's index; a sweep spares a page once.
- [copies-that-show](copies-that-show.md): copied disks and rebooted machines add doubt to a start, and what is left is put as limits.
- [last-check-and-scripts](last-check-and-scripts.md): the last outside run of the check, and the earlier testers' scripts.
- [more-shapes](more-shapes.md): twenty more shapes of the check, and the three that failed.
- [absence-notes](absence-notes.md): how a majority once started alone. The list has replaced them.
- [what-a-restore-cannot-know](what-a-restore-cannot-know.md): a restore asks the authorities, and the arguments about waiting replies and lost keys.
- [one-cluster-confirms](one-cluster-confirms.md): a lease, a lone node's own log, and a root that stays with the operator.
- [archive-log](archive-log.md): a log of beats in the archive, fenced by listing; its model runs the real rules.
- [attacking-the-fence](attacking-the-fence.md): two writers, stale copies, bad logs and the root key, tried on the real programs.
- [switching-to-the-log](switching-to-the-log.md): where the newsroom waits for the log, when a restore is stale, and what became of memos.
- [outages](outages.md): lost disks, failing archives and killed restores, on the real programs under load.
- [two-archives](two-archives.md): a mirror by default, and a scrub that goes by the spool.
- [watermarks](watermarks.md): each block's first relay can tell a power cut from disks put back, so a restarted cell keeps its blocks; and what is left of `blackout`.
- [disks-lie](disks-lie.md): a node checks its own pages and log, and compares a digest with its peers; salvage runs no etcd; what a lone node still cannot see.
- [cells](cells.md): many clusters behind one address; the ID names the cell, a key for each keeps them apart, and a dead one costs a newcomer seconds.
- [admission](admission.md): the limit on sessions is exact, and the price of an opening follows the work that a flood has paid.
- [room](room.md): hold a source back before its bytes are acknowledged, and refuse nothing after; saved bytes need no memory.
- [keeping-your-place](keeping-your-place.md): the application's records are saved in the session's own write.
- [restarts-and-returns](restarts-and-returns.md): a half-read stream, a killed forwarder, a late job and a restored newsroom each passed for something else.
- [one-call](one-call.md): etcd in a package of its own, and one typed call between nodes; a reply's 26 frames become 20, at about the same cost.
- [conversion](conversion.md): a spool is converted on its raw keys, before any node has a shard; every moment of four real spools is a test.
- [one-format](one-format.md): servers know one level; each stopped node converts its own disk, and the guard picks the most advanced.
- [upgrades](upgrades.md): one level for the whole spool keeps an old node out, so no record needs to survive one; a source's "too old" is proved, and ends nothing.

## The tip line

- [tip-line-core](tip-line-core.md): each end is one function inside that write, with no recovery code.
- [folding](folding.md): history goes to the bucket, and not to a store on each node, which wrote six times its size; ended conversations share keys.
- [used-secrets](used-secrets.md): a beginning that may not be fresh asks the cells that answer; waiting for all would stop newcomers.
- [knocking-after-a-restore](knocking-after-a-restore.md): knocks queued behind a whole new stock, so a lost session looked connected.
- [listed-cells](listed-cells.md): the root signs the list of cells, since no cluster could infer it after a restore; keys with no list give no "unknown".
- [decisions](decisions.md): a voiding is sealed under a ratchet, so that an earlier backup can find it by its codename, and a seized server cannot.
- [permanent-names](permanent-names.md): a conversation has a random ID and one box of records, so no return copies and no salvage guesses.
- [told](told.md): the newsroom tells a device that it has caught up, what others did, where an upload stopped, and the order.
- [device](device.md): a source keeps one folder and asks by ID what the newsroom has; what a shard tells; the simulation of both ends.
- [one-newsroom](one-newsroom.md): over many cells there is no directory, twins are parted afterwards, and accounts merge; a page of a million takes 14 ms.
- [editors](editors.md): an editor is a permanent ID, and a removal rewrites no conversation.
- [outcomes](outcomes.md): an audit line gets its outcome from a second line, and a reply still costs one commit.
- [desk-inputs](desk-inputs.md): who may read a search's words; compounds in a search; clashes; and what was left as it is.
- [screens](screens.md): the pages and the API are written once, above a line at which the desk checks and audits every call.
- [desk](desk.md): the desk has no database, and with 40,000 conversations a page of the inbox takes 4 ms.
- [restricting](restricting.md): the conversation's owner checks who asks, the index files a restricted row under its editors, and the audit log names only what its reader may see.
- [reminders](reminders.md): constant words at fixed times, and cells that take turns by the clock, so that one goes out whichever node dies.
- [day-inbox](day-inbox.md): a small card of each conversation in memory and a sketch of its words on disk; stemming goes; what a day-old cell takes.
- [cell-alone](cell-alone.md): a cell judges editors by its own copy, since waiting for a majority locked them out for good.
- [stems](stems.md): nothing says a tip's language, so a word gets the stem of each; what that costs, and what it finds by mistake.
- [message-path](message-path.md): the audit line rides in the message's commit, a sign-in is a lease of a second, and a queue goes as one batch.
- [source-folder](source-folder.md): appending to a log is six times as quick as rewriting, and holds no descriptor.
- [sealing](sealing.md): a document is sealed once, on its way into the outbox; a void codename leads nowhere, rather than to a refusal.
- [end-to-end](end-to-end.md): how messages are sealed: each entry opens by itself, the keys come in the view, and editors hold theirs in a program.
- [editors-program](editors-program.md): why its search scans an encrypted file, why a reply names how much its writer knew, and what the safe believes.
- [sealed-newsroom](sealed-newsroom.md): the desk masks sources' wraps as it files them, tells editors' programs only what has changed, and seals what was stored by changing a conversation's key.
- [sealing-attacked](sealing-attacked.md): what a hostile desk and a shut-out editor got from the editors' program, what an honest newsroom lost, and a flood in two cells.
- [other-inputs](other-inputs.md): new cases of the same kinds, tried by a second reader; what broke, what held, and what is left.
- [what-a-source-means](what-a-source-means.md): one form for a screen and a conversation; what is held back; when a pipe has fetched its replies; what was not mended.
- [deleting](deleting.md): overwriting in place beat shredding keys, and leaves nothing after six minutes; its cost was measured only on a busy machine.
- [second-refuting](second-refuting.md): fourteen mends tried on the real programs, six arguments for limits, and a second reading of their tests.
- [third-refuting](third-refuting.md): eight more arguments for limits, of which one stands, and what a restore can still lose (2981).
- [last-rows](last-rows.md): names that changed hands, a restore that reads the view, and three arguments for limits.
- [old-data](old-data.md): what earlier releases' bugs stored, what is repaired, and why the rest cannot be.
- [setting-aside](setting-aside.md): a purge moves a flood to the archive and destroys no tip; the spool keeps each head.
- [metadata](metadata.md): a search was shown as an all-clear; now it says what it cannot see, and one budget pays for all its work.
- [proxy](proxy.md): SOCKS5 that fails closed, why torsocks is refused, and a conversation through a real Tor client.
- [true-pages](true-pages.md): a note has its own form, trouble has a name, and a tab checks who is answering it.
- [bulk-reply](bulk-reply.md): a try is on the disk before it is made; how many copies go at once; a send that outlasts its page; 393 words become 108.
- [pages-tried](pages-tried.md): both jobs from screenshots; a note that went to the next source; a stricter judge of what is unread.
- [first-minute](first-minute.md): the codename follows the first message; which test covers each thing that the pages must do.
- [one-front-door](one-front-door.md): the page and the program call one package of screens; `html/template` costs 0.8 MB of the 5, and stays.
- [retyped-link](retyped-link.md): guessing against the checksum points at one slip, but not at two.
- [catalogues](catalogues.md): gettext, with the English as the key; the choice of language stays on the source's device.
- [source-program](source-program.md): the page's secret is in its path, and the folder does not name the newsroom.
- [first-screen](first-screen.md): nothing is dialled before a codename, green means that all has arrived, and what went from the source's program.
- [bundles](bundles.md): many files are one tar file and so one document; an opener that expands nothing; what a longer upload shows.
- [attacking-downloads](attacking-downloads.md): a file's readers, and the budget of a fast download, tried by someone who wrote neither.
- [attacking-the-last-changes](attacking-the-last-changes.md): a lying service, the outbox, previews, restores and a full folder, tried on the real programs.
- [files-to-sources](files-to-sources.md): an editor's file is a reply with a document's record; archived before it is filed; a download is only its stream.
- [editors-outbox](editors-outbox.md): an editor's file is kept in the folder, and sent again by itself after a kill.
- [interfaces-timed](interfaces-timed.md): what editors, sources and operators call, on small and large inputs; the worst gaps.
- [newest-first](newest-first.md): a long history follows a preview, which no rule of the log reads.
- [browser-storage](browser-storage.md): a file system under Go's `os`, an owner checked in every transaction, and a store that stayed full.
- [browser-speed](browser-speed.md): slowed four times, replies and uploads meet their targets, and so does the opening, with one stretch in place of two and a quicker Argon2id.

## For developers and packagers

- [library](library.md): no internal type shows, the collector is the program's, and a test's network starts in half a second once three timers are understood.
- [orphans](orphans.md): a stream counts as used from its first Read; a reset is told by the write's error; a listener's Close leaves its streams alone.
- [one-manual](one-manual.md): the test runs every procedure, on machines that cannot reach their own names; what went from the tools, and what the mends cost.
- [dialect](dialect.md): one step to a line, kept by a linter; named phases; and the one packed assignment whose order mattered.
- [releases](releases.md): the same source gives the same bytes, under names that a checksum can find after a download.

## Attacking and checking

- [open-holes](open-holes.md): a full archive could not be emptied; a device has its own tries; what was tried against the other holes.
- [attacks](attacks.md): renewals and the constant clock leaked, and were mended; a service that probes with old blocks still wins.
- [gateway-leaks](gateway-leaks.md): a queue for each link and one shifted clock close two leaks; hiding the order of gateways barely helps with the third.
- [pinging](pinging.md): a service found sources by filling their links; the source sets the cap, the uplink was the real leak, and a slow link still gives it away.
- [thieves-and-retirements](thieves-and-retirements.md): a restart of the authorities undid a revocation and a cell's retirement, so each now keeps its last opinion.
- [hostile](hostile.md): a real flood held every seat, and chat had no ceiling; both were mended. One authority and one relay can still split the view.
- [strangers](strangers.md): messages that arrive together share a record; a flood pays for its size; a quota for each conversation does little until it shrinks.
- [readers](readers.md): the same state machines with no disk; a ticket in every packet; quiet sources are answered on their newest blocks.
- [pressure](pressure.md): one machine with no clock; strangers share a rate, and the price follows the rate of openings, so both end with the attack.
- [check](check.md): a check from the outside found seven faults that every other test had passed; none lost an acknowledged byte.
- [wider-check](wider-check.md): long faults, changes of members and a judge of progress find what the first check missed, and a lost document in its mends; then several cells, and seven more faults.
- [aimed-check](aimed-check.md): stops, bad bits, restores and full seats join the check, which finds a stranded return, a stalled one and a misdelivered reply; slow returns are not cured.
- [second-look](second-look.md): a purge and a waking cell each acted on old knowledge; no acknowledged byte was lost in 2,687 returns under faults.
- [third-look](third-look.md): sealing, deleting, revoking and the page, tried together. Nothing confirmed was lost; a new session forgot the masthead, and the root trusted a file from a server.
- [no-twins](no-twins.md): a first hello goes only to the cell where its source stays, so three rules go; slow returns were mostly waiting for seats.
- [whole-backups](whole-backups.md): a backup reads its own spool to learn which parts it must have; a salvage mends one bad bit.
- [fourth-look](fourth-look.md): folding, packing, salvage and the backup, read together. A salvage could cost a sound conversation, and a failed backup the last good one.
- [fifth-look](fifth-look.md): the mends, read and run by someone who wrote none. `End` could wait for good, one bad bit in 3,000 killed a node, and three reproductions had stopped testing.
- [sixth-look](sixth-look.md): the work after 2100203, read by someone who wrote none. Formats had changed with no new version; and a verdict on each test that was made gentler.
- [seventh-look](seventh-look.md): testers on the real programs, and then on each fix. The records found few of their bugs; what the fixes cost.
- [eighth-look](eighth-look.md): new testers, the promises again, and three mends that were worse than their bugs.
- [ninth-look](ninth-look.md): the last testers, six mends that caused bugs, and what was not run.
- [tenth-look](tenth-look.md): the outside check of permanent names, each verdict that changed, and the second reading of changed fault tests.
- [eleventh-look](eleventh-look.md): an attack on the conversion, the planted bugs after permanent names, and the outside check of pipelined commits, shelves and readers.
- [twelfth-look](twelfth-look.md): attacks on sealing, its outside checks, and the outside check of the daybook.
- [second-reading](second-reading.md): the lab catches four cheating relays; six tests get back what they had lost; a slow clock emptied the shelf, and a busy machine took a node's threads.

## Measuring

- [lab](lab.md): a run is a plan and a start time, with no conductor; how the lab itself spoilt the first full runs; and editors who use the real desk.
- [runs](runs.md): the diary of full runs up to 5a88fdc, the bad ones included.
- [nation](nation.md): eight cells keep p99 at 2.2 s; the first try failed on its machines' tunnels; a later run, and one power cut of three, miss for want of processors.
- [long-day](long-day.md): an hour keeps p99 at 1.9 s, and memory levels off after twenty minutes; a wiped node peaks over the limit.
- [districts](districts.md): with many cells no process draws, plays or judges the whole run, and the report is still exact.
- [trusted-core](trusted-core.md): from nearly 19,000 lines to 8,000 behind narrow doors, or 14,200 with the gateways and authorities; what mutants survive.
- [carriers](carriers.md): the network's packages were cut where a signature or TLS catches the other side's mistakes; three more left the core by judgement alone.
- [programs](programs.md): a volunteer's relay should not carry etcd or the lab, and a test holds each program to a list of modules.
- [steady-tests](steady-tests.md): the suite on a starved machine found one bug, a race in a set-up, and several tests that measured the machine.
- [virtual-time](virtual-time.md): a thousand tests of cells run in two minutes, each in a bubble and a process of its own; how to find every lock that is held across a wait.
- [full-size-level-7](full-size-level-7.md): promise 6 holds again when a site is lost, but the desks seem to wait longer.
- [where-the-time-goes](where-the-time-goes.md): a reply's phases at full size; in a surge the desks' syncs queue behind those of the lab's sources.
- [storm-in-one-process](storm-in-one-process.md): `record`'s sealed storm and its judge run in virtual time, in every run of the tests; how goroutines are killed.
- [one-world](one-world.md): one simulated world for the tests and the attacks, with every random draw unchanged; one starter of processes; neither made the code shorter.
- [checker](checker.md): every process draws the same plan; a session's next owner tells its history again, so no missing line needs an excuse.
- [less-cpu](less-cpu.md): the surge is bounded by etcd's one thread on the slowest node; the network takes 0.91 of its old cores with IFMA and 1.03 without, which misses 0.85.
- [one-beat](one-beat.md): groups on one beat, and as few threads as the load allows, take 8% off the intake; Go's monitor was half of its wake-ups.
- [one-sync](one-sync.md): the database is synced in the background and rounds do not overlap, so a commit takes 1.6 syncs and not 7.
- [pushing-back](pushing-back.md): an overloaded cell waited for reply blocks; a budget that follows acknowledgements refuses the excess.
- [blackout](blackout.md): a restarted cell saves 0.9 s sooner, and sources return to their gateways evenly; the handshakes still make it miss.
- [hops-floor](hops-floor.md): ciphers in AVX2 take only a twentieth off a relay; what 128 gateways and 15,600 links showed; and why the change of keys is not spread.
- [cold-hops](cold-hops.md): full lanes and fewer wake-ups take 13% off a relay and 43% off an authority, which is half of what we wanted; the rest is by the packet.
- [huge-pages](huge-pages.md): they take 4% off a relay and about 10% off the intake; what else a cold hop spends, and what grows at a million.
- [rush](rush.md): after a death in the surge, messages queued behind blocks and compaction; now those wait, and the desk's p99 is 0.3 to 0.5 s, not 4.
- [registers](registers.md): a missing instruction in a library tripled a hop's cryptography on Intel; and what more threads give a relay.
- [many-sources](many-sources.md): an idle source in the lab went from 67 to 38 µs a second, which misses 25; and four ways in which a starved run kept itself starved.
- [crowd-costs](crowd-costs.md): where a reader's opening, rest and refills go; openings that no longer grow so in a jam; and what would save more, at a price.
- [cpu](cpu.md): a comb in vector lanes took a block from 42 µs to 18, and where the rest of the CPU goes.
- [editors-calls](editors-calls.md): frames of our own would save 2% of the intake, and went; one line of the audit log now covers ten minutes.
- [intake-costs](intake-costs.md): what an opening and a reply cost the intake; blocks left the heap, and its CPU was not halved.
- [desk-cost](desk-cost.md): a further reply costs the desks a tenth less, and not half; one desk alone takes 1 ms; direct writes do not pass the disk's queue.
- [daybook](daybook.md): states and chunks share one value for each group, and a session has four keys for seven; the start is a third shorter, and the CPU was not halved.
- [starved-desks](starved-desks.md): new work waits for work that has begun, and a node that is only behind keeps its shards; what still stops `big-cell`.
- [smaller](smaller.md): what went to make the code smaller, and what it cost.

## Mending by cause

- [one-signed-record](one-signed-record.md): audiences name accounts, change in one commit, and are shared by one rule.
- [who-may-read](who-may-read.md): one rule for the desk, the editors' program and the safe.
- [choice-of-team](choice-of-team.md): a source's choice is made once, for all its devices.
- [acts-name-what-was-seen](acts-name-what-was-seen.md): what deleting, widening and marking must name.
- [taken-away](taken-away.md): one record of what a restore must not undo.
- [gaps](gaps.md): how a list, a search or an export says what it lacks.
- [what-a-finished-stream-delivered](what-a-finished-stream-delivered.md): why an outcome no longer changes.
- [four-outcomes](four-outcomes.md): saved, handed over, failed or unknown; receipts in a tunnel; a page acknowledges only what it has shown.
- [a-last-reply](a-last-reply.md): how a source that was away learns of a good end.
- [cell-waits](cell-waits.md): a model of the waits that stop a cell, and the rules that end them.
- [level-six](level-six.md): a level that converts nothing, and keeps earlier desks out.
- [dialling-by-role](dialling-by-role.md): how a replaced desk learns of it without a gateway, and whom each role may dial.
- [refusing-old-disks](refusing-old-disks.md): how the relays' watermarks stop a cell that has gone back, and never a sound one.
- [smaller-servers](smaller-servers.md): what each server linked and never ran, and how little there was to delete.
- [cutting-the-cell](cutting-the-cell.md): silent cuts, power cuts and old disks against notes and the lease, on the real programs.
- [disks-in-doubt](disks-in-doubt.md): every copy must add up to its own sum.
- [fault-model](fault-model.md): the rule by which a known issue becomes a limit, each candidate's argument, and the attempt to refute it.
- [refused-work](refused-work.md): the fixes and failing seeds of work that did not land.
- [outside-tests](outside-tests.md): each pass of the testers, its finds, and what is next.
- [last-outside-check](last-outside-check.md): the record on the last code, the promises that are weaker, and a second reading of the changed tests.
- [outside-check-level-7](outside-check-level-7.md): the first outside check of the log and the notes, with each seed, and the promises that are weaker.
- [faults-of-the-tests](faults-of-the-tests.md): unsteady tests, and excuses in the judges.
- [second-reading-level-7](second-reading-level-7.md): whether the tests that changed with level 7 are as strict, and the rules for recovery.
- [second-reading-archive-log](second-reading-archive-log.md): whether the tests that changed with the log are as strict, and which promises are weaker.
- [ordinary-clients](ordinary-clients.md): SOCKS5, ports, 256 streams, and why `serve` refuses a loopback address.
- [a-newcomers-walk](a-newcomers-walk.md): both jobs of the pages from screenshots, and a tip line set up and restored from the manual alone.
- [a-stranger](a-stranger.md): the developers' manual, followed by someone who had not written it.
- [planning](planning.md): the runs behind `wick network plan`, and where it is rough.
- [phones](phones.md): the mobile package, and a changed network.
- [the-losses](the-losses.md): what was mended after 84cdfc99, what four waves of outside tests found, and the tests that are less strict.
- [a-running-desks-word](a-running-desks-word.md): two desks that restart together look like two that went back, so they wait.
- [one-rule-for-the-lease](one-rule-for-the-lease.md): a lapsed lease begins again only on an archive's word, and a restore proves that the cell has stopped.
- [the-list-without-notes](the-list-without-notes.md): commits on any majority, and a bare one lists itself: the model, the rules, and the two waits that it costs.
- [a-leader-that-gives-way](a-leader-that-gives-way.md): no desk's return needs a commit that waits for that desk.
- [the-logs-lag](the-logs-lag.md): health needs evidence that runs out, and no listing holds up a segment.
- [the-cache-and-the-disk](the-cache-and-the-disk.md): what real power cuts and failed syncs showed.
- [archive-identity](archive-identity.md): each archive is known by its own mark before it is written to or swept.
- [going-back](going-back.md): a restore to a backup keeps what the log knows was taken away.
- [codename-first](codename-first.md): writing before the codename could not be made safe.
- [one-timeline](one-timeline.md): one judgement for the pages, the terminal and phones.

## The cell at its limits

- [the-peak](the-peak.md): where the time goes at the peak, before and after; what outside tests found; and what now stands in the way.
- [bounded-work](bounded-work.md): queues that are sized by their delay, and what is left of the reply budget.
- [sending-nothing-twice](sending-nothing-twice.md): proposals, appends and segments that are only queued, and uploads on narrow links.
- [one-verdict](one-verdict.md): a desk is judged by how long its commits take beside the others'.
- [sharing-requests](sharing-requests.md): replies that wait share a request and a page.
- [cheap-backlog](cheap-backlog.md): what steps, passes and takeovers cost.
- [an-heirs-pages](an-heirs-pages.md): why an heir need read only its predecessor's pages.
- [lost-sites-tail](lost-sites-tail.md): why the slowest replies wait after a lost site.
- [every-archive-answers](every-archive-answers.md): the lease's rule after a break or a cold start.

## Behind the manual

- [attack-figures](attack-figures.md): every attack's runs and controls.
- [policies](policies.md): the thresholds of the directory and the links, and the rarer cases of sealing and the tip line.
- [shorter-manual](shorter-manual.md): how the manual lost two fifths of its words, and what the first pass dropped by mistake.
- [session-policy](session-policy.md): the thresholds of supply, repair, pacing, admission and a sick desk.
- [resumption-bounds](resumption-bounds.md): the stages behind promise 5's bounds, and the simulation's figures.
- [how-the-lab-runs](how-the-lab-runs.md): districts, editors, faults, and each figure of the report.
- [performance-before-level-7](performance-before-level-7.md): the scenarios' runs up to 34c37f7a.
- [changes-before-the-first-release](changes-before-the-first-release.md): a line for each fix.

The journal keeps the names of its day: *vigil* is now keepalive, *look in* refill, *errand* control packets, *stake* importance, *rider* piggyback, *inquest* detector,
*tight* spool full, an authority's *verdict* its assessment, and *make rush* `make stampede`. The store's *rush*, *pages* and *pledges* are gone.

## Bugs

Each has an entry in [bugs/](bugs/README.md), under its number.
