# 372: a code that two cells were given at once worked in both

**How it showed.** Seed 12100 of the record's `cells-chores`. One code was sent to three desks at once, and a desk of each cell gave a sign-in. The cells could reach each other.

**Cause.** Each cell saved the use of the code in its own copy, told the other, and never looked at what that had. An invitation went the same way.

**Fix.** After it has saved and told, a desk fetches the other cells' copies, and grants the sign-in only if its own is the one that stands. Of two uses of one code the later ranks higher, whatever has failed since.
Cells that cannot reach each other still each take a code once, as [desk.md](../../docs/desk.md#several-cells) says.

**Test.** `TestACodeOrAnInvitationThatTwoCellsAreGivenAtOnceWorksOnce`.

**Cost.** With several cells, a sign-in asks the others once more.

**Found by** the record, in the run named here.
