# 077: a test raced a conversation's first words against a second beginning

**How it showed.** `TestBeginningUnderATakenSecretChangesNothing` once gave up waiting for the second session to fail.

**Cause.** Here the test was wrong. Since [102](bug-102-empty-twins.md) a conversation that is still blank gives way to a second beginning. The test only queued its message before it began again,
so the second hello could arrive first. With the message left out, it is the first session that fails and the second that goes on, as documented.

**Fix.** The test waits until the newsroom has the message. Its assertions are the same.

**Found by** the project's own tests, run as a whole.
