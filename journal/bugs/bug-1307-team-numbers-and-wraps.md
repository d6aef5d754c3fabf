# 1307: a team's number could be used again, and a list published before its wraps

**Found by** reading.

**How it showed.** A new enrolment key could begin from a list that lacked the latest teams. Past an account's quota, the desks took wraps only once they had the list.

**Cause.** Numbers followed the known lists alone, and the quota spared only the stored list.

**Fix.** A new enrolment key passes over 64 numbers, which the personnel record. A program shows the signed list with its wraps, and publishes it only once they are stored.

**Test.** `TestANewEnrolmentKeyUsesNoNumberOfALostList` and `TestAnAccountThatHasStoredAllThatItMay`.

**Cost.** It holds unless over 64 teams were made in the lists that are lost. Past its quota, an account needs upgraded desks to change the list.

**What lost.** Random numbers: each request names every closed team up to the highest.
