# 1273: a restarted gateway parks too few replies

**Found by** arithmetic on `blackout`, in [the refused work](../refused-work.md).

**How it showed.** It was not measured. At full size the 1,024 places would be full within 3 s, and the oldest replies then wait to be sent again.

**The cause.** The limit is below what arrives before the sources' stubs do. See K87.

**The fix.** It parks 4,096, which by the same arithmetic is over twice what arrives in the 5 s that a reply waits. They are found by their stubs, or each returning source would cost a pass over them all.

**The test.** `TestARestartedGatewayParksEveryReplyOfABusyDay` delivered 1,024 of 3,500 before. `blackout` was not run again.

**The cost.** Up to 18 MB at a gateway, in place of 4. The attack `parked` would need four times the hoard, so its gateways give each reply four places.
