# 1047: following "Run this again" sends everything twice

**Found by** the outside test of the clients. The failed run had kept its lines, and the advice did not say so.

**Cause.** A script's lines are taken before the newsroom has said that the session has ended.

**Fix.** The failure says that what is on its way is kept, and is not to be given again.

**Test.** `TestAScriptWhoseSessionHasEndedIsToldWhatIsKept`.

**Cost.** None.

**What was tried.** Holding every line until the newsroom answers would keep a script from leaving anything while offline. It was not built.
