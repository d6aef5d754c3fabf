# 3221: A conversation with a large file from an editor could never be exported

**Found by** the outside test of the clients, on a link of 10 Mbit/s.

**Cause.** An export first tries each document within 20 s, and the program reads all of an editor's file before it gives any.

**Fix.** A trial asks only for the file's start. A connection is broken only once the export has begun, so an earlier failure has words.

**Test.** `TestAnEditorsFileIsDownloadedAndExportedOnASlowLink`.

**Cost.** None.
