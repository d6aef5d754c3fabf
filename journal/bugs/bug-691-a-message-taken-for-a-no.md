# 691: a message was taken for a "no", and dropped

**How it showed.** A pipe gave `/send` with two files, one `yes`, and a tip. The tip answered the second question. Neither it nor that file was sent, and the exit code was 0.

**Cause.** Anything but a yes was a no.

**Fix.** Only a no or an empty line is. A person who types anything else is told, and asked again. A pipe fails.

**Test.** `TestAMessageIsNotTakenForAnAnswerInSilence`, which fails without it. The first case now passes on the real programs.

**Cost.** A script that declined with some other word now stops there.

**Attacked** on the real programs, through a pipe, with capitals, spaces, a carriage return and an empty line. Each was taken as meant.

**Found by** a tester of the source's program, on the real programs.
