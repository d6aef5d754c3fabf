# A third look: secrets, keys and the page

Sealing, deleting, the root key, restrictions and the page for browsers were each built and tested alone. So their promises were listed from the documents,
the code was read against them, and they were tried together on the real programs. The trials were one-off, and ran on one machine whose load average was
between 60 and 500. Each fault that was mended has a small test now.

## What was promised, and how it stood

| promise | tried by | |
| --- | --- | --- |
| Stock `age` opens every document that has a receipt, after any crash, return or new masthead | the main trial; browsers killed in mid-write | held |
| What was confirmed arrives once, and in order | the main trial | **broke** with no history: replies shown twice |
| A cancelled document does not arrive, a deleted one stays deleted, a void codename opens nothing | the main trial | held; a part can stay |
| A restricted conversation has no side door, in any cell | the main trial | held |
| A revocation keeps conversations, codenames and backups | the main trial | held |
| The root certifies only whom its holder names | reading; a spare copy of the root | **broke**, twice |
| A source never goes back to an earlier masthead, or past a revocation | a network that forgets | **broke** at a new session |
| An hour after a deletion, disks and keys yield nothing | carving three nodes' files | held, with one exception |
| Erasing leaves nothing in the browser | a full store | **broke** |
| Strangers' text is only text | markup in the masthead, names and replies; 3.2 million random words through the stemmers | held |

## What broke

**A new session forgot all that the last had learned** (4df919c). The masthead, the count of revocations, the authorities' replacements and the gateways were saved
in the session's folder, and *Reconnect* makes a new one. A seized server can end a session whenever it likes. On a network that had forgotten the charter, the source
then went back to not sealing, and opened a session with a revoked node. Every test of these had restarted a session, and none had replaced one. `Config.Earlier` now names the folder to start from.

**The root certified whoever was listed in the nodes' file** (0c8df91). It takes up the list from that file, in case it is an old copy itself, and the file comes from a server.
One added line there, with a higher issue, would have had the revocation certify the thief. The list now counts only if each certificate in it is the root's own.

**The spare copy of the root certified a revoked desk again** (b825e05). The guide says to keep two sticks. `wick network init` asked the old one who was revoked, before letting it catch up.

**With no history, a return showed replies twice** (32fc4ef): those that the source had saved, and the newsroom had not heard of. They are numbered afresh, so they did not match.
Sending their true numbers would be exact, but would tell whoever forces out the codename how many replies there have been. They are matched by their words and times instead. If an editor sends
the same words twice within a minute, and the session ends between them, one is shown. Also, a message that may have arrived was called *Not delivered*.

**A full browser could not be erased** (4f1b8d7). Opening the store wrote the tab's name, which failed, and the page then offered no conversation and no way to erase the one that was there. Now it deletes
the last tab's name instead. Behind that lay a second fault: overwriting the log's salt needs room, and its failure stopped the erasing half-way.

**`lanternpost chat --no-history` did nothing, and said nothing,** if the folder already had a conversation (835fa3a).

## What is only written down

- **The first screen draws gateways of its own,** afresh at each visit in a private window. Over many visits that undoes the keeping to three. A fixed draw would give one gateway every visitor,
  and one that rests on the newsroom's address would tell the gateway which newsroom it is. The [threat model](../docs/threat-model.md) now says so.
- **A cancellation has to arrive,** and reaches only its own session's attempt. In the main trial 2 documents of 257 that were cancelled left such a part.
- **A deleted document's name stays in a history that a returning source has not yet acknowledged.** A stream's bytes cannot be changed once they are written.
- **Stemming costs 0.3 to 0.65 s for each MiB of chat,** on every node, and again at each start. A search misses what has not been indexed yet.

## The main trial

Two cells of three desks ran as processes, with the root offline, a bucket, the default holds and 5% loss a hop. For five minutes 30 sources wrote, uploaded, cancelled, crashed, used their codenames
elsewhere, withheld their histories and voided. Four editors replied, deleted documents, restricted conversations and probed them as another administrator, each through a random node.
Every ten seconds or so a node was killed, paused or wiped. On the way the masthead got a new key, a backup was taken, and the keys were revoked while one node was down, which then started with its old file.
Then every record was checked at the other end. Last, both cells were wiped and restored from that backup, and every document was opened again.

| commit, seed | faults | messages saved | replies | receipts | downloads opened | returns | probes | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9c7a66f, 1 | 24 | 881 | 524 | 462 | 571 | 42 | 1,350 | 2 replies shown twice |
| 32fc4ef, 2, overwriting every 0.7 s | 27 | 875 | 540 | 545 | 652 | 45 | 1,314 | none |
| db80de2, 1 | 30 | 936 | 714 | 491 | 596 | 41 | 1,962 | none |
| 835fa3a, 3 | 24 | 875 | 598 | 481 | 636 | 61 | 1,392 | none |
| 59ffc74, 4 | 29 | 1,046 | 840 | 589 | 717 | 40 | 2,286 | none |

From the third on, the sources also carried on after the restore. The second run is not on default settings: nodes were killed too often for the two-minute overwriting to run much.

## The other trials

- **Carving.** On three nodes, of which one was wiped, one away and one paused, 13 marks of a deleted conversation, a deleted document, a cancelled one and a void codename were all found before. Twelve minutes
  after the deletion, 12 were on no node, and the last is the name above. A kept message and document were still found. On one node, nothing was left after 15 minutes.
- **Browsers.** Chromium and Firefox were each reloaded, displaced by a second tab or killed seven times, from 0 to 2.5 s after *Send*. All 9 documents that they went on to show arrived and opened, and all 14 replies came once.
  The other 5 were still being copied, and were never shown as on their way.
- **Earlier attacks.** A stranger on the roster was sent nothing. Two hundred sessions of tiny messages left the desk idle, also after a restart. A flood that does no work opened 2,799 sessions before it was
  turned away, and a minute later had none.
- **`make demo`** went from the link and from the program to a receipt, a reply, a download and an export, which the printed command opened.

Read and not tried: a certificate's running out, forks of the network's file, the limits on WebSocket links, and what mail and the webhook say. Their own tests stand alone.
