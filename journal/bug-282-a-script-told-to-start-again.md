# 282: a script that a slow link stopped was told only to start again, and so sent its tip twice

**How it showed.** `lanternpost chat` was piped a codename and one line, on a link of 0.5 Mbit/s up. It said that nothing is sent, and to start again with `--slow-link`. Run so, it delivered the line twice.

**Cause.** A conversation that is on the disk opens at once, so a pipe's lines are queued before the link has been judged. [505](bug-505-pinging.md)'s error took the place of the one that says that something is still to go.

**Fix.** If anything is on its way, the error says that it is kept, will go, and is not to be given again. The program cannot tell a line that is repeated by mistake from one that is meant, so a script that does not read this still repeats it.

**Test.** `TestAPipeThatASlowLinkStopsIsToldWhatIsKept`.

**Cost.** None.

**Not taken.** Reading no line until the link is judged: a pipe could then queue nothing while it is offline.

**Found by** a tester of the fix for 505, on the real programs.
