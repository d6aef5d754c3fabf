# 704: the screen was green while a voiding was on its way

It came with the fix for [703](bug-703-voiding-sent-the-document.md).

**How it showed.** Seed 21014 of the record's `cells-restore` broke P26. A source began to void its codename during an upload. The document was cancelled, and the screen was green until the session ended, under a second later.

**Cause.** Nothing was under way any more but the choice itself, which the colour did not count.

**Fix.** It counts. **Test.** `TestTheScreenIsNotGreenWhileAVoidingIsOnItsWay`, which failed without that. **Cost.** None.

**Tried, and undone.** The judge was first taught to excuse that state. But a source who left on seeing green would not have voided its codename, so the judge was right.

**Found by** a tester of the fix for 213, with the record, on the real programs.

**Attacked** on the real programs, with the desk paused for three seconds, once with nothing under way and twice during an upload. The screen was never green from a third of a second after the choice until the session ended.
The judge is again word for word what it was before it was taught the excuse.

**The seed again.** 21014 was run twice after the fix, and P26 held in both. The first broke P13 in its last minute, with requests that timed out, while the machine's disk stalled under other work, and an unrelated desk on it timed out too. With its files in memory, every promise held.
