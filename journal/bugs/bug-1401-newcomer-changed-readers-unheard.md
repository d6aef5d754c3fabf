# 1401: after a newcomer changed the readers, the source's tips reached nobody

**Found by** the third outside test of the clients.

**How it showed.** An editor with no past passed a conversation on. Its source went on sealing to the old readers, and distrusted the new one.

**Cause.** Her program had no key of the source's, and signed an audience entry with no wrap for it. The source then refused every later signer.

**Fix.** No program signs an audience entry that a source with a key could not open.

**Test.** `TestNobodyChangesTheReadersWithoutTellingTheSource`.

**Cost.** She needs the past first. A conversation that this has happened to is mended by naming again an editor whom the source last heard of, who then sets the readers.

**What is left** is a conversation that an earlier release did this to. Three mends on the device were weighed, and none was built. Holding tips until the readers are set again loses more: the new reader needs the safe either way, and the tip would wait on a device that may never come back. Sealing to the safe alone shuts the old readers out, and lets a desk strand any conversation by taking the wrap off an entry. Asking the desk who reads lets it choose the readers. What could work is to show the source the desk's list, and have the person confirm it. That needs a question in the terminal and both pages.
