# 403: dead relays that stay in the view stall replies

**How it shows.** With no majority of the authorities, or relays that drop only some packets, the view keeps relays that do not work. With three of 50 alive in each layer, a reply had not come after ten minutes in the simulation.

**Cause.** Paths are drawn uniformly from the view, so one in 4,600 then works.

**Not fixed. No source can mend it safely.** All that a source learns of a relay is which of its own packets and blocks are answered, and the service decides that.
Take a service that runs one relay in each layer, and answers only what has come through all three, on the blocks that begin with its own. Its relays drop every reply that goes on to another.
To the source this is exactly a network in which those three are the only live relays. So a source that resumes within a few round trips there must soon send a good share of its packets through those three,
and would do so here too. The service would then see which gateway each came from and went to. More copies on uniform paths are safe, but one path in 125,000 works, so one reply would take over an hour of a source's whole budget of blocks.

**What is left to try** is in the view: most gateways could vouch for a relay's death, as they do for its restart. It needs a new version of the link. And since gateways can feign an outage by withholding opinions,
most of them could then choose every source's relays at any time, which today takes two authorities. Nor would it find a relay that drops only some packets. It was not built.

**Test.** `TestAReplyResumesThoughMostListedRelaysAreDead`, marked.

**Found by** the outside review of 2100203, where it looked at the protocol and the project's own admissions.
