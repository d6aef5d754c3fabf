# 419, in part: a simulated upload stalled for three hours

**How it showed.** Once in 10,800 storms, with `constant` pacing and a listed loss of 90% where there was none. It came back on demand, at the default capacity too: with holds of 2 s, 100 KB had not arrived after 20 minutes.

**Cause.** At that loss each receipt takes an eighth of the stock, and the source counts on only a tenth of what it supplies. So it had a supply for every slot, and bulk got only the room that a supply left, which is none.

**Fix.** In every third packet an upload goes before the supply. The same uploads then took at most 40 s.

**Test.** `TestSuppliesDoNotKeepAnUploadOut`.

**Cost.** During an upload, a supply may wait one slot more.

**Found by** the outside review of 2100203, where it looked at the project's own admissions, the promises and the protocol.
