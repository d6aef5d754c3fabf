# What a restore must not undo

**The problem.** Choices, removals and sealed restrictions each had their own defence against a restore, and deletions had none. No reader could tell a whole record from a part of one. Fifteen bugs came of that.

**The design.** Every such act leaves a memo in the archive, which is only added to. A restored cell does them all again before it shows editors anything, and a return waits for its own conversation's.
Whoever puts a lost archive to use again leaves a *gap* in it. Cells note the gaps that they see, so a backup has those of its time. Any other gap, or no archive, puts a restored cell *in doubt*.

| how to know that the record is whole | |
| --- | --- |
| The editors' memo exists | The earlier rule. Any old copy passed, and so did one that the first restored cell had just written. |
| A counter or a chain of hashes | It finds a hole in the middle, and never a lost end, which is what a backup's copy has. Writers would queue. |
| A token that no copy takes along, noted in the spool | Sound, but every backup of 34c37f7a lacks one, so each would withhold all histories though its bucket is whole. A move must carry it by hand. |
| **Gaps** | Built. An archive that was never lost has none, whichever release used it, and a move copies them like any part. The others were judged on paper. |

**In doubt,** accounts are suspended, and a restored conversation loses its history at the first return. Doing that at the return costs no step for each conversation, and leaves sessions that outlast the restore alone.
Conversations stay open to the administrator who is invited first, since someone must delete and restrict them again.

**Choices within it.**
- A deletion's memo waits for the tenancy, as its parts do. Otherwise a rehearsal on the live bucket would have the next real restore destroy tips.
- A deletion's memo has its extent: the IDs of the source's messages and whole documents, the counts, and the cell's last restore. At first it was empty, and destroyed tips that came later (1501, 1502).
  The time of the deletion, held against `Active`, lost: that is blurred to a day, and clocks differ. Counts alone lost: two branches of one backup may have as many entries, and other ones.
- Expiry and purges leave none. What has expired expires again, and a flood would leave a million objects for good.
- Signed audience entries stay out of the archive. They hold the source's wrap, which a voiding must be able to erase. So programs still put those back, and the memo has only the desk's list.
- The new chores begin as the old one does, so an owner of 34c37f7a writes an empty memo for them. That reads as damage, and a restore keeps the conversation to `salvaged`.

**It costs** one small object for each deletion, restriction and sign-out, which shows the bucket's provider when those happen. They are a 202 while the archive is down. After a restore, editors wait for one listing of the archive.

**Not seen:** a bucket that is put back to an earlier state by other tools, mark and all, or that loses single memos which no backup has; and a newsroom with no archive that is given its first at the restore.
Doubting every backup that had marked no archive covered that, but also withheld every history in an upgrade from level 1. Doubting every decision that a cell cannot open did so at level 2, since a conversion first seals under its own ratchet alone.
