# 1406: a source's choice of team opened notes that had been restricted

**Found by** the third outside test of the clients.

**How it showed.** An editor wrote a note on a silent conversation, and restricted it. The source chose another journalist, who read that note.

**Cause.** The desk clears the restriction, so that the team gets its tip. The note is sealed to all editors.

**Fix.** The same step keeps a record of who had the conversation, and of its length. Every log, page and export gives any other editor a body that no key opens, in the place of each earlier note. If one of those who had the notes is in the team, and sets the readers again, that gives the notes too.

**Test.** `TestAChosenTeamIsNotShownNotesThatWereKeptFromIt`.

**Cost.** If none of those editors is in the team, nobody is given the notes until one joins it, nor can the team take them to the safe. A node of an earlier release still gives them out. Restrictions that it has lifted left no record, and cannot be mended.

**What lost.** Refusing the choice, as for 1202: any editor could then take a new source away from the journalist whom it means to choose. Hiding the notes in the editors' program: anyone could ask the desk directly.

**Attacked.** The team still reads the earlier replies. Enrolling a colleague's new laptop with the past files an audience, which passes for a release of the notes. A program that had fetched a note, and was off during the restriction, keeps it.
The fix also brought 1681. A second reader found the rewritten test less strict than the marked one, since it stops that program.

**Ended** by [one signed record](../one-signed-record.md).
