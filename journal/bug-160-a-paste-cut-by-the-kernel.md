# 160: `chat | tee` sent the first 4,095 bytes of a pasted line, and called it saved

**How it showed.** 5,400 pasted bytes arrived as 4,095, and the exit code was 0.

**Cause.** With its output elsewhere, the program leaves the line to the kernel, which drops the excess. [121](bug-121-a-paste-cut-short.md) had mended only its own editing.

**Fix.** A line of over 4,000 bytes from a terminal is not sent, which leaves room for its last words to have been rubbed out. As any mistake does there, that ends the program with an error, since nobody may see the output.

**Test.** `TestALineThatTheKernelCutIsNotSent` and `TestACutLineWhoseLastWordsAreRubbedOutIsNotSent`, on a pseudo-terminal.

**Cost.** Such a line holds 4,000 bytes. A pipe or a file has no such limit.

**What is left.** A line that was cut and is then shortened by 95 bytes or more, before Enter, cannot be told from one that was typed so: `TestACutLineOfWhichMuchIsRubbedOutIsNotSent` is marked.
At first one Backspace was enough, as a tester of this fix showed.

**Not taken.** Editing the line in the program here too. That takes the terminal out of its usual mode while the other end of the pipe is writing to it, and Ctrl-C would no longer reach that program.

**Found by** a tester of the clients, on the real programs.
