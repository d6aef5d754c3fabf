# 002: a restart that drew an earlier generation swallowed packets

**How it showed.** `TestRestartsWithNoAuthority` failed about once in a thousand runs.

**The cause.** A generation is one of 4,096. With no majority, a node that drew the listed number took itself for listed, and gave no notice. One that drew a number that the gateways had seen leave was never countersigned, and never drew again.

**The fix.** The node compares the listed key too, and never draws a number that its view has for it. If its notice is not certified in 30 s, it starts another generation.

**The test.** `TestARestartThatDrawsTheListedGenerationIsUsableWithNoAuthority`, `TestANodeDrawsAgainIfTheGatewaysWillNotHaveItsGeneration`.

**The cost.** A node that the gateways will not have makes new keys every 30 s of an outage.

**Found by** the outside review of 2100203, where it looked at the project's own admissions.
