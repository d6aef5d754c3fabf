# What a finished stream delivered

**The problem.** `Status.Delivery` had a list of the last 16 cut streams of a kind, and took any other stream for saved. Two rules patched that: any `Reason` failed them all, and so did 16 later cuts.
It was wrong both ways: [1243](bugs/bug-1243-an-undelivered-reply-turned-saved.md), [1252](bugs/bug-1252-a-saved-message-turned-failed.md) and [157](bugs/bug-157-refused-bytes-counted-as-saved.md).

**The design.** The list says positively what was acknowledged. Each line may vouch for the streams since the line before, and the last names the next stream to be opened. A tomb lists the unfinished streams too.
So the list stays true however stale it is, and whatever it does not vouch for is not saved.

**Beside an earlier release.** A line vouches by a leading space, which an earlier program skips. The state still has the last 16 cuts. The others are under a key that such a program passes over,
and if it has left that stale, the streams in between are doubted. So no level is needed.

**Costs.** After its 16th cut a session writes the list again at each cut, up to some 10 kB for a kind. An earlier node counts the new lines toward its 16, and so doubts a little sooner.
From a new tomb of a close that left bytes undelivered, it calls every message failed, as before, and [the session aborted](bugs/bug-1542-an-earlier-node-overlooked-a-loss.md).

| not taken, and not built | why |
| --- | --- |
| every cut, with no bound | the other end can cut any number of streams, and a `Status` is a value that must hold the answer |
| more cuts in the state | that is rewritten in every save, and an earlier program takes over 128 streams for damage |
| a binary list in a new field | an earlier node would call every finished stream of a new tomb failed |
