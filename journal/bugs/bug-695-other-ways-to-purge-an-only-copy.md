# 695: a salvage's checks had five more ways to drop the only copy of what a return had copied

This is what was left of [650](bug-650-a-frozen-session-had-the-only-copy.md).

**How it showed.** The disk lost a later session's copy of a document, and the deletion of the earlier one's. No editor could then get the document if the later session had voided the codename, was itself frozen, or had
its head made again from before it tidied. Nor if the earlier had lost its head. In tests, the same befell messages that the later had folded past, and a scrap.

**Cause.** Only one of the places that purge or pass over an earlier session asked what it had.

**Fix.** All now ask `rescue`, which also reads what the later has folded. The step that thaws a copy holds it to the later one's restriction, and sets it apart if the codename may be void.

**Tests.** `TestAnOnlyCopyIsKeptWhateverHasBecomeOfTheSessionThatCopiedIt`, `TestAnOnlyCopyIsKeptThoughTheLaterSessionHasFoldedPastItsLoss` and `TestAScrapIsShownIfTheSessionThatCopiedItHasLostSomeOfIt` fail without it.
The five shapes that had lost the document on the real programs were run again. Each kept it, from all but the editors who had had it.

**Cost.** Each return reads the spool once more as it tidies. If the archive cannot be read during the checks, a copy that has nothing of its own may be shown apart.
`newsroom.thaw/1` has two more fields, which a desk of the earlier build passes over: upgrade all desks before a salvage, or after its checks.

What was left is [697](bug-697-a-scrap-behind-a-fold.md).

**Found by** the author of the fix for 650, by reading, and a tester of that fix, on the real programs, with chosen records blanked.

**Attacked** on the real programs, with chosen records blanked: on three desks, and with a later session that was half way through voiding, or deleted. No codename came back, and no copy was shown to an editor who had not had it.
The copy of a deleted conversation comes back apart, with the restriction that it had at the return. Reading found [698](bug-698-a-rescued-copy-kept-a-voided-codename.md), and no new way for a session to stay frozen.
