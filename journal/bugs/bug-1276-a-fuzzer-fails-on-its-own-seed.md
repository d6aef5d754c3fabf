# 1276: `FuzzSavedBooks` fails on its own seed

**Found by** `make fuzz`, in [the refused work](../refused-work.md).

**How it showed.** It failed at once when fuzzing, and never as a plain test.

**The cause.** Each fuzzing process draws its own keys, and the seed had those of the first.

**The fix.** An input is an edit of the process's own file. It may still replace all of that.

**The test.** `go test ./internal/hop/agent -fuzz FuzzSavedBooks`.

**The cost.** None.
