# 255: a folder that was only read showed messages in flight as saved

**How it showed.** Once the screens read the folder of a session that cannot save (204), a tip that had never arrived counted as sent.

**The cause.** `lanternpost.Read` judged messages against a status with no streams, and a stream that is not listed counts as saved to its end.

**The fix.** It lists the chat.

**The test.** `TestNothingIsCalledSentThatHasNotArrived`, which failed before the fix.

**The cost.** None.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
