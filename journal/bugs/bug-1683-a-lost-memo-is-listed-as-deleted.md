# 1683: a backup takes a memo that the bucket has lost for deleted

**Found by** the test of the fixes to the operator's tools.

**How it shows.** A restore of a spool that was kept from an earlier backup passed that memo by, and a shut-out editor read the conversation.

**Cause.** `listDeleted` lists whatever the bucket lacks.

**Open.** No fix has been tried, and it has no marked test.
