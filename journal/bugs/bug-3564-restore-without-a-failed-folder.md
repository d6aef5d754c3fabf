# 3564: `restore --without` cannot leave out a folder whose disk has failed

**Found by** the second outside test of going back.

**How it showed.** The mirror's mount gave errors and the spool was lost. The restore ended with "mkdir: file exists".

**Cause.** The restore makes every archive's folder, and gives each to the desk, before it leaves any out.

**Open.** Make and give away only the folders that are kept. That has not been tried.
