# 3447: A backup made a new mirror's folder for root

**Found by** the outside test of the commands and archives. **It showed** so: the desk could not write there, so no document got a receipt.

**Cause.** Every command made the archives' folders as it loaded the desk's file.

**Fix.** Only a real restore makes them, and that gives them to the desk's user.

**Test.** `TestLoadingTheArchivesMakesNoFolder`.

**Cost.** None.
