# 1028: past 40,000 wraps, enrolling with the past succeeded and gave none

**Found by** the outside stress test.

**How it showed.** A 204, and the newcomer had no key to earlier tips.

**Cause.** The wraps were stored in the background, which passes over a refusal so that the list still goes.

**Fix.** Enrolling checks that the desks have them, and otherwise says that a colleague must share the past.

**Test.** `TestAnAccountThatHasStoredAllThatItMay`.

**Cost.** One more reading of the key store for each enrolment. The quota stays, and the manual states it.

**What lost.** Lifting the quota: any editor could then fill the store.
