# The fault model, and which known issues are limits

**Problem.** The known issues mixed defects with facts such as "lost keys open nothing". So the list could never be empty, 134 of 147 promises counted as broken, and a reader could not tell which rows would ever go.

**Decision.** [One page](../docs/fault-model.md) says what is ridden out, what needs an operator, and seven things that no system could do. A row leaves the list as a limit only by an argument from one of the seven,
which someone else has tried to refute. "Rare", "documented" and "there is an option" are no arguments, and a default that loses data stays a bug.

**What lost.** Calling a row a limit once the manual states it. That was done before, for 655, 860, 905, 996 and 317, and each is still something that a better design would end.

Limits of anonymity moved to [the threat model](../docs/threat-model.md), which already had most of them: K115 to K129 and K131 to K135. The four that have a failing test stay listed: 504, 505, 506 and 530.

## Candidates

These are the arguments as they were put. [The challenge](#the-challenge) has what became of each. "Must say" is what the user has to be told, at the moment that it matters, before the row may go. "Weakest point" is where to attack.

| row | limit | the argument | weakest point | must say |
| --- | --- | --- | --- | --- |
| K17, every key lost | 1 | Whatever could still open a document, or sign for the address, would be one more key. | Set-up asks for a spare and never checks that one exists, so the default may keep one copy. | which key is needed, and that nothing else opens it |
| 221, green for 20 to 30 s after a cut | 3 | A silent cut is noticed only by waiting. | The limit gives some wait, and not this one: a dead link is known after 10 s, and 20 more are grace. | when the last layer was last heard |
| 279, a change with no answer lands late | 3 | A lost request and a lost answer look alike, and another node cannot know of a write that is still on its way. Two-step swaps were built, and only moved the window. | A write can settle it, so a form with no `version` should be refused. | "outcome unknown", with *Settle* |
| 694, a reply crosses a voiding | 3 | A reply can always be on its way as the source leaves. Asking again only moves the race. The desk keeps the reply, and truly says "Not seen". | None known. | that the source left first |
| 403, dead relays with no majority | 5 | To a source, a network with one live relay in each layer is the same as a service that answers only through its own three. Favouring answered paths half of the time sent 50.7% of packets by the service's relay, against 1.8% ([the entry](bugs/bug-403-dead-relays-in-the-view.md)). | It covers only the case in which most are dead. With half dead, more copies are safe. And three authorities are a default that five would better. | that the network has no majority |
| K82, a block is sent twice | 2 | A packet that no honest relay saw leaves no witness. Promise 2 is that a block *opens* once, and it does. | A lone desk's log in the archive would be a witness. It now also takes a relay that hides its marks, or all that saw them restarting. | nothing |
| K85, ten copies lost by chance | 6 | More copies make it rarer, and never impossible. | The probability is a choice of cost, so the promise must state it. | nothing |
| K90, a first round of blocks lost by chance | 6 | The same. | Its other half, an outage that no view shows, is a bug. | nothing |
| K50, a source has not heard of a removal | 4 | A device cannot heed what it has not heard, and a message that has left cannot be sealed again. | A device that has just started could seal nothing until it has caught up. | to the editor who removes: from when it holds |
| K55, K59, copies on a computer that is off | 4 | Nothing is erased from a machine that is out of reach. | Such a copy could be under a key that the desk erases, at the price of reading nothing offline. | that other devices keep their copies |
| K56, a cancellation never arrives | 4 | The newsroom cannot act on a word that it never gets. | It could let an unfinished upload expire. | that the newsroom may keep a part |
| K98, K113, a return waits for a silent cell | 3 | Only that cell can know the codename, and "unknown" would be a wrong answer. | The other cells could hold a copy of its lookup keys. | which cell is waited for |
| 311, cells that are cut apart | 4 | The far side either serves on old news or shuts every editor out. | Wick chose to serve, and that widens access: a lease would bound it. | it does: a 202 names the cells that have not heard |
| K81, K110, one authority down and the others differ | 5 | The source sees the same whichever of the two lies, and to believe one lets it choose a path's keys. | Three authorities are only a default. | that an authority is down |
| K78, two gateways hide a revocation | 3, 2 | They show just what an outage of the authorities would. | A day is a choice, and so is asking only two. | nothing that a source could act on |
| K84, a frozen machine's first second | 2 | No clock of its own saw the pause. | It could ask a majority at each request. | nothing |
| K97, K62, K63, and the places in 321 | 7 | Places and wires are finite, and one stranger looks like a crowd. | 321's memory and bucket are bugs, and so is taking a small service's places at no cost. | that the line is busy, and when to try again |
| K93, a hung desk keeps its sessions for 20 s | 3 | Slow cannot be told from hung. | As for 221: the limit does not give the figure. | nothing |
| K32, a flipped bit is found within minutes | 3 | A bad bit is found only by reading it. | This does not follow from the limit if the bit can be served meanwhile. Each read could check it. | nothing |

## Rows that are said to be no bug at all

These need no limit, but the same challenge.

| row | the claim | weakest point |
| --- | --- | --- |
| K27, `plan` finds "plane" | A search that finds more hides nothing, and quotes are exact. | An act on *All that match* takes the extra match too, and the page does not say which word matched. |
| K33, two slips pass a link's checksum | It is stale. The guessing that gave 1 in 2,000 went in 2d9b9ce. Of 20,000 links with two slips none gave another address, where ten were expected. | A checksum of 24 bits still has odds, so the source should be told to check the link. |
| 1703, a desk dials a gateway | It was a bug, and is [mended](dialling-by-role.md). | |
| K48, K51, K70, K76, K80, K83, K140 | These say what sealing does not hide, and belong in [secrets.md](../docs/secrets.md) or [sealing.md](../docs/sealing.md). Only K70 follows from a limit: whoever carries a message can drop it. | Forward secrecy, sealed labels and unlinkable signatures all exist. They are missing features. |
| K149, K150, K151 | They are the project's state: no signing key, no audit, no checked translation, no release. | A source's safety rests on K150. |

## The challenge

Someone who wrote neither the page nor the code tried to refute each argument, by reading the code and the screens' words. What is said of other systems is from general knowledge, and was not run.
An argument had to cover the whole row. **Three rows left the list: 279, K56 and K33.** The others stay.

| row | the attempt | verdict |
| --- | --- | --- |
| 279 | FoundationDB does better for one kind of unknown commit, by writing until the first cannot land. That is *Settle*, and it needs the majority whose silence caused the doubt. After a timeout it too leaves the outcome open. | **Stands,** by limit 3. The desk says "The outcome is unknown", and how to settle it. `Swap` says to read on the same node, and `ErrUnknown` now does too. |
| K56 | Let an unfinished upload expire, as S3 can. But a cancellation that never comes looks just like a source who is offline, so that would destroy acknowledged bytes on a guess. | **Stands,** by limits 3 and 4. The document shows "the newsroom has not heard yet", and a source who leaves is told what it may keep. |
| K33 | `link.Read` returns only an address whose own checksum is right, and tries other readings only for digits that no address has. Of 20,000 links with two wrong characters, none gave an address. | **Stands:** the row was stale. For an unknown address the source is told to take the link again. |
| 221 | Some wait follows from limit 3. But Wick itself notices a dead desk in 4 s, and a dead link in 10. | Stays. `wick network status` does not yet say when the desks last heard the network. |
| 694 | The race can be ended, as TCP's half-close ends it. The newsroom orders replies and the voiding, and the device takes replies until the voiding is saved. So it has the reply, and could show it before erasing. | **Refuted.** [Not showing it](bugs/bug-694-a-reply-after-the-last-yes.md) is a choice for the source's safety, and perhaps the right one, but no limit. Editors are told truly. |
| K17 | Nothing opens data with no key. But set-up makes one copy of each key, only advises a spare, and accepts a masthead with one recipient. | **Refuted** by limit 1's own second sentence. Nor does `open` say which key a document needs. |
| 403 | No safe way was found for a network with most relays dead. But the row also covers half dead, where a source's own loops cannot be falsified by the service. And five authorities, which are planned, would outlast two. | Limit 5 stands, and **the row is refuted.** A source is not told that the authorities have no majority. |
| K82 | Drop every block at each whole restart, as Wick did before watermarks. No block is then ever sent twice. | **Refuted.** Keeping blocks is a choice for speed. |
| K85, K90 | Chance loses the copies, but a timer sets the long wait that follows. Work on recovery is meant to end both. | **Refuted.** Limit 6 excuses a second try, and not twenty round trips. |
| K50 | A message that has left cannot be sealed again. But a device that was off for a week could ask before it seals, as it now can with a `Poll`. MLS has a group's server refuse a message of an old epoch. | **Refuted** for all but the message in flight. |
| K55 | Keep half of the folder's key at the desks. An editor must sign in there anyway, so little would be lost. | **Refuted.** |
| K59 | The copy stays even on a device that is in reach, and has been told of the voiding. | **Refuted:** limit 4 does not cover it. The source is told, before voiding. |
| K98, K113 | A copy of the lookup keys in the other cells would answer. A cell that never started has no codenames to wait for. | **Refuted.** |
| 311 | Limit 4 offers a choice, and a lease takes the side that widens no access. One-time codes could each belong to one cell. | **Refuted.** |
| K81, K110 | With five authorities, one down and one lying leave a majority. Tor has more still. | **Refuted:** three is a default. |
| K78 | The source could ask its third gateway, and a view could expire sooner than a day. | **Refuted.** Limit 3 gives some delay, and not this one. |
| K84 | etcd asks a majority at each read by default, and the spool can too. | **Refuted.** |
| K93 | The same hang costs 2 s in an idle cell, and a second is planned. | **Refuted.** |
| K32 | ZFS checks each block as it is read, and sums at every read are planned. Until then 103 shows that a bad record can spread. | **Refuted.** |
| K62 | The work and the false tips follow from limit 7, as for Tor's onion services, and a newcomer is told that the line is busy. | Stays. A source whose upload is held up is not told why. |
| K97 | Limit 7 lets a newcomer wait for a place, but these places are free. | **Refuted:** the reserve and the 40 s are choices. |
| K63, 321 | Tor's clients move on from dead guards, and Nym bounds a stranger's packets by credentials. Each has a price in anonymity, which is an argument for the threat model, and not for this page. | **Refuted.** |
| K27 | The promise is that a search is exact, or says not. | Stays, until the page says which word matched. |
| K48, K51, K70, K76, K80, K83, K140 | Signal has forward secrecy. In K70 only dropping and delaying follow from a limit, since editors could sign receipts. | **Refuted.** They are missing features. |
| K149, K150, K151 | Each can be ended by work. | They stay. |

**The page itself** was wrong in four places, now mended. It said that one authority down costs nothing (K110), and that a cell which is down delays only its own (K98). It said that two old disks always catch up, where the cell
may now [be refused](refusing-old-disks.md#the-outside-test). And limit 5 said that a source sees only what the service answers, which is untrue of its loops.

## Put again

[Old data](old-data.md) has the arguments about what earlier releases stored. K152 was struck: it named no screen, and the note that it came from is lost.

| row | limit | the argument | weakest point |
| --- | --- | --- | --- |
| K17 | 1 | The guide now makes two keys for documents, on two sticks, and `open` says which keys could work. A lost root loses no data. | The root's spare is still only advice, and a masthead may have one recipient. |
| K34 | 3 | A starved cell cannot be told from a dead one. The search says that it is incomplete, which is true, and none missed a tip. | The 2 s limit of another question can mark a cell silent for a search that had time. |
| K40 | 2 | A cell that starts with no agreed time has no witness of how long it was down. It deletes nothing early, and the conversation says that its dates may be wrong. | Lines of the audit log are not marked. The dates could be put right once the time is agreed. |
| 159 | 3 | A connection that is made during the interrupt crosses it. Its client gets a reset, and is never told of success. Exit 0 speaks of those that were made before. | Linux closes the gap, so another system might. |
| 221 | 3 | Green says how old it is, and so claims nothing about the present. | `wick network status` still has no such figure. |
| 278 | 3 | A request with no answer is sent again, so `Method.Ask` promises at least once. A line that is on its way crosses a deletion, and loses the name at the next sweep, as the lines that were there do. | A request ID, saved with the write, would give exactly once. |
| 2034 | 3 | A document and a message travel apart, and can cross. The sender shows the order in which they were written, and the others that in which they arrived. Both are true. | The newsroom could state each position, unless the history is withheld. |
| K27, 694 | none | Neither is a wrong answer. The page of results says that near words count, and no act on them destroys a tip. The desk says "Not seen", which is true, and the source asked for all to be erased. | Each is a choice, so it belongs in the manual and not on that page. |

## The second challenge

Someone who wrote neither the arguments nor the code looked for a design that would end each row. That was by reading, and none was built. **One row left the list: K68.**

| row | verdict | the design that would end it |
| --- | --- | --- |
| K68 | **Stands,** by limits 1 and 3. | None was found. The act was never confirmed, and all three of its copies are gone. A copy on the editor's computer can be off or lost too. To refuse the act leaves access wider during the outage, and an archive can still fail halfway. On three real desks the editor was told "a restore would undo it", `restore` asked whether the cell had run on, and after `--stale` the shut-out editor got 401. |
| 1401 | Refuted | The program of an editor whom the source last heard of signs the audience again, unasked. Meanwhile a source seals only to those whom both its audience and the desk name, as for a doubted hand-over. |
| 1335 | Refuted | To narrow needs no key. The desk gives such a conversation's documents only to members of the team that the source chose, unless the safe signed the change. |
| 1642 | Refuted | Doubt need not widen. Keep it to its named readers, and have the first who lifts that choose between the source's signed team and all editors. Today the converter tells only the operator. |
| 2031 | Refuted, for a source that connects again | Its device knows whom the entry was for, and could sign that unasked. For one that never does, no design was found, but `--hand-over` could name one conversation, and not take all in the request. |
| 1681, 1951 | Refuted | The key is there, so limit 1 does not apply. Let the notes' own editors open them apart from the conversation, or seal them to the safe. |
| K36 | Refuted | Give a fresh ID at the conversion, and redirect the old one until a voiding. Pins and programs then move beforehand, and only an unused link dies. Its 404 should say why. |
| 1270 | Refuted | Restore a backup's conversations from before level 5 as set aside, with a note that they may have been deleted. The rest is K54. |
| K37 | Refuted | Mark the reply as one that may have been shown before. The device has the same text, and could fold the two. |
| K42 | Refuted | Leave the account out of each restriction that the audit log does not date after its invitation, until another reader or the safe confirms it. |
| 1523 | Refuted | Seal to neither key, and have the editor enrol again. |
| K146 | Refuted | Store the plain form's hash at the first sign-in, and try the full-width form too. That leaves an editor who can no longer type a mixed form, and the sign-in page tells them nothing. |
| K17 | Refuted | A guide is no default. Refuse a masthead with one recipient unless its file says so, and have the root's spare read back before the first certificate. |
| K40 | Refuted | Keep the boot's ID and the time since boot with each guessed date, and put it right once the time is agreed. |
| K34 | Refuted | A cell that is working says so as it goes, and silence belongs to the question and not to the cell. It is a stall, and no wrong answer. |
| 159 | Refuted | A client that connects, sends and closes sees no reset, so exit 0 does tell of success. Stop handshakes before draining the queue, as on Linux. Where a system cannot, exit with "unknown". |
| 221 | Refuted | A dead link is known after 10 s, and the rest is grace. End the grace, and give `wick network status` the age. |
| 278 | Refuted | Save a request's ID with its write, under the caller's lease. File an audit line in the commit that checks for the deletion. |
| 2034 | Refuted | Put the position in each receipt. With no history there is no second device to differ from. |
| K27 | No limit | Match exactly, and offer the near words by a link. The page does tell, and no tip is destroyed, but *All that match* can still mark the near ones as spam. |
| 694 | No limit | Half-close, as before: the device shows, or offers to show, what came before the voiding was saved. |
| K6, 119 | Refuted | A default that loses data. A service needs an archive, or says in its file that it has none, as a newsroom does of its second. |
| K14 | Refuted | A cold start waits for one archive, or for each node that the signed view lists for the cell. |
| 1231 | Refuted | Limit 4 has one side wait. Desks confirm only under a lease, which either an archive or the signed view renews, and `restore --force` outwaits it before its last reading of the log. |
| K54 | Refuted, but for a backup that is all that is left | `--go-back` has the log, so it can repeat every later deletion and restriction but those that the operator names. A conversation's key could be half in the archives, which would close old disks and laptops. |
| 318 | Refuted | After a stale restore a codename alone begins a new conversation, and only a device with the old session's key goes on. Or the authorities keep the hashes of void codenames. |

[Seven mends were attacked](bugs/bug-2205-what-seven-mends-left.md) at the same time.

## Not candidates

- Whatever a log in the archive, or a second archive, would end: K5, K6, K7, K9 to K14, K16, K38, K54, K68, K69, K107, K108, K163, 103, 119, 120, 216, 318, 409, 655, 1231, 1456, 1459, 1504, 1651, 1821 and 1841. Limits 1 and 2 do not excuse them, since the design chose to have no other copy or witness.
- Two sound desks that wait: 426, K106, 1672, 1701 and 1844. Limit 4 is about one desk of three.
- 930 and 984. A finite stock does run out in a long enough outage, but the authorities' probes could tell both ends when it is over.
