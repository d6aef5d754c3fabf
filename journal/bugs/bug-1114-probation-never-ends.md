# 1114: relays that have recovered never leave probation while the listed ones are silent

**Found by** the outside test of the core. Half the relays fell silent and were evicted, then the other half fell silent, and the first half was mended. No reply came in 150 s.

**Cause.** A node on probation carried others' probes only if its tier had no working node. So every probe of a mended relay went through silent ones.

**Fix.** `detector.controls` takes the working nodes that have lately passed a probe, or else those on probation that have, or else all of both. See [1113](bug-1113-one-silent-site-stops-everything.md).

**Test.** `TestRelaysOnProbationTakeOverFromSilentOnes`, and `TestAfterAnySilencesALiveNodeInEachTierIsEnough`.

**Cost.** A node on probation can bear witness against a working one, but only while no working node of its own tier passes a probe. The search is still random: with one live relay among fifty in each layer, one path in 125,000 works, and finding it takes minutes.

**What was tried.** Nothing else.
