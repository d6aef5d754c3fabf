# 3227: Editors were never told that a source had their file, if the last acknowledgement was lost and the session replaced.

**Found by** the second outside test of the clients and connectors. The desk had no `fetched`, though the source had saved the file and was connected.

**Cause.** Only the acknowledgement of the download's own stream set that.

**Fix.** In each later session a device asks, for each whole file, for the bytes after the last. The newsroom takes that for the news, and resets the stream, as an earlier release also does.

**Test.** `TestALaterSessionTellsOfAFileThatWasFetched`.

**Cost.** One short stream for each kept file, at each return. A file that is removed before that return stays unreported.
