# 295: `chat | tee` left the rest of a paste for the shell

**Found by** a tester of the fix for 160, on the real programs.

**How it showed.** A source pasted three paragraphs, the first of 5,400 bytes. The program refused that one and ended. The shell ran the other two as commands, and wrote them to its history.

**The cause.** With its output elsewhere, the program ends at any mistake, and the terminal gives what it still holds to the next reader. The fix for 160 made a long paragraph such a mistake.

**The fix.** A mistake at a terminal no longer ends the program: see [160](bug-160-a-paste-cut-by-the-kernel.md). The rest of the paste is taken line by line, as with no pipe.
At first the program dropped all input until a second had passed with none, which brought [243](bug-243-keys-keep-the-program-from-ending.md).

On every way out, the program now reads to the end of a paste that is under way, and flushes the terminal. A marked paste has ten seconds for that. An unmarked one ends at a pause of 0.1 s, or after a second, so keys cannot hold the program. In a marked paste, a line of `/quit`, `/erase` or `/void` is refused.

**The tests.** `TestAPasteThatIsUnderWayEndsWithTheProgram`, `TestALineOfAPasteDoesNotEndTheProgram` and `TestTheRestOfAPasteIsNotLeftForTheShell`, which fail without the fix.

**Its limit.** Leaving takes 0.1 s longer. A paste that outlasts those times, or a program that is killed outright, still leaves keys for the shell.
