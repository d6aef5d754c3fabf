# 3036: With no history, an editor's unfetched file was lost at a return, and nobody was told

**Found by** the outside test of the source's pages. The new device had an empty thread, and the desk still gave the offer as saved.

**Cause.** An offer is a reply. With no history, the desk erases its key to each reply that a device has saved, so that a codename and a seized disk open none.

**Fix.** Both ends are told. A return that does not name the offer files one note for editors, who can send the file again. The source is told at the choice, under each such offer, and on any device that has no history. That last sentence is the same whether or not there was a file.

To bring the offer back was weighed, and not built. The desk would have to keep its key for as long as the file is unfetched, so whoever forced out the codename would get a file that the source had seen and chosen to leave.

**Test.** `TestBothEndsAreToldOfAFileThatNoHistoryLeavesOut`, and the end of `files.test.js`.

**Cost.** The file has to be sent again. A return with no history reads the conversation's records of documents. One new key in a box, `id/unfetched`, which is absent until there is a note. A device names only its 32 newest replies, so a note may be needless.
