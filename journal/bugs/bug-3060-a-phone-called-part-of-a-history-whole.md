# 3060: A phone got an empty history while the archives were down, and called it whole.

**Found by** the outside test of the clients and connectors. It had 0 of 27 messages, and the state `connected` with no reason.

**Cause.** `mobile` dropped `Status.Unavailable`, and with it word of a loss, a restore, stored texts and another device.

**Fix.** The state's reason has every notice that the other faces show, also while it is `connected`. That of a gap says to reconnect. See [one judgement for every face](../one-timeline.md).

**Test.** `TestAllFacesTellTheSameStory` holds the notices equal. It has no outage of the archives.

**Cost.** The rest comes only when the person reconnects, as on the other faces.
