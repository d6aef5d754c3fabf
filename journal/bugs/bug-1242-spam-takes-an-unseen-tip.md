# 1242: *Mark as spam* takes a first tip that nobody was shown

**Found by** the second outside check of the record.

**Cause and fix.** Only ticked rows were checked for news. It went with [acts that name what was seen](../acts-name-what-was-seen.md), and cost nothing more.

**Test.** That of 1033. Its own script passes through the page and the API, sealed and not.
