# 3821: a new editors' program is refused now and then by a desk of 84cdfc99

**Found by** the outside test of shared requests.

**How it showed.** Of six replies side by side, five got "different releases. Upgrade the older one". A reply to many took that for a passing fault, and ended whole in 9 to 15 s. Nothing was lost.

**The cause.** Replies that share a request use a call that the earlier desk lacks, and the manual gave no order for the upgrade.

**What was done.** The manual and the changelog give the order: desks first. The refusal is quick and names its cause, so no code was added for earlier desks. There is no test.
