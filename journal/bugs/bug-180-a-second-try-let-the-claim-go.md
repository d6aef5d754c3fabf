# 180: a second try at beginning let another copy of the program into the folder

**How it showed.** With two copies in one folder, both began, and one swept away what the other had been given to send. The test failed five times in five.

**Cause.** A second try first returns, and is told that the codename is unknown. Clearing that away removed the empty folder, on which [124's claim](bug-124-a-second-copy.md) is held.
The folder that was made next was claimed by nobody.

**Fix.** Giving a try up removes the folder only after an erasure. Otherwise that is left to whoever lets the claim go.

**Test.** `TestASecondTryAtBeginningKeepsOtherCopiesOut`. An attack on this fix found [181](bug-181-two-copies-held-one-claim.md).

**Cost.** None.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
