# K22: a colleague's new note shows as `no_key`

**Found by** record 10111 `cells-sealed+files+teams+apps`, in [the refused work](../refused-work.md).

**How it showed.** A program that had just started showed it so twice in 3 s, while an enrolment was under way. It opened later. That breaks P103.

**The cause.** Not known.

**Not mended.** Nobody has looked into it.

**The test.** That seed, by timing.
