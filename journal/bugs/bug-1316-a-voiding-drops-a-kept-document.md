# 1316: after a deletion, a script's voiding drops its document and exits 0

**Found by** the test of the source's fixes, with `/send`, `/reconnect` and `/void`.

**Cause.** The fix of [1035](bug-1035-a-script-that-voids-loses-its-document.md) looked only at documents on their way. A voiding also cancels those that wait to be sent again.

**Fix.** A script's voiding fails if it would cancel any document.

**Test.** `TestAScriptsVoidingDropsNoDocumentThatTheNewsroomLacks`.

**Cost.** Such a script must first give `/resend` or `/cancel`.
