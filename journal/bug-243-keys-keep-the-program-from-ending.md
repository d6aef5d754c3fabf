# 243: `chat | tee` does not end while keys are pressed (open)

**How it showed.** A source gave `/quit`, and half a second later began to type three commands. None was shown or run, and the prompt came after seven seconds.
After a mistyped command, ten presses of Ctrl-C, half a second apart, kept the program running for six.

**Cause.** The fix for [295](bug-295-the-rest-of-a-paste-went-to-the-shell.md) drops all input until a second has passed with none, after any line that ends the program. The terminal is raw meanwhile, so Ctrl-C is a key like any other, and starts that second again.

**Why it is open.** It was found too late for a fix to be tested. The wait could end at Ctrl-C. The fix for 295 stays, since a tip in the shell's history is worse.

**Test.** `TestCtrlCDoesNotKeepTheProgramFromEnding`, marked.

**Found by** a tester of the fix for 295, by reading, and then on the real programs.
