# 304: packets that were dear to read could close the line

**How it showed.** A packet of 256 one-byte symbols cost a desk eight times what an ordinary one does.

**The cause.** A code of up to 32 was decoded however small its symbols, and each symbol was compared three times with every piece that waited.

**The fix.** Any code needs symbols of a quarter of the usual size; honest ones have half. Pieces are found by bisection, and are looked through once for a packet. To skip that only for a piece that is out of order would have left the same cost for crumbs that are in order.

**The test.** `TestACodeOfTinySymbolsIsNotDecoded`. `BenchmarkAPacketOfCrumbs` went from 1.69 ms to 0.48 on a busy machine.

**The cost.** None to an honest source. The pressure machine still counts bytes and keys, and not the processor's time.

**Found by** the outside review of 2100203, where it looked at security.
