# 1034: a line that begins with an invisible mark and a space is dropped

**Found by** the outside test of the clients. A pasted Arabic line was neither sent nor refused, and the script exited 0.

**Cause.** `obey` trimmed invisible characters but not the space behind them, and took the empty first word for a blank line. Three other places each trimmed in their own way.

**Fix.** One function, `firstWord`, reads every line and `bare` every answer. The first word is empty only if nothing of the line can be seen.

**Test.** `TestALineGoesWhateverInvisibleThingItBeginsWith`.

**Cost.** None.

**What was tried.** Nothing else.
