# 1641: a request for the safe that was made while the bucket was down broke the conversation

**Found by** the third outside check of the record.

**How it showed.** The source hid every later reply, and sealed its tips to the safe alone. The team became all editors.

**Cause.** The request left out, with no word, the entries that the archive did not give. The safe had neither the source's key nor its team, and signed an audience that the source could not open.

**Fix.** A request fails with a 503 while the archive keeps an entry back. Entries can also be lost for good, so the safe signs no audience if the source has a key and nothing that opens gives it. It prints that.

**Test.** `TestTheSafeSignsNoAudienceThatTheSourceCannotOpen`.

**Cost.** A recovery waits for the archive. If all that a source sent is lost, it waits until the source writes again. A conversation that is broken already is not repaired.

**What lost.** Leaving that conversation out of the request: the editor would learn of it only after a trip to the safe.

**Repaired** by the safe, with 1401: see [old data](../old-data.md).
