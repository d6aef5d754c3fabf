# 700: a node's status called bytes saved that had been cut off

**How it showed.** A service wrote a megabyte, and the source reset the stream after a fifth. In a step, `Delivery` said "failed". From `Node.Status` it said "saved", and so did a step, once only the session's records were left.

**Cause.** The streams that were cut were in a field that JSON leaves out, and a tomb did not keep them. No cuts meant that none was cut.

**Fix.** They are text, in `Status.Cuts`, and so go wherever a status does. A tomb keeps that text.

**Test.** `TestBytesThatWereCutOffAreNeverCalledSaved`, which failed in both ways without it.

**Cost.** A tomb grows by a line for each stream that was cut, up to 64. An earlier release reads such a tomb as that of a session which did not deliver all. A node of an earlier release still answers without them.

**Attacked.** The real case of a stream that is reset gave "failed" while the session was open, just after it, and from its tomb. An earlier release's reading of that tomb was only read: it errs towards "failed".

**Found by** a tester of the clients, on the real programs.
