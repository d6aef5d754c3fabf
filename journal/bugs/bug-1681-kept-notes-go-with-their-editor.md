# 1681: notes that are kept from a chosen team are closed for good once their editor leaves

**Found by** the test of the fixes to the editors' program.

**How it shows.** An editor notes and restricts a silent conversation, its source chooses a team, and the account is removed. The safe then finds nothing to open. The same holds, until one joins it, if none of those editors is in the team.

**Cause.** 1406's fix. `keepEarlier` also blanks the log from which a request for the safe is made, and only one of those accounts can release the notes.

**Why the fix stands.** The notes are still stored, and a later fix can open them. What 1406 showed could not be taken back.

**Open.** No fix has been tried, and it has no marked test.

**On paper.** The signature covers the recipients, so a desk cannot strip the team's wrap, and it cannot verify the safe's signature. Each way that was seen needs a change of protocol, or a new kind of hand-over. None was built.

**Narrowed** by [one signed record](../one-signed-record.md#what-is-left).
