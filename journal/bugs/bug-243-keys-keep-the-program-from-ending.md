# 243: `chat | tee` does not end while keys are pressed

**How it showed.** A source gave `/quit`, and half a second later began to type three commands. None was shown or run, and the prompt came after seven seconds.
After a mistyped command, ten presses of Ctrl-C, half a second apart, kept the program running for six.

**Cause.** The fix for [295](bug-295-the-rest-of-a-paste-went-to-the-shell.md) drops all input until a second has passed with none, after any line that ends the program. The terminal is raw meanwhile, so Ctrl-C is a key like any other, and starts that second again.

**Fix.** That wait is gone. Since [160](bug-160-a-paste-cut-by-the-kernel.md) a mistake at a terminal does not end the program, so the rest of a paste stays with it.

**Test.** `TestKeysDoNotKeepTheProgramFromEnding`. It runs the whole program, in place of the marked test, which called the function that is gone.

**Cost.** What is pasted after a `/quit` of its own can reach the shell, as it can with no pipe.

**Attacked.** On the real programs, a mistake under `> log` was told on the terminal, and `/quit` then ended it. A second reader accepts the new test: it allows longer than the old one's 3 s, but its keys never stop, so the old wait would not end.

**Found by** a tester of the fix for 295, by reading, and then on the real programs.
