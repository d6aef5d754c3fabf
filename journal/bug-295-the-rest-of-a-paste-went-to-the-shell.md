# 295: `chat | tee` left the rest of a paste for the shell

**Found by** a tester of the fix for 160, on the real programs.

**How it showed.** A source pasted three paragraphs, the first of 5,400 bytes. The program refused that one and ended. The shell ran the other two as commands, and wrote them to its history.

**The cause.** With its output elsewhere, the program ends at any mistake, and the terminal gives what it still holds to the next reader. The fix for 160 made a long paragraph such a mistake.

**The fix.** When a line from such a terminal ends the program, it first reads and drops all that follows, until a second has passed with nothing.

**The test.** `TestTheRestOfAPasteIsNotLeftForTheShell`, which fails without the fix.

**The cost.** That way out takes a second longer, and a command that is typed in that second is dropped.

**Its limit.** A paste that pauses for longer, or that is under way when something other than a line ends the program, still reaches the shell, as with any program.
