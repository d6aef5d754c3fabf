# 3063: A phone accused an honest newsroom of tampering.

**Found by** the outside test of the clients and connectors. With no history, the next reply had the flaw "missing".

**Cause.** `mobile` copied `Entry.Order`, and did not ask what explained it.

**Fix.** It has a `Flaw` only where the other faces raise an alarm. See [one judgement for every face](../one-timeline.md).

**Test.** `TestAllFacesTellTheSameStory`.

**Cost.** None.
