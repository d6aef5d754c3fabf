# 3742: a source could be shown a whole stock that no other desk had yet

**Found by** reading the record of [3053](bug-3053-a-late-shelf.md), whose old owner had just shown the source its stock.

**Cause.** First aid is shelved all at once, with the save for its snapshot. The snapshot left at once, and the shelf's copies up to 150 ms later. If the owner died for good in between, the heir had no block that worked, and the source was at rest. By arithmetic that is some 50 sessions of 40,000, if a desk dies within 45 s of an outage.

**Fix.** That snapshot, which has waited up to 45 s anyway, waits 300 ms more. A reader's does too, so that the two look alike. No reply with bytes waits.

**Tests.** `TestFirstAidIsConfirmedOnlyOnceItsCopiesHaveLeft` and `TestOnlyTheSnapshotOfFirstAidWaitsForTheShelves`.

**Left.** The copies are not acknowledged. A desk that is starved for those 300 ms and then dies for good can still take them with it.
