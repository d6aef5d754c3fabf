# A voiding that outlasts its conversation

**The problem.** A choice left a memo in the archive, named after its conversation's key. Take a backup, delete the conversation, let its codename begin another, void that, and restore.
The first conversation came back with its own key, found no memo, and opened to the void codename.

The two conversations share only the lookup key. But a voiding is there to cut the link between a codename and what was sent: someone who has seized the server, and found the words on a slip of paper, must learn nothing.

| option | |
| --- | --- |
| A memo named by a hash of the lookup key and a secret of the newsroom's | About 40 lines. A seized server could then test any codename for ever, and the memo's date points to the void conversation. |
| The same, only for a codename that may have begun before | The same leak, for fewer people. It also trusts each program to say so. |
| A tombstone for each deletion, and no codename leads to what has one | No leak. But expiry on a full line would add a million objects a day that can never go, and a restore could no longer undo a deletion that was a mistake. |
| The new conversation inherits the old one's key | A new device does not know of the old one, and the desk must have forgotten it. |
| A key that is hashed forward after each choice, which also names the memo | No clock, and it forgets at once. But choices would queue for one counter, and a rehearsal would write over the live line's memos. |
| **A key that is hashed forward every ten minutes, and seals the lookup key** | Built. The others were judged on paper. |

A backup has the key of its own time, and so of every later time. The spool keeps only the present period's and the one before, which allows for clocks that differ between cells.
Since time alone moves it, each cell can turn its own copy of every other cell's ratchet, and a voiding waits for no cell that is down.

- All decisions are parts of one name, so a restored cell lists just those, and a return does not wait for a listing of the whole archive. That added `Archive.Numbers`.
- A decision has its time, since a void codename may begin afresh, and a backup of that must not be voided. For the same reason a choice that a restore makes again writes no new decision.
- If the archive has been down, a restored cell may look before another has written. So the writer also tells the other cells, before the source is told that it is done.

**It costs** one small commit in ten minutes for each cell, and one more object for each choice. While a cell is down, a choice is confirmed two seconds later.

**Still so.** A backup from before level 5 has no ratchet, so the memo under the conversation's key stays, and is all that such a backup finds.
The same goes for earlier backups if a salvage loses a lone cell's ratchet. While the archive is down, the lookup key waits in the spool. While the clocks disagree, or a restored cell has yet to read its memos, no key is forgotten.
