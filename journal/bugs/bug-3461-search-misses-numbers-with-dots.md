# 3461: A search no longer found numbers that are written with dots

**Found by** the outside test of the editors' acts: `0441234567` missed "044.123.45.67", and `102` missed "101,102,103".

**Cause.** The fix of 3226 judged each dot or comma by its neighbours alone, and so took telephone numbers and lists for amounts.

**Fix.** The whole figure is judged once. Only well-formed thousands are one word, and only a last group with another mark is cents. What looks like both ("+34.612.345.678", "101,102,103", "10.100.200.150") keeps its groups, since a miss is worse than a match too many.

**Test.** `TestANumberWithDotsOrCommasThatIsNoAmountIsFoundByItsGroups`.

**Cost.** `250500` finds "250,500,750" again, though `100000` does not find "100,000,000". The desks' sketches are made again once.
