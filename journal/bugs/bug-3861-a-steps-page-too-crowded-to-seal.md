# 3861: a page that one step had filled with tiny messages could be too large to seal

**Found by** the outside test of replies, as a lead. It was shown in a unit test, and not on the real programs. No release had it.

**Cause.** What one step files [shares a page](../sharing-requests.md) of up to 16 KiB, which is some 8,000 messages of one byte. `seal-stored` wraps each, and the page must still fit a record of 256 KiB. With 200 bytes of wrapping, 4,096 such messages took 832 KB, which gives `ErrCrowded`.

**Fix.** Beyond the usual 1 KiB, a page takes no further run once it has 64 entries. So it never has more entries than a page could have before.

**Test.** `TestThePagesOfAStepThatFilesThousandsOfTinyMessagesCanBeSealed`.

**Cost.** None for an editor's batch, which has at most 16 messages. A source's burst takes about as many pages as it did before steps shared one.
