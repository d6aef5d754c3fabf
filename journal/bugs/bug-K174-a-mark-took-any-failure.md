# K174: a marked test took any failure for its bug

**Found by** the outside reading of the project's tests.

**Cause.** `known.Bug` looked only at the exit code, so a test whose rig had broken still "showed" its bug.

**Fix.** A mark names the words of its failure, and every message of the test must have them. A panic, a timeout, a data race or any other message fails the test. That holds for `known.Sometimes` too, which alone may also pass.

**Test.** `TestVerdicts`.

**Cost.** A marked test can log nothing, since Go's output does not tell a log from an error.
