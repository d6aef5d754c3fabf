# 1201: a script's `/void` in a long outage erases waiting replies unread, and exits 0

**Found by** the second outside test of the clients, with the desk down for 135 s.

**Cause.** `catchUp` gave the same result when its patience ran out as when the replies had come.

**Fix.** It gives `ErrNotFetched`, and the script then fails with nothing voided.

**Test.** `TestAScriptDoesNotVoidUnlessItHasFetchedTheReplies`.

**Cost.** A script cannot leave a voiding to finish by itself while offline. A person still can.
