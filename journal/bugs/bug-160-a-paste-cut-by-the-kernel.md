# 160: `chat | tee` sent the first 4,095 bytes of a pasted line, and called it saved

**How it showed.** 5,400 pasted bytes arrived as 4,095, and the exit code was 0.

**Cause.** With its output elsewhere, the program leaves the line to the kernel, which drops the excess. [121](bug-121-a-paste-cut-short.md) had mended only its own editing.

**Fix.** What is typed at a terminal is edited by the program, wherever the output goes, so it knows when a line was cut. A mistake is told on that terminal, and the program goes on, as it does with no pipe.
The terminal still translates newlines and sends Ctrl-C, for the sake of the pipe's other end. That took out the limit for a line that the kernel edits, and the wait of [243](bug-243-keys-keep-the-program-from-ending.md).

**Test.** `TestACutLineOfWhichMuchIsRubbedOutIsNotSent`, which was marked, `TestALineThatWasCutIsNotSentWhereverTheOutputGoes` and `TestTheTerminalStillServesTheOtherEndOfAPipeAndIsPutBack`, on a pseudo-terminal.

**Cost.** A few lines for each system, of which only Linux's have been run. Ctrl-Z and Ctrl-\ do nothing under a pipe, as with none. A refused line no longer changes the exit code there.

**Tried before.** Refusing a line of over 4,000 bytes, and leaving the editing to the kernel. One that was cut and then shortened by 95 bytes could not be told from one that was typed so.

**Attacked.** On the real programs, under dash and bash: Ctrl-C, Ctrl-D, input from `/dev/tty`, and a reader that leaves. The last left the terminal raw: [885](bug-885-a-terminal-left-raw.md).
A second reader agrees with the changed tests. The old ones asked that a mistake end the program. The new ask that it is told on the terminal, and that the rest of the paste reaches the newsroom.

**Found by** a tester of the clients, on the real programs.
