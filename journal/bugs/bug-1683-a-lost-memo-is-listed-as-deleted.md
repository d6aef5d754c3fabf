# 1683: a backup takes a memo that the bucket has lost for deleted

**Found by** the test of the fixes to the operator's tools.

**How it showed.** A restore of a spool that was kept from an earlier backup passed that memo by, and a shut-out editor read the conversation.

**Cause.** `listDeleted` lists whatever the bucket lacks.

**Fix.** A list that has a memo also has the checksum of the spool that was saved with it. A restore of any other spool copies those memos, and so leaves a gap. An earlier release takes that line for a name which it does not have.

**Judged on paper.** Never listing a memo is simpler. But then every later restore from that folder would take the safe side, after one loss or one undone deletion, however new its spool.

**Test.** `TestABackupHidesNoLostMemoFromAnEarlierSpool`.

**Cost.** While the list has a memo, a restore also takes the safe side for an earlier spool from after the loss, and for a list that an earlier release wrote.
