# 3446: One rotten mark of two was not mended

**Found by** the outside test of the commands and archives. **It showed** so: `sweep` was refused for up to twelve hours, with advice to wait a minute.

**Cause.** A desk read the mark through the mirror, which gave the sound one.

**Fix.** Each pass of the scrub writes over a mark that names nobody, if the guard has passed its archive (3444).

**Test.** `TestARottenMarkIsMendedInTheNextPass`.

**Cost.** One more request to each archive in each pass.
