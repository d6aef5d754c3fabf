# 1037: a waiting document vanishes if another device sent its bytes under another name

**Found by** the outside test of the clients.

**Cause.** A name that was still sealed counted as the same name, so the copy was given up.

**Fix.** A copy that can still go is given up only for a name that is known to be the same.

**Test.** `TestAWaitingDocumentGoesThoughAnotherDeviceSentItsBytesUnderAnotherName`.

**Cost.** A source who sends one file under one name from two devices may now have it arrive twice.

**What was tried.** On paper: opening the names first. Verdicts wait for the end of a return, which is when this is decided.
