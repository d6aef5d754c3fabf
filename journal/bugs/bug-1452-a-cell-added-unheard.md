# 1452: a desk that was cut from the authorities never heard of a new cell

**Found by** an outside test, and listed in the known issues.

**How it showed.** Its inbox lacked that cell's conversations, and was called complete.

**Cause.** A node learnt the charter only from its own views, which had stopped.

**Fix.** Such a node already asks the gateways for the roster every 5 s. It now takes a later charter from that too. The new cell then counts as down there, and every answer says so.

**Test.** `TestANodeThatIsCutFromTheAuthoritiesLearnsOfANewCell`.

**Cost.** None.

**What is left.** Those seconds, and a desk that reaches no gateway either.

**Ended.** A desk that has heard the roster from nobody for 6 s calls every list incomplete, since a cell may have been added: `TestADeskThatHearsNoRosterCallsNoListComplete`. Until then its lists follow a moment behind, as all do.
