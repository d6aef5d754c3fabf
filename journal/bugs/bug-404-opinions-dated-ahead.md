# 404: after the authorities' clocks were put right, a restart froze the view

**How it showed.** Two authorities were 20 minutes ahead for 40 s, were put right, and were restarted. Every node then ignored what they signed.

**The cause.** Nodes keep to an authority's latest date. One that restarted knew that date only from a gateway's edition, which can be five minutes old.

**The fix.** It takes the date from its file. Every node also hands it back the latest opinion of its own that the node holds, and it signs again at once if that is later.

**The test.** `TestAnAuthorityDatesItsOpinionsAfterOneFromAWrongClock`, with the file and without.

**The cost.** A starting authority verifies one opinion for each node. Its dates stay ahead until the time has caught up.

**Found by** the outside review of 2100203, where it looked at the operator's tools.
