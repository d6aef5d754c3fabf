# 1361: a script's `/void` erases a message that waits to be sent again

**Found by** the test of the mends to a source's team and voiding.

**Cause.** The script's voiding looked only for documents that it would lose.

**Fix.** It also refuses for a message that this run has failed to deliver.

**Test.** `TestAScriptsVoidingDropsNoMessageThatItHasJustGiven`.

**Cost.** A second run does void, since the first has told of the message and exited with 1.
