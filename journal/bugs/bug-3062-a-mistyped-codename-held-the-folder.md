# 3062: A phone called the right codename wrong.

**Found by** the outside test of the clients and connectors. A return with a mistyped codename was given up, or killed, before the newsroom had said no.

**Cause.** The folder stayed under the mistyped key.

**Fix.** A return to an empty folder is tried in a subfolder, which moves up once it is welcomed. A try that fails is erased, unless it has the only copy of a reply. A folder that the bug has left cannot be told from a real one, so the error now says that it can be erased.

**Test.** `TestAMistypedCodenameNeverHoldsTheFolder`.

**Cost.** The folder is opened once more after the move, so `connected` comes a round trip later.
