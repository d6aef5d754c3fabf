# 1401: after a newcomer changed the readers, the source's tips reached nobody

**Found by** the third outside test of the clients.

**How it showed.** An editor with no past passed a conversation on. Its source went on sealing to the old readers, and distrusted the new one.

**Cause.** Her program had no key of the source's, and signed an audience entry with no wrap for it. The source then refused every later signer.

**Fix.** No program signs an audience entry that a source with a key could not open.

**Test.** `TestNobodyChangesTheReadersWithoutTellingTheSource`.

**Cost.** She needs the past first. A conversation that this has happened to is mended by naming again an editor whom the source last heard of, who then sets the readers.
