# 403: dead relays that stay in the view stall replies

**How it shows.** With no majority of the authorities, or relays that drop only some packets, the view keeps relays that do not work. With three of 50 alive in each layer, a reply had not come after ten minutes in the simulation.

**Cause.** Paths are drawn uniformly from the view, so one in 4,600 then works.

**Not fixed, and nothing was tried.** A source could favour the relays that have worked for it. But its paths would then differ from everyone else's, and whoever drops packets could steer it to relays of their own.
The mend belongs in the view: gateways that can vouch for a relay's death, as they do for its restart.

**Test.** `TestAReplyResumesThoughMostListedRelaysAreDead`, marked.
