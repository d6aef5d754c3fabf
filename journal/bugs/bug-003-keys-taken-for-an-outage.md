# 003: the time that keys take to make was taken for an outage

**How it showed.** `TestKeysRotateWithAnOverlap` failed one run in ten on a busy machine.

**The cause.** A node began to time the authorities' silence before it had made its keys, and so before it had dialled any. It then believed in an outage, and started a second generation.

**The fix.** The timing begins once the keys are made.

**The test.** `TestTheTimeThatKeysTakeToMakeIsNoOutage`. The old test then passed 50 runs of 50 under the race detector, at a load of 50 to 130.

**The cost.** None.

**Found by** the outside review of 2100203, where it looked at the project's own admissions.
