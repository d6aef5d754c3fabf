# 1408: a script's failed voiding stayed asked for

**Found by** the third outside test of the clients.

**How it showed.** In an ended session, `/void`, `yes` exited 1, and the next session went on with the voiding. The reply that had been waiting could not be answered.

**Cause.** The wait for replies ends when the session is over, and the voiding took that for fetched.

**Fix.** `checkVoiding` fails in an ended session, before anything is chosen.

**Test.** `TestAnEndedSessionKeepsAChoiceOfNoHistoryAndNoScriptsVoiding`.

**Cost.** The script must give `/reconnect`, and is told so. A voiding that is already stored still goes: it cannot be told from a person's.
