# Bug 127: with two damaged disks, the advice led to the one that was behind

**How it showed.** By reading, and then in `TestDecide`. Two disks of three are damaged, and the sound one is behind. The status and the manual had the operator move each damaged disk away, and then salvage the third.

**Cause.** "A sound disk has every acknowledged write" holds only if most disks are sound. And a disk whose log was damaged said nothing of how far it had got.

**Fix.** Unless most disks are sound, the status says to move none away, and names the one that got furthest, damaged or not. A disk with a bad log reports what can be read of that, or what its database has absorbed.

**Test.** Five new cases of `TestDecide`.

**Cost.** None.

**Found by** the outside review of 2100203, where it looked at the store.
