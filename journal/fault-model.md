# The fault model, and which known issues are limits

**Problem.** The known issues mixed defects with facts such as "lost keys open nothing". So the list could never be empty, 134 of 147 promises counted as broken, and a reader could not tell which rows would ever go.

**Decision.** [One page](../docs/fault-model.md) says what is ridden out, what needs an operator, and seven things that no system could do. A row leaves the list as a limit only by an argument from one of the seven,
which someone else has tried to refute. "Rare", "documented" and "there is an option" are no arguments, and a default that loses data stays a bug.

**What lost.** Calling a row a limit once the manual states it. That was done before, for 655, 860, 905, 996 and 317, and each is still something that a better design would end.

Limits of anonymity moved to [the threat model](../docs/threat-model.md), which already had most of them: K115 to K129 and K131 to K135. The four that have a failing test stay listed: 504, 505, 506 and 530.

## Candidates

**None of these has been challenged yet, and all are still in the list.** "Must say" is what the user has to be told, at the moment that it matters, before the row may go. "Weakest point" is where to attack.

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

## Not candidates

- Whatever a log in the archive, or a second archive, would end: K5, K6, K7, K9 to K14, K16, K38, K54, K68, K69, K107, K108, K163, 103, 119, 120, 216, 318, 409, 655, 1231, 1456, 1459, 1504, 1651, 1821 and 1841. Limits 1 and 2 do not excuse them, since the design chose to have no other copy or witness.
- Two sound desks that wait: 426, K106, 1672, 1701 and 1844. Limit 4 is about one desk of three.
- 930 and 984. A finite stock does run out in a long enough outage, but the authorities' probes could tell both ends when it is over.
