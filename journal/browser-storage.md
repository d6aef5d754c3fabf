# A disk in the browser

Promise 4 needs a commit that is durable and atomic, and promise 2 needs one owner. A browser has no files, and any number of tabs.

**Where to cut.** A source's storage is a log, a settings file and an outbox, in three packages. An interface with two implementations would have
touched them all, and left the browser's less tested. Go's `os` already calls a JavaScript object for each operation, so we wrote that object: thirteen calls. The log, its encryption,
its recovery and its golden samples are then the program's own. Only the lock on a file needed a stand-in.

**IndexedDB or the private file system (OPFS).** We built only the first. It has transactions, so a rename is atomic and the check of ownership is part of the write.
OPFS promises neither, and its exclusive handles would let a frozen tab lock out the one in use.

**One owner.** A Web Lock alone is not enough. On a phone the first tab is usually frozen, so the lock must be stolen, and that tab may wake and write before it hears.
So the store names its owner, and each transaction checks. The lock only decides what the tabs show. A waiting tab does not take over by itself: it would get the lock
whenever the other was reloaded.

**A wrong guess: that deleting gives room back.** With a quota of 20 MB we sent a document of 40. It was refused and removed, as it should be. But Chromium still counted 34 MB, even after a reload, and so
the conversation could never be opened again, nor erased. By itself, deleting 32 MB of 32 KiB values took Chromium's count *up* to 63. It keeps small values in a log, and compacts
that when it likes. Large values get files of their own, so documents now have pages of 512 KiB, and the same trial leaves 0.16 MB. It is in the test.
`navigator.storage.estimate()` was no help for refusing early: under that quota it said 10 GB.

**Private windows.** Browsers take care that a page cannot tell. So the page always says what a private window does, and says more only when storage is refused outright.
It does not ask for persistent storage, since the permission would be one more trace.

**What is not tested.** A browser killed with SIGKILL keeps what it acknowledged. That `strict` durability survives a power cut is the browsers' word.
