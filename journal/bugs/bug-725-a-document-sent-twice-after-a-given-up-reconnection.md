# 725: a document went twice after a reconnection that was given up

It came with the fix for [675](bug-675-a-second-sending-dropped.md).

**How it showed.** While the desk was down, a source cancelled one document and sent two more. A reconnection was killed after the first of those had arrived. The next sent it again, and the editors had it twice.

**Cause.** A verified document of a lower number was taken for an earlier sending. But each session numbers what it takes up, from the newsroom's count, which may be lower.

**Fix.** It is an earlier sending only if the session's own history has it under that number. The same case then left one copy.

**Test.** `TestADocumentThatArrivedUnderAnotherNumberIsNotHandedOverAgain`, which fails without the fix.

**Cost.** By reading: if the first sending lay in a gap of the session's history, and comes back with the next, the second is taken for it, as before 675.

**Attacked** on the real programs. The first case left one copy, also with four cancelled documents before it. A second sending that had never left still arrived after a reconnection, sealed or not. The gap above was not tried.

**Found by** a tester of the fix for 675, by reading, and then on the real programs.
