# 1604: `wick serve` reset a connection before its patience was up

**Found by** the fourth outside test of the clients and connectors.

**How it showed.** A pause of 45 s reset one or two idle connections of eight.

**Cause.** It counted from when the client was last heard, and a healthy one is quiet between probes.

**Fix.** It counts from when the client first owed an answer.

**Test.** `TestAQuietClientIsGivenAllOfItsPatience`.

**Cost.** A dead client's idle connection stays some 30 s longer.
