# Making it smaller

## The source's program

It was to lose 1,100 lines, and gained 464: [links that outlive a session](first-screen.md#a-redial-at-the-newsrooms-word), and [a quicker stretch](browser-speed.md#a-quicker-stretch-to-the-same-bytes).
Only Unicode's plural tables went, which were 94 kB of the download. Its share of the trusted core fell from about 1,030 lines to 256, though the links add 165 to the port's.

We read it all for more. What is large is something that a source has been promised:

| | lines | what it would cost |
| --- | --- | --- |
| the terminal | 780 | the only way in without a browser |
| the search for hidden details | 1,420 | its rarer formats (IPTC, a PDF's packed objects, ImageMagick's profiles) are about 250, and each finds real names |
| the local page's server | 280 | the only page that works without JavaScript |
| what a reconnection keeps | 230 | tips lost in silence after a restore |
| pointing at the slip in a retyped address | 45 | 56 characters to compare, and not four |

The upload's feeder was rewritten with a channel. That saved nine lines, and was not kept.

## The desk, and `wick network`

They were to lose 1,700 of their 6,900 lines. About 310 went, and [mends](cell-alone.md#what-was-still-untrue), warnings and the two files of limits put 80 back.

| what went | lines | what it cost |
| --- | --- | --- |
| the reminders' own way of copying between cells; they ride with the accounts | 70 | a node that cannot save its outcome within 20 s no longer keeps trying, so a second copy goes out |
| each handler's reading of the path and the body, and its ending | 100 | nothing |
| five pools of workers, and five loops over entries, for one of each | 40 | bulk actions and expiry run 128 at once, and not 32 |
| a separate record of failed sign-ins, with its own ranking | 30 | nothing; a new invitation now ends a lock-out |
| the API's `wait` | 20 | a program must poll |
| the purge's own gathering, and its classes | 50 | a cell's failure is reported as its silence |

Each large part that is left is something that a newsroom has been promised:

| | lines | what it would cost |
| --- | --- | --- |
| sketches | 280 | a search of a day reads the whole archive |
| folding and redacting the audit log | 410 | it fills the spool, or names what was deleted |
| `survey` and `purge` | 330 | nobody can clear a flood |
| mail and the webhook | 440 | nobody notices a tip. A library for mail would save about 60, and could not test recipients without sending |
| a retired cell's handing over | 110 | its audit log |
| replacing an authority, and `status` | 540 | a stolen key strands every source; nobody knows why a node is out |

## The network and its hops

They were to lose 1,500 lines, and gained about 200. Setting the trusted core apart ([carriers](carriers.md)) cost some 350 in package comments, imports and doors, and huge pages 75. What went:

| | lines, roughly | what it cost |
| --- | --- | --- |
| a relay's own way of fitting its threads | 48 | It uses the intake's, and doubles them where it took all. |
| three ways to read updates, two to keep diallers, and a gateway's timetables | 120 | A deadline is met to within a second. |
| a watcher of the clock, and the handing back of keys to be erased | 30 | |
| the diagnosis of a source's trouble, in two packages | 25 | `wick ping` gives only the link's own error. |

A node that is refused by most authorities turns to the gateways at once. We took that out (30 lines), and put it back: `no-quorum` then resumed in 12.2 s of its 15, in one run at a scale of 0.1
on a busy machine, where quiet full runs have taken 6 to 8. With it back (85a303a), the same seed took 7.0 s, on a quieter machine.

We read all 13,800 lines for more. Each large thing is what a scenario or a promise rests on: the gateways' standing in (800 lines, `no-quorum`), replacing an authority (350), WebSocket (520; the libraries
that we know either block, which a poller cannot, or add three modules), stubs (200, `blackout`), and the shares of handshakes and of the poller's time (450, the floods).

## The spool, and `wick cluster`

It was to lose 1,400 lines, and lost 66: about 260 went, and the mends, [a quicker start](restart.md) and the file of limits added 190.

| went | lines | what it cost |
| --- | --- | --- |
| the warning about certificates in `wick cluster status`, and the call behind it | 70 | nothing: `wick network status`, the log and an alert give it. Only the log now says that a node holds the root |
| a temporary file for each cell's backup, and our own write, sync and rename | 40 | an incomplete backup may hold part of a cell that it does not list |
| second ways to read, to watch, to stand for election, to give an order and to show a node's state | 110 | nothing |
| finding the database's mapping in `/proc`, joining free pages into stretches, and a second walk of the log | 40 | a call for each page that is overwritten |

The rest was read for more. Each part is there for a fault that was shown on the real programs, or a command that was asked for:

| | lines | without it |
| --- | --- | --- |
| the guard, with changes of members | 1,660 | an old disk loses acknowledged tips |
| our own readers of pages and log, the proof and salvage | 1,560 | one bad bit does, or cannot be got past |
| overwriting | 710 | what is deleted stays on the disk |
| backups, of one cell or many | 600 | |
| signs of life | 330 | a takeover takes four seconds, and not half of one |
| levels | 250 | no upgrade can be taken back |

Each reach into etcd in `inside.go` was weighed too, and all stay. The transports and the raft node carry the guard. Documents still cross the log, so its size in memory needs a bound, and the number of keys rations strangers.
A quiet node could end its log's file by padding it, at some gigabytes a day. `Defrag` would replace the sweep and its free list, and stop a node for seconds every few minutes.

## The protocol

It was to lose 1,100 lines, and gained 161: 127 for [the cloak's door](trusted-core.md#a-door), 57 for the mends of `End` and the stalls, and some 90 for the file of limits. What went cost nothing:

| went | lines |
| --- | --- |
| a table of six phases and seven triggers, for three phases and a flag | 60 |
| three ways for what a source learns to reach its folder, three to wait for a save, and two to draw an offer | about 50 |
| the source's events, which its cloak now reports directly | in the 127 |

We read it all for more. Every large part meets a figure that was asked for:

| | lines | without it |
| --- | --- | --- |
| the source's own link, and its echoes | 180 | Tried, in the simulation, on six seeds. Behind 2 Mbit/s an upload falls from 94 to 76 KiB/s, and the slowest message goes from 2.4 to 10.8 s; with a slower start, 81 KiB/s and 3.4 s. Behind 0.5, a default source's median message takes 5.2 s, and not 2.4. |
| the rest of congestion | 380 | [crowds of uploads](congestion.md) fill the relays |
| a download's supply | 90 | 43 KiB/s, and not 122 |
| a block's worth, and absent gateways | 270 | [rounds on dead blocks](long-tail.md), or a storm for each lost gateway |
| the trickle and its lease | 140 | [about twice the blocks](redundancy.md) in a burst, and a commit for each pair |
| new keys | 380 | a stolen session stays stolen |

## The intake's pressure, keys and cells

They were to lose 300 lines, and lost about 170. [Cutting replies in pieces](pinging.md#smaller-pieces-both-ways) and two mends then added 50.

| what went | lines | what it cost |
| --- | --- | --- |
| the port's own settings, its wrappers and its two outboxes | 40 | nothing |
| two passes over the list of cells, and deleting its file | 40 | nothing |
| reading the memory limit ourselves | 30 | two small modules |
| a loop that logged the certificate's end | 20 | the warning comes every ten minutes, like the others, and not daily |
| grants' own arithmetic for the ration, and two windows for the quickest commit | 30 | a rationed upload is charged for its grant as well as its bytes |
| a test for the root in each way of signing, and errors that could not happen | 15 | nothing |

What stands in the way of more is that each remaining rule of the machine answers an attack that was run, or a promise. We looked hardest at three. The second stage of overload is what refuses newcomers, which promise 4 allows and a slow cell needs.
Abandoned openings could make way as idle sessions do, for ten lines, but an honest slow one would then be failed. And the seats that are kept for returns are what lets a full line settle.

## The whole: why it is not 58,000

At 528d4ec the programs link 65,536 lines, which is 7,536 too many. **That cannot be had without withdrawing promises.** The figure was set when there were 59,789, and
the round's own work then added 5,747:

| | 6dc7c98 | 528d4ec | mostly for |
| --- | --- | --- | --- |
| the newsroom, and the desk's program | 5,049 | 6,858 | folding, the catalogue, the backup |
| the replica | 5,377 | 6,502 | disks that lie |
| the protocol, and the root package | 10,602 | 11,314 | the cloak, links that outlive a session |
| the shelf and vaults | | 673 | a line that stays open all day |
| the intake, with its pressure | 4,882 | 5,428 | strangers, and vaults |
| the network, its hops and the port | 11,780 | 12,238 | setting the trusted core apart |
| all else | 22,099 | 22,523 | |

We guessed that a reading across the areas would find what each had missed: dead code, twins, and rooms left from an earlier design. It found 78 lines. That reading took in
the commands, the intake, the desk, the source's program, the root package, and most of the store and the newsroom; of the protocol and the network, only the files' headings.
The tools covered everything. `deadcode` names ten functions, of which six are public API and four are a few lines each, for tests or the lab. Of all fields and methods, one option
was set by nobody. No run of seven lines that is repeated in shipped code was worth sharing.

| went | what it cost |
| --- | --- |
| `Config.OnCard`, left from the first screen's connection; a field that was never read; two constants | nothing: `Session.Card` has the card |
| the desk's own `main`, and the registering of `wick`'s commands | nothing |
| three hand-made pauses, and the folder's own reading of varints | nothing |

What else could go is below, each list with the largest first. A figure counts the whole files and functions that serve nothing else, and no line twice. It leaves out their callers, so it is low.

**No written promise or scenario needs these: 2,646 lines.** Each was asked for, and a user would miss it.

| | lines | what users would lose | issue | risk | verdict |
| --- | --- | --- | --- | --- | --- |
| the terminal | 794 | the only way in without a browser, and from a script | 8 | low | keep |
| mail and the webhook | 524 | word of a tip while no tab is open | 18 | tips lie unread | keep |
| `wick network status` | 343 | why a node is out | 18 | low | keep |
| all languages but English | 140 | Spanish, French and Arabic | 19 | a warning is not understood | keep |
| `wick ping` | 130 | a test of the network with no service; the check waits on it | 2 | low | could go |
| `lanternpost-desk check` | 122 | a trial of the bucket and the mail, before `install.sh` stops a desk | 18 | a bad file stops a desk | keep |
| an authority's reloading | 117 | a change of roster with no restart | 18 | low | could go |
| the operator's signed HTTP calls | 115 | nothing, if `survey` and `purge` called nodes as `wick cluster` does, but a lone desk would need a cluster address; some lines come back | 14 | low | could go |
| the landing page | 71 | a page for the newsroom's site | 19 | low | could go |
| a self-signed certificate | 71 | an installation that needs no `openssl` | 8 | low | keep |
| `wick network join` | 70 | organisations that keep their own keys | 18 | one party holds all keys | keep |
| who else is answering | 65 | two editors answer at once | 18 | low | could go |
| pointing at a slip in an address | 36 | 56 characters to compare | 19 | low | could go |
| an upload's speed and time left | 29 | only a percentage is shown | 8 | low | could go |
| mending one bit in a salvage | 19 | a dozen conversations, on a lone node with no backup | 24 | loses tips | keep |

**Each of these holds one of [the promises](../docs/promises.md), or was asked for again in this round: 7,639 lines.** A cut would be easy to make, and would withdraw that. We would keep them all.

| | lines | what users would lose | issue |
| --- | --- | --- | --- |
| the search for hidden details | 1,417 | the warning that a file names its author | 8, 13 |
| the page for browsers, with WebSocket | 1,315 | every source with only a phone, or behind an HTTP proxy | 19, 25, 28 |
| `serve`, `wick-connect`, `Accept`, and streams as `net.Conn` | 1,000 | every use of Wick but by a handler | 3, 8, 24 |
| `wick network init` | 884 | 19 commands become 156 again | 18, 24 |
| replacing an authority | 402 | a stolen key strands every source | 18 |
| overwriting | 379 | what is deleted stays on a seized disk | 18, 25 |
| forgetting times, and redacting the audit log | 367 | old times can be matched with who was online | 18 |
| the program's local page | 327 | the only page without JavaScript | 8, 19 |
| `survey` and `purge` | 327 | nobody can clear a flood | 14 |
| restricting, and exports | 261 | every editor reads every tip | 18, 26 |
| withholding history, and voiding a codename | 258 | a seized codename gives everything | 18 |
| levels of the spool | 254 | an upgrade cannot be taken back | 20, 26 |
| retiring a cell | 174 | a cell can never be switched off | 17 |
| restoring from afar | 158 | one command for all cells | 17, 24 |
| `Watch` and `Call`, beside `WatchLarge` and `SessionMethod` | 73 | the simple forms; the archive's chores and the check would have to move | none |
| the detour round a broken link | 43 | a third of the replies, while it is broken | 24 |

**The mission rests on these: 10,022 lines.** They are the rooms that another design might do without. Each would risk tips or a scenario, and we know of no smaller design that keeps both.

| | lines | issue |
| --- | --- | --- |
| cells | 1,968 | 17, 27 |
| the guard against old disks | 1,412 | 4, 13 |
| folding, vaults, the catalogue and sketches | 1,358 | 26 |
| finding and salvaging bad bits | 1,278 | 24 |
| pressure | 1,128 | 25 |
| the shelf | 766 | 26 |
| the curve in batches | 665 | 6, 27 |
| standing in for the authorities | 643 | 15 |
| a newsroom's backup | 529 | 24 |
| traces and hooks, by which the lab and the check judge promises 1 and 2 | 275 | 3, 9 |

So what we could bear to lose is 563 lines, and we left it, since it takes something from users and reaches no goal. All of the first list would leave 62,890, and if its callers doubled it, 60,244.
To reach 58,000 takes, besides that list, the first five of the second. That is a tip line with no page for a phone, no terminal, no warning of hidden details, no reminders
and no installer, on a transport that has no `net.Conn`.

## The newsroom

It was to lose 1,200 lines, and lost none: some 300 went, and as many came with [a backup that knows what it should hold](whole-backups.md) and the other mends.

| what went | lines, about | what it cost |
| --- | --- | --- |
| three rules for [empty twins](no-twins.md) | 100 | With several cells, editors can write to a newcomer a round trip later. |
| deleting from the archive at once, beside the chore that does it later; three kinds of chore; and two ways to catch a part that lands late | 100 | Two more commits for each document or history that is deleted. |
| three loops that looked for a conversation, for one | 55 | A read of a head, where nothing is remembered. |
| a submission's own encoding, and an event that nobody took | 35 | |

A receipt also no longer writes the head, since the stream says at every step what the source has saved. That spares each reply a write, and each node a change to its catalogue.
Those changes to the catalogue, with the messages' own, were 2.2% of an intake node's CPU in `long-day`, and the newsroom's steps 3.0%. The gain was not measured alone.

We read it all for more. What is large is something that was asked for, or that guards against a loss:

| | lines, about | why it stays |
| --- | --- | --- |
| a return's taking over from the old session | 600 | Records belong to a session. Giving them to the conversation is a new design, where data has been lost twice. |
| a second way for a document, by the mover | 250 | By records alone, one that comes at the default pace would cross the log twice, and fill the spool while the archive is down. |
| parting twins | 150 | A source that began in two cells would have one tip hidden from some desks. |
| forgetting the time of day; who is answering; `move` | 130, 60, 130 | Each was asked for. |
| events | 90 | The lab's record rests on them. |
