# 2962: a session that ended in good order failed at its source, which had just taken new keys

**Found by** the outside check, on seed 27553. [Its first half](../last-check-and-scripts.md#2962-a-closed-session-changed-its-keys) was mended then, and this remainder was only read.

**How it showed.** The intake offers new keys, and closes before any packet has come under them. Its farewells are lost. The source has taken the keys, knocks, and is told that the service no longer has the session.

**The cause.** The last reply was kept under the intake's present keys alone.

**The fix.** A second last reply is kept under keys that were offered and never shown. Each is an ordinary record, so no format changes.

**The test.** `TestALastReplyAnswersASourceThatTookKeysAndNeverShowedThem`.

**The cost.** One more record, for a session that ends within a round trip of its hourly change of keys.
