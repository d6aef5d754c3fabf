# 1601: a paste answered the terminal's questions

**Found by** the fourth outside test of the clients and connectors.

**How it showed.** A pasted text with the lines `/send FILE` and `yes` sent that file.

**Cause.** A list of three commands was kept from pastes, and questions did not know of pastes at all.

**Fix.** A line that a paste has ended is never a yes or a no. Nor is it a command, but for the two that take paths, which ask first.

**Test.** `TestAPasteAnswersNoQuestionAndMakesNoChoice`.

**Cost.** The lines of a paste that follow a question are refused, each with a message.
