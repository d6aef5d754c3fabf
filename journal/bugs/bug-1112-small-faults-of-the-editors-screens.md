# 1112: several small faults of the editors' screens and manual

**Found by** the outside test of the editors' screens.

**How it showed.** A wrong code cleared the form for enrolling, and ticked the box for the past again. An inbox said that a removed key can read. A hung desk was told in Go's words. The steps for a lost laptop left out the one with the enrolment key.

**Cause.** Each had its own.

**Fix.** Those four are mended. These are not: a restriction drops an assignee with no word; rows without keys are blank; a former key's entries open one by one; *All that match* gives no count; an opened export's transcript names documents with `.age`.

**Test.** `TestARefusedEnrolmentKeepsWhatWasTyped` and `TestTheNewsOfAKeyEndsWithItsRemoval`.

**Cost.** None.

**Ended,** but for a search's count (1950). The pages now name a dropped assignee and a row with no key, open a former key's entries at once, and count a view's matches. A transcript names a document as it is once opened.
