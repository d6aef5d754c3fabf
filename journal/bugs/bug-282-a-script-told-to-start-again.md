# 282: a script that a slow link stopped was told only to start again, and so sent its tip twice

**How it showed.** `lanternpost chat` was piped a codename and one line, on a link of 0.5 Mbit/s up. It said that nothing is sent, and to start again with `--slow-link`. Run so, it delivered the line twice.

**Cause.** A conversation that is on the disk opens at once, so a pipe's lines are queued before the link has been judged. [505](bug-505-pinging.md)'s error took the place of the one that says that something is still to go.

**Fix.** A pipe's lines are not read until the link has been judged, or has been found not to work, so a script that is stopped has given nothing. If something is on its way all the same, as when the computer was offline at first, the error says that it is kept, will go, and is not to be given again.

**Test.** `TestAPipeThatASlowLinkStopsHasHadNoLineTaken`, `TestAPipeThatASlowLinkStopsIsToldWhatIsKept`.

**Cost.** A pipe's lines, `/erase` among them, wait for that: some seconds, and two minutes at most.

**Not taken.** Waiting for a good link: a pipe could then queue nothing while it is offline. Dropping a line that repeats one on its way: it may be meant.

**Found by** a tester of the fix for 505, on the real programs.
