# 3028: a repeated restriction got a 204 while a restore could undo it

**Found by** the outside record of clients' requests, and the outside test of the newsroom.

**How it showed.** With an archive down, a restriction got its 202. The same request again got a 204.

**The cause.** The editors' program saw that the readers were so already, and sent the rest of the change alone. The desk waits for the archives only after a change of readers.

**The fix.** The program says that the change stands for a restriction (`Restricted`), and the desk answers it from the barrier.

**The test.** `TestARestrictionIsNotConfirmedWhileTheArchiveIsDown`.

**The cost.** Such a repeat waits for the archives of every cell.
