# 1271: a reply waits most of a minute after every gateway and then every desk restarts

**Found by** a run of `blackout`, in [the refused work](../refused-work.md).

**How it showed.** One reply took 51 s. Fewer than fifty took over 12.

**The cause.** Not known: the run's record was not kept. That code had changes to stubs and takeovers which are not here. K103 has a like wait, of 32 s.

**Not mended.** Run `blackout` again, and trace its slowest reply.

**The test.** None.
