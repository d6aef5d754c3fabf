# 3311: an export's transcript said nothing of a restore that had cut its conversation off

**Found by** the outside test of the clients, as a lead from reading.

**Cause.** The page and `conversation.json` told of the restore, and `conversation.txt` was left out.

**Fix.** Its heading gives the day, and where the cut is.

**Test.** `TestAnExportsTranscriptTellsOfARestore`. **Cost.** None.
