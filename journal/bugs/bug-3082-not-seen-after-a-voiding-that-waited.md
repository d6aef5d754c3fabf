# 3082: A reply that the source had read was called "Not seen", after a voiding that waited.

**Found by** the outside record of clients' requests. A second device showed it, and was cut off before it acknowledged. The first device's voiding then went.

**Cause.** `unseenAfter` counted only the replies that earlier sessions had acknowledged.

**Fix.** It counts all that there were when the voiding session came, as `Head.Delivery` does.

**Test.** `TestAReplyThatAnEarlierSessionCarriedMayHaveBeenSeen`.

**Cost.** A reply from before that session is "Perhaps seen", even if no device had it. What earlier voidings have stored is not changed.
