# 3501: a folder archive whose mount is dead holds up chat, and the desk can neither stop nor start

**Found by** the outside test of the mends for disks. It is the rest of 3204, and is open.

**How it showed.** With a mount that answers nothing, not even `stat`, a lone desk that was started never served or logged. One that was running held chat for up to 51 s, and did not stop on SIGTERM.

**Cause.** Three uses of the folder are outside `stall.Blocking`: `Place.Open` and `Existing`, `checkMounted` before every request, and `checkRoom`. So the log's put never fails, and only a silent survey counts the archive as down.

**Fix to try.** Put those under `drafts.Read` or `drafts.Change`, with a limit at a start. That was not tried. It needs care, since `checkMounted` is what keeps a copy off the desk's own disk: no answer must neither pass a folder nor refuse it for good, and a `MkdirAll` that is abandoned can still land under the mount point.

**Test.** `TestARequestToADeadMountIsGivenUp`, which is expected to fail.
