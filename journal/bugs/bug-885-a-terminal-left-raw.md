# 885: `chat | head` left the terminal raw

**How it showed.** When the pipe's other end left, the program died at its next write. Under dash the terminal then showed nothing that was typed. Bash put it right.

**Cause.** Since [160](bug-160-a-paste-cut-by-the-kernel.md) the program edits the line under a pipe too, and SIGPIPE gave it no time to undo that.

**Fix.** A chat ignores that signal, and stops as at an interrupt. So it also says whether all has arrived.

**Tests.** `TestAChatDoesNotDieOfABrokenPipe` and `TestTheProgramStopsOnceThePipesOtherEndHasLeft`, each of which failed without its half. Both real cases then left the terminal as it was.

**Cost.** A script whose reader leaves now ends with an error too, and not by the signal.

**Attacked** on the real programs: seven cases at a terminal, and a script whose output went to `true`, `head` and `cat`, or was closed. The terminal was put back, none hung, and each script whose reader left ended with an error. The chat starts no program that could inherit the ignored signal.

**Found by** a tester of the fix for 160, on the real programs.
