# Attacking downloads

Someone who wrote neither [files for sources](files-to-sources.md) nor [fast downloads](downloads.md) tried both, from 32acd49a on.

## Found, and mended

- **2590. A download lost its speed when its folder was opened again.** Its stream is saved, and the agreement is not. Choosing speed opens the folder again, so a source who chose it part way took the risk for little gain.
  In virtual time 4 MiB took 19 s, and now takes 2.3. Each dialled session is now told once of each download.
- **2591. A source could have the archive read for ever.** It asked for a file and reset the stream, and each four requests cost the desk some 10 MiB. What is read now counts with the conversation's documents, and at twice their limit a request fails the session.
- **2592. Nothing beside an offer told of the fast pacing,** whose card speaks only of sending. The forecast also used an upload's speed, which is twice a download's, and ignored the fast pacing.
  A file that would take two minutes now has the choice, with its risk. With no script the frame reloads at each step of a download, which closes that choice: make it before fetching, or on the card.
- **2593.** An editor who asked for a deleted file was told to have the source send it again.

[Two more](bugs/bug-2594-what-files-for-sources-left.md) are open.

## What held

**The readers,** on the real programs, in a sealed newsroom of three desks. Another team, an administrator outside the team, and an editor who was shut out or removed got nothing from their program or from the desk.
Neither the bytes, the name nor the hash was in the clear on a desk, in an archive, or in any program's folder. Nothing came before the yes, and nothing left the folder before the saving.
A file that was deleted part way left both the archives and the source's folder. An export, a second device and a restore from the log had the very bytes, and a withheld history had no file. Voiding erased the copies.
Thirteen hostile names were each saved as one plain file in the chosen folder. Downloads came whole through three kills of the source and kills of every desk.

**The budget,** with the real source on a virtual clock, and not as a process. A service forged reports of an endless bulk stream for 15 minutes, with four kinds of lie about its stock.

| agreed to | most blocks drawn | allowed | most credentials |
| --- | --- | --- | --- |
| nothing | 31,188 | 31,503 | 16,056 bytes |
| 12 MiB, as `wick-connect --fast` begins | 41,856 | 45,801 | 17,848 |
| 100 MB | 44,272 | 145,139 | 22,864 |

The source's next message always left within 1.1 s. With the whole span live, credentials take 45,736 bytes. `hoard` held all four of its limits.
By reading, an offer draws nothing without a yes, and a reset needs another. No service can make a ready source begin a new session. `wick-connect --fast` has no bound but what its client reads.

**A hostile source** sent an intake's state machine 5,000 supplies, with gaps and with each extreme of rate, and acknowledged nothing. The stock kept to its capacity, and its saved state to 525 bytes.
Naming no limit got 3.7 replies for each packet, at ten times a packet's usual work. That ends when the packets do.

## The seeded tests

| planted bug | as they were | now |
| --- | --- | --- |
| a source's own document is served; an offset is ignored; no second request after a return; a withheld history has files; a deletion is not noted | each caught | |
| a void codename is served | missed | caught |
| the desk gives a restricted file to any editor | missed | caught |
| a file's bytes travel in the clear | missed | caught |
| a file is sealed to the whole team, in spite of a restriction | not tried | caught |

The test of who may read asked only the editors' programs for a file, and now asks the desk too. Its files had also drawn from the story's generator, so each seed played another story than before. They now have their own.
The devices' earlier stories draw as they did.
