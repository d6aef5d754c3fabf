# 405: a large stock was spent on dead blocks first

**How it showed.** With `capacity = 4096`, after half an hour of lost replies and a layer's restart, a reply took 90 to 166 s in the simulation, against a bound of 11 s.

**Cause.** A source remembers 384 paths, and cannot name any other block as dead. The intake took its list for complete, and spent its oldest blocks first.

**Fix.** A stock holds and advertises at most 192 blocks, which is all that a source aims for, whatever the setting.

**Test.** `TestALargeStockIsNotSpentOnDeadBlocksFirst`.

**Cost.** A capacity above 192 no longer buys anything.

**A lost burst.** A burst could spend the whole stock in a moment. If it was lost, the source still believed in a full stock, and the next reply waited for a probe.
Now, once a snapshot has shown a full stock, the last 12 blocks of 64 go only a pair at a time, until a supply shows that the source is watching. The source sends nothing that it did not send before, so the service learns no more.
`TestALostBurstResumesWithinTwentyRoundTrips` passed on 500 seeds. The cost is that a burst of more than four fifths of a stock waits for a supply sooner than it did.
At first bulk could take the pair, and a message beside a download then waited for it. And with the trickle running down to the reserve, 1.1% of `newsday-dense`'s messages waited for a block. It now stops an eighth sooner, and under 0.1% do.

**A long outage that no view shows.** If nothing passed either way for minutes, the reserve ran out too, and the reply waited for a probe. No stock outlasts every outage, as long as only a block can show that it has ended.
But the intake's node can send packets of its own. Its [lookout](../../docs/resumption.md#when-the-intakes-node-sees-it) sends loops while replies go unanswered. Sessions keep their blocks while those are lost, and try again when they come back.
After ten minutes, at 10% loss a hop and on 2,000 seeds, the reply took 4.4 s at the median, 9.0 s for 99 in 100, and 11.5 s at most.

`TestAReplyResumesWithinTwentyRoundTripsOfALongOutageThatNoViewShows` has the same outage, seeds and limit as when it was marked. The simulation now has loops, which that outage takes too; every other test's filter lets them pass, so none is easier.
`TestAReplyFollowsAnOutageOfTheRelaysThatNoViewShows` is on real nodes. It costs a node two packets a second, while any of its sessions is unanswered. No source does anything new, and no format changed.
The plant `5-no-probe` now takes the loops out as well, since they would mend its fault, [and the reserve](bug-045-a-plant-that-was-not-caught.md). What loops cannot see is [930](bug-930-a-dry-intake-and-sound-relays.md).

Seed 395288 of the ordeals passed before this change, and nobody has found out why it had failed.

**Attacked.** A node took a capacity of up to 4,096 in silence, its error offered that range, and `blocks_per_reply` was held against the setting and not against 192.
It now warns, offers 4 to 192, and refuses such a reply: `TestAReplyCannotBeSetToTakeMoreBlocksThanAreEverHeld`.

**Attacked** again, for the loops. On the real programs, a desk that sends them worked with relays, gateways and sources of the release before. In the simulation, 30 cases were timed with and without them.
They had made two kinds of fault much worse: [980](bug-980-loops-that-came-back-early.md) and [981](bug-981-loops-that-never-come-back.md). A second reader holds that the changed test is as strict: its outage drops every packet, as it did, and loops are packets. Its old body is 930's test, unchanged.

**Found by** the outside review of 2100203, where it looked at the protocol and the project's own admissions.
