# 3096: Enter sent a file with hidden details, though *Do not send it* was highlighted

**Found by** the outside test of the editors' screens: change the name of a `.docx` that names its author, and press Enter.

**Cause.** Enter presses a form's first button, whichever looks primary. That was *Send it as it is*.

**Fix.** A file with findings has a first button that is disabled, so Enter does nothing. Making *Do not send it* the first would have let Enter drop the chosen file. A sweep of the other forms found none whose first button discloses or destroys.

**Test.** `lanternpost/browsertest/shown.test.js`. **Cost.** None.
