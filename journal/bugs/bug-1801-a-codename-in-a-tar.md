# 1801: a codename in a Word file in a `.tar.gz` was sent

**Found by** an outside test of the clients, on the real programs.

**How it showed.** The same file alone, zipped or gzipped was refused.

**Cause.** Since [K58](bug-K58-a-codename-deep-in-a-document.md) a tar archive is searched as it lies, which shows nothing of a member that is itself compressed.

**Fix.** After that search, members that are ZIP or gzip files are unpacked too, within the same budget. The others are not, since they would be paid for twice.

**Test.** `TestACodenameIsFoundAnywhereInADocumentsText`, in its case *Word in a tar.gz*.

**Cost.** Those members use up budget, so less may be left for what follows a tar archive inside a large ZIP archive.
