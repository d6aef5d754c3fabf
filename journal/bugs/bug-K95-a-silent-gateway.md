# K95: a silent gateway stayed in use, and paused uploads

**Found by** the work on [many sources](../many-sources.md) and on [congestion](../congestion.md).

**How it showed.** A quiet source made half of its blocks for a frozen gateway for up to 108 s. An upload stood still until that link was given up, though the other worked.

**The causes.** A link was pinged only along with a packet, and a quiet source may send none by it for minutes. And the slower link's lag was taken for a queue on the source's own.

**The fix.** After 30 s of silence the ping goes alone, so a frozen gateway is left within 35 s. A link whose numbered ping is 2 s overdue, and that has brought nothing in that time, gets no packets and counts for no lag, unless both are so.

**What it shows.** The lone ping's time follows from that link's last frame, which its watcher has seen. To ping both links with each packet would need no timer, but would show each gateway the slots that went by the other.
A gateway could pause an upload for 20 s, as a sign to the service. By silence it now can for 2 s. Blocks are made as before.

**The tests.** `TestASilentGatewayIsLeftThoughNothingIsSentToIt`, `TestASilentGatewayDoesNotPassForAQueueOnTheSourcesOwnLink`.

**The cost.** By arithmetic, a quiet link is pinged every 26 s on average, in place of every 35.
