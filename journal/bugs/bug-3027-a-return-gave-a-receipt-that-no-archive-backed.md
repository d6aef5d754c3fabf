# 3027: a return gave a receipt that no archive backed

**Found by** the outside record of clients' requests.

**How it showed.** With an archive down a document rightly had no receipt. A return gave it one, and the sender dropped its copy. A stale restore then lost it.

**The cause.** A session's end spools what has come, and gives the verdict. A return waited five seconds at most for the move to the archives, and then sent that verdict. So did a second offer and a cancellation. The last load of a resumed upload also gave its receipt while earlier parts were still in the spool.

**The fix.** Every frame that gives a source a document's fate takes it from `toldFate` (`lanternpost/internal/conversation/receipt.go`). While a move is owed, that is "unfinished, with every byte saved". A second offer waits on its stream, and the receipt goes when the move is done. The move ends with the log's barrier, for the verdict. A last load waits for any move.

**The test.** `TestNoDeviceHasAReceiptOrAConfirmedChoiceUntilTheArchiveIsBack`.

**The cost.** Until the archives are back, every device shows the document as waiting for its receipt. A move takes one more segment of the log.
