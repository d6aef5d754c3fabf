# 1023: `--hand-over` shut colleagues out of conversations that the editor already had

**Found by** the outside test of sealed newsrooms.

**How it showed.** An editor needed the flag for one conversation, and became the only reader of another too.

**Cause.** The safe looked at the flag before it asked whether the editor's account was among the readers.

**Fix.** It asks that first. Where a colleague still has the conversation, the editor gets it to read, and the colleague names the new key. See [one rule for who may read](../who-may-read.md).

**Test.** `TestMendingOneLostLaptopShutsNoColleagueOut`.

**Cost.** None.
