# 1016: a PATCH that was refused had opened a restricted conversation

**Found by** the outside test of sealed newsrooms.

**How it showed.** With empty `editors` and a misspelt assignee it got a 400, and the keys were shared for good.

**Cause.** The program signed the audience first, and only the desk checked the rest.

**Fix.** The program checks the rest first, with `Change.Check`. See [one rule for who may read](../who-may-read.md).

**Test.** `TestARefusedChangeOpensNothing`.

**Cost.** One more call to a desk for each restriction. The two parts are still two steps: a fault or a colleague's change between them leaves the first done, and the error says so.

**What lost.** Doing the rest first: a label would then show, for a moment, to those whom the same request shuts out.

**Ended** by [one signed record](../one-signed-record.md).
