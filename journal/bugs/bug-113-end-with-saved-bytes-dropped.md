# 113: `End` gave nil though saved bytes were dropped unread

**How it showed.** Behind `Accept`, a restart dropped acknowledged bytes, and `End` gave nil before or after. That also made `TestASourceThatCannotHearOfAResetHasItsSessionFail` unsteady.

**Cause.** A close did not wait for the reading, and an abort counted as agreement to it. 3a7307e made the close wait, and set *cut* after a restart. That left the abort, and a service that itself
reset or closed a stream with bytes unread, as `wick serve` does when its server fails: `End` and `WaitSaved` then gave nil.

**Fix.** An abort takes back a close that is not agreed. Behind `Accept`, whatever drops saved bytes unread sets *cut*, in the same save. `WaitSaved` fails for a stream that was reset.

**Tests.** `TestAnAbortTakesBackACloseThatIsNotAgreed`, `TestEndFailsIfTheServiceResetsAStreamThatItHasSavedAndNotRead`.

**Cost.** A service behind `Accept` that closes a stream without reading all of it has its source's `End` fail.

**Found by** the outside review of 2100203, where it looked at the protocol and the project's own admissions.
