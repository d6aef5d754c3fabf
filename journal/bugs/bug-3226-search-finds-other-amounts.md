# 3226: A search for an amount found other amounts

**Found by** the outside test of the clients: `5000000` found "50,000.00", and `1200` found "1,200,000".

**Cause.** Cents were joined as a telephone number's last group, and every run of a number's groups was a word.

**Fix.** Thousands are one word, and cents end a number. Groups with plain spaces between them stay as they were, since "612 345 678" may be one number or three.

**Test.** `TestAnAmountFindsNoOtherAmount`.

**Cost.** Every index is made again once. `200` no longer finds "100,200,300".
