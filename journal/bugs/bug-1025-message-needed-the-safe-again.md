# 1025: after a recovery, the source's next message needed the safe again

**Found by** the outside test of the editors' screens.

**How it showed.** The source wrote at once after starting, and sealed to the safe alone.

**Cause.** The device sealed as soon as it had a view, before it had fetched the safe's audience entry.

**Fix.** In a resumed session, a device that would seal to the safe alone first waits until it has caught up.

**Test.** `TestWhatASourceWritesAtOnceAfterARecoveryNeedsNoSafe`.

**Cost.** Such a message waits for about three round trips.
