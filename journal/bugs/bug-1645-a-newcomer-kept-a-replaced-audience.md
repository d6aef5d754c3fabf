# 1645: after a recovery, a newcomer's program kept an audience that had been replaced

**Found by** the third outside check of the record.

**How it showed.** It hid a present member's reply, and refused its own editor's.

**Cause.** It first opened only the last audience entry, whose serial was too far ahead to hold. That entry was verified, so it was not judged again when the earlier ones opened.

**Fix.** Such an entry is judged again in its place, whenever entries with bad verdicts are.

**Test.** `TestANewcomerFollowsTheAudiencesAfterTheSafes`.

**Cost.** None that was measured.

**What lost.** Trying every such entry, wherever it is: an editor could sign one far ahead, which would later hold in editors' programs and not at the source.
