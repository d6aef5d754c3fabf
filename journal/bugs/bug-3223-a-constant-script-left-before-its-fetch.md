# 3223: With constant pacing, a script's `/fetch` of an older file exited 0 without it.

**Found by** the second outside test of the clients and connectors. 48 KiB of replies had followed the offer.

**Cause.** `Recent` left the file out, so the terminal did not wait for it.

**Fix.** `Recent` keeps each file that the person has accepted, even once it has failed. A newsroom cannot add to those.

**Test.** `TestRecentKeepsAnOldFileThatIsAccepted`.

**Cost.** None.
