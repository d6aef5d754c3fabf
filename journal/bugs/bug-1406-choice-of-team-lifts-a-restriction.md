# 1406: a source's choice of team lifts a restriction

**Found by** the third outside test of the clients.

**How it showed.** An editor wrote a note on a silent conversation, and restricted it. The source chose another journalist, who read that note.

**Cause.** The desk clears the restriction, so that the team gets its tip. The note is sealed to all editors.

**Fix.** Open, and none was built. The desk needs to keep the entries from before the choice to their own readers, in every log, page and export.

**Test.** The marked `TestAChosenTeamIsNotShownNotesThatWereKeptFromIt`.

**Cost.** None yet.

**What lost.** Refusing the choice, as for 1202: any editor could then take a new source away from the journalist whom it means to choose.
