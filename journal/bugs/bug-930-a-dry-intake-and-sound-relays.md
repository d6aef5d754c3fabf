# 930: a dry intake waits for a probe, if the relays were never at fault

An outage that most authorities' probes meet too is [mended](../recovery.md#2-an-outage-that-no-node-can-be-blamed-for). This page is of the others.

**Open for long outages.** It is what is left of [405](bug-405-large-stock-and-dry-intake.md). A stock of 64 [now lasts](bug-K86-a-burst-takes-the-whole-stock.md) through five minutes for a short reply, and not through ten.
No pace mends every length: each try uses up a block, so tries at bounded gaps end.

**How it shows.** Nothing passes a quiet source's gateways for minutes, though its links stay up and no view shows it. Or a cell loses a session's blocks, and no view shows that. The next reply then takes up to a few minutes.

**Cause.** The intake's loops come back, so it has no reason to keep its blocks, and spends them. It cannot send a loop by the source's gateways, since it must not know them. Only the source can end the stall, and it knows of nothing amiss.

**What was tried.** A source's quiet slots come every 10 s, and a third are lost. So even if each were a probe, one wait in 40 would pass 20 round trips, and [that broke an attack's limit](../long-tail.md#a-dry-intake-again). These were worked through, and not built:

- *Probes that are answered, and a source that speeds up when they are not.* One silent gateway would then lose half of its sources' answers, and the service would see which sessions speed up. And after any general outage all sources would speed up together, which has [made a collapse](../long-tail.md#first-aid).
- *A larger stock, spent more slowly.* It only moves the length of outage at which it runs out.
- *A higher quiet rate* would do, for every source of the network. That is its operator's to set, and `constant` pacing has the slots already, though not the probes.

**Test.** `TestAReplyResumesWithinTwentyRoundTripsOfALongOutageBeyondTheRelays`, marked.

**Attacked** by reading only. The cause is as stated. A higher quiet rate would mend it, so it is a choice of cost, and not shown to be impossible.

**Found by** the outside review of 2100203, where it looked at the protocol and the project's own admissions.
