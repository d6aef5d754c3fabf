# 515: a `constant` source loaded a slow link while it waited for consent

**How it showed.** On 2 Mbit/s down, the screen said that nothing is sent unless the source agrees. All the while its gateways sent it 34 KB a second, and that steady load is what pings find on such a link.

| of 200 pings, in one run each | over 4 ms late | with the fix |
| --- | --- | --- |
| no program | 4 | 3 |
| told, and has not agreed | **23** | 4 |
| has agreed | 67 | 57 |

**Cause.** The [hold](bug-505-pinging.md) stopped packets, but not the pulls that fetch padding.

**Fix.** No pull is sent during the hold. When that ends is up to the link or the person, and never the service.

**Test.** `TestNoPaddingIsPulledDownASlowLinkUntilThePersonAgrees`.

**Cost.** News of the directory comes with pulls, so after a long hold the view is old for the first slot or two.

**Found by** a tester of the fix for 505, on the real programs.
