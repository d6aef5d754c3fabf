# 465: purged conversations were still listed after a half-hour's attack

It is open, and its marked test has not been run. [The sixth look](sixth-look.md) says what is known.

**Found by** the half-hour's attack on three desks.
