# 698: a copy that a salvage's checks had kept could be left with a voided codename

**How it showed.** A salvage left a later session that had yet to tidy, and was on its way to voiding the codename. It had lost a document, so [695](bug-695-other-ways-to-purge-an-only-copy.md) had the earlier session go live, hidden behind it.
The later then left the codename. They shared no parts, so nothing set the earlier apart, and the codename led to it.

**Cause.** `rescue` asked whether the later session had voided the codename, and not whether it was doing so.

**Fix.** It asks both.

**Test.** The case "untidy and voiding" of `TestAnOnlyCopyIsKeptWhateverHasBecomeOfTheSessionThatCopiedIt`, which fails without it.
It was not shown on the real programs: there the later session had tidied before the voiding came, and the copy was set apart with or without this fix.

**Cost.** None.

**Still open.** A deletion that begins after the copy has gone live, and ends before the same checks set it apart, leaves it the codename: `TestARescuedCopyGivesUpACodenameWhoseConversationIsDeletedDuringTheChecks` is marked.
A voiding then does no harm if there is an archive, since both sessions have the conversation's key: `TestARescuedCopyGivesUpACodenameThatIsVoidedDuringTheChecks`. By reading, with no archive it does the same as a deletion.

One fix was weighed, and not tried: to set every copy apart as it goes live. It would be listed while it still shared parts, and to delete it then would destroy the later session's documents. The step that thaws it would have to give those up too.

**Attacked.** What is left was shown in a test, which takes the checks' first step by hand. On the real programs only a deletion before the salvage was tried, and the codename was then not listed.

**Found by** a tester of the fix for 695, by reading, and then in a test.
