# 405: a large stock was spent on dead blocks first

**How it showed.** With `capacity = 4096`, after half an hour of lost replies and a layer's restart, a reply took 90 to 166 s in the simulation, against a bound of 11 s.

**Cause.** A source remembers 384 paths, and cannot name any other block as dead. The intake took its list for complete, and spent its oldest blocks first.

**Fix.** A stock holds and advertises at most 192 blocks, which is all that a source aims for, whatever the setting.

**Test.** `TestALargeStockIsNotSpentOnDeadBlocksFirst`.

**Cost.** A capacity above 192 no longer buys anything.

**Still open.** A dry intake with a quiet source waits for a probe, by timers and not by round trips: `TestADryIntakeResumesWithinTwentyRoundTrips`. [More probes](long-tail.md#a-dry-intake-again) broke an attack's limit, and nothing new was tried.
Seed 395288 of the ordeals passed before this change, and nobody has found out why it had failed.

**Attacked.** A node took a capacity of up to 4,096 in silence, its error offered that range, and `blocks_per_reply` was held against the setting and not against 192.
It now warns, offers 4 to 192, and refuses such a reply: `TestAReplyCannotBeSetToTakeMoreBlocksThanAreEverHeld`.
