# 3312: an amount that is grouped with plain spaces is found by some of its groups

**Found by** a sweep for the siblings of 3226: `1200` finds "1 200 000".

**Cause.** A plain space also stands between two numbers, and between a telephone number's groups, so every run of groups is a word.

**Open.** Giving such an amount only whole would have `500000` miss "on May 12 500 000 euros", and a miss is the worse answer. Spaces that do not break, commas and points are taken as thousands.

**Test.** `TestAnAmountWithPlainSpacesIsFoundOnlyWhole`, which is expected to fail.
