# 1106: a recipient whom the mail server put off was never tried again

**Found by** the outside test of ordinary inputs.

**How it showed.** The server answered 451 for one of two editors, as greylisting does. That editor got no reminder.

**Cause.** A reminder counted as sent once any recipient was taken.

**Fix.** It does not count as sent while any has only been put off. Each desk remembers whom it has reached, and leaves those out of its next try.

**Test.** `TestARecipientWhomTheMailServerPutsOffIsTriedAgain`.

**Cost.** Another desk that takes a turn sends the others a second copy, with the same ID. To keep the list in the spool would have taken a new level.
