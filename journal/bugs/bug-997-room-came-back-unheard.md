# 997: a handler that waited to write over 3.75 MiB might not hear that it could

**Cause.** A session looks for room each second while its allowance is less than a step. Since the fix for [951](bug-951-unread-downloads-starved-the-rest.md) a stream has only three quarters of that allowance. So while it was between 5 and 6.7 MiB, nothing looked.

**Fix.** The three quarters are held against a step.

**Test.** `TestAHandlerThatWaitsToWriteAWholeStepHearsOfRoom`, which fails without it.

**Cost.** Sessions with bulk streams begin to look a little sooner, as the spool fills.

**Found by** a tester of the fix for 951, by reading.

**Attacked** by reading only. Nothing was found.

**Attacked** again, on the real programs. A handler waited for 4.95 MiB with room for 4.5, in a spool of 256 MiB that was then emptied. It wrote after 178 s, once the spool had shrunk. With the fix taken out it was not called again in 200 s, though the spool was empty by then.
