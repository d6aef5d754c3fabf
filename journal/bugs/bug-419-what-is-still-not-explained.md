# 419, what is left: an upload that did not finish, and ten seconds' standstill (open)

**The upload.** Once, in the record's seed 18, 500 MiB had not arrived after 560 s. Its progress was not recorded. At the rate that the README then gave, 784 KiB/s, it needed 653 s with no fault at all, so the limit alone explains it.
That seed and size were run again (dab2d88e), on a busy machine, through 12 faults that included a wiped desk and an outage of the archive. The document was saved 392 s after it was offered, and every promise held. One run cannot rule out a stall.

**The standstill** of a full line was not looked for again: it needs a quiet machine to tell from starvation. Its record was not kept, and [the suspect](../shelf.md) has gone.

**Found by** the outside review of 2100203, where it looked at the project's own admissions and the promises.
