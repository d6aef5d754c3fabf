# 158: `OpenStream`'s making room dropped bytes that `WaitSaved` had confirmed

**How it showed.** A run left 32 streams open, each with 10 saved bytes. The next opened another, and `End` gave nil. A service with `ResumeStreams`, which accepted a minute late, read nothing from any.

**Cause.** Such streams are reset once their bytes are saved, and `Read` gave the reset before those bytes.

**Fix.** `Read` gives what was saved, and then `ErrReset`. A service whose streams a crash would cut may still drop them unsaid, so if such a one has anything unread when they are given up, `End` fails.

**Test.** `TestMakingRoomDropsNoSavedBytesUnsaid`.

**Cost.** A reader hears of a reset later. That failure of `End` may be needless, since the service says only whether anything at all is unread.

**Not taken.** Waiting until the service has read: one stream that it does not read would stop every `OpenStream`.

**Found by** a tester of the clients, on the real programs.
