# 3025: only the safe opened a tip that was typed in the earlier program

**Found by** the outside test of the operator's tools.

**How it showed.** The earlier program could not read the new key list, and after a minute sealed to the safe alone. The new program sent those bytes, and said that all editors could read them.

**Cause.** The folder's upgrade kept the session, with what was already sealed in it.

**Fix.** A folder of version 5 that last saw no list in date, and has entries on their way, replaces its session. Each session seals afresh.

**Test.** `TestWhatVersion5SealedWithNoListIsSealedAgain`.

**Cost.** One return, for such a folder.
