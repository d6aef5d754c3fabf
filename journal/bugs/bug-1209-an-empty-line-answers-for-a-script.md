# 1209: a script's empty line counts as "no"

**Found by** the second outside test of the clients. The document was not sent, "yes" went as a message, and the exit code was 0.

**Cause.** `confirm` took an empty line for a no, as suits a person.

**Fix.** In a pipe it is no answer, and stops the script, as the manual says.

**Test.** `TestAScriptsEmptyLineIsNoAnswer`.

**Cost.** None.

**The outside script** looked for the message before the empty line, which a stopped script keeps for its next run. With one such run added, it exits 0.
