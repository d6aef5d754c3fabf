# 698: a copy that a salvage's checks had kept could be left with a voided codename

**How it showed.** A salvage left a later session that had yet to tidy, and was on its way to voiding the codename. It had lost a document, so [695](bug-695-other-ways-to-purge-an-only-copy.md) had the earlier session go live, hidden behind it.
The later then left the codename. They shared no parts, so nothing set the earlier apart, and the codename led to it.

**Cause.** `rescue` asked whether the later session had voided the codename, and not whether it was doing so.

**Fix.** It asks both.

**Test.** The case "untidy and voiding" of `TestAnOnlyCopyIsKeptWhateverHasBecomeOfTheSessionThatCopiedIt`, which fails without it.
It was not shown on the real programs: there the later session had tidied before the voiding came, and the copy was set apart with or without this fix.

**Cost.** None.

**A second way.** A deletion that began after the copy had gone live, and ended before the same checks set it apart, left it the codename. That could be minutes.
`rescue` now sets the copy apart in its very next call, and takes the later session's parts from it in that step. It goes by the later session as it was before, so a deletion or a voiding in between changes nothing.
`TestARescuedCopyGivesUpACodenameWhoseConversationIsDeletedDuringTheChecks` and `TestACopyIsSetApartWithNoneOfTheLaterSessionsParts` fail without it.
Of several copies the earliest is now checked first, or one that had just been set apart could be taken for the latest: `TestTheEarliestOfSeveralCopiesIsCheckedFirst`. It costs a few reads for each copy that is kept.

**Still open.** The two calls are two commits. If the desk that makes them stops between them, and the conversation is deleted before any desk's checks have divided the parts, the copy keeps the codename:
`TestACopyWhoseRescueIsCutShortGivesUpADeletedConversationsCodename` is marked. By reading, with no archive a voiding then does the same.

**What lost.** One step would close that, but `newsroom.thaw/1` would have to carry the names, and the protocol is frozen. The rest were weighed by reading.
To set the copy apart first, and take the names second, turns the same crash into a loss: whoever deleted the copy would destroy the later session's documents.
To refuse deletions and voidings until the checks are done would refuse them for as long as one session fails its check.

**Attacked.** The second way and what is left were shown in tests, which take the checks' first step by hand. On the real programs only a deletion before the salvage was tried, and the codename was then not listed.

**Attacked** again, in tests only, with three sessions of one codename. Setting a copy apart at once had caused [646](bug-646-a-first-copy-was-taken-for-a-later-one.md), which is mended.
The tests of the second way fail without its fix.

**A second reader** of the marked test: the old one lives on unmarked, with the same steps and demands, so it is as strict. The new one makes the first call by hand, so a fix that joins the two calls must rewrite it.
The test of a voiding no longer met a copy that was still hidden. `TestACopyWhoseRescueIsCutShortGivesUpAVoidedCodename` has that case again.

**Found by** a tester of the fix for 695, by reading, and then in a test.

**Mended** with [permanent names](../permanent-names.md). A return copies nothing, so there is no copy to rescue. `TestASalvageThatUndoesAVoidingHeedsItsMemo`, `TestADeletedConversationThatIsBackLeavesTheCodenameToANewOne`.
