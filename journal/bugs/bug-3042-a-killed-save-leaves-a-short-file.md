# 3042: A kill during `/save` left a short file under the real name

**Found by** the outside test of the clients. The next `/save` would not replace it.

**Cause.** It was written under its final name.

**Fix.** It is written as `unfinished-` and a number, synced, and then renamed if the name is free. A link would close the moment between that look and the renaming, but a memory stick has no links.

**Test.** `TestASavedFileHasItsNameOnlyOnceItIsWhole`.

**Cost.** A kill leaves the unfinished file for the source to delete.
