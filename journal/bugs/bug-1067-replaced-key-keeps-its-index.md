# Bug 1067: a replaced key's program keeps what is deleted

**Found by** the outside test of sealing.

**How it showed.** The first of an editor's two computers kept a deleted and a restricted conversation.

**The cause.** A program whose key is former fetches nothing, and only a fetch dropped a row.

**The fix.** It empties its index. It shows nothing from there any more, and once its account is removed no desk tells it of deletions.

**The test.** `TestAReplacedKeysProgramDropsWhatIsDeleted`.

**The cost.** None: a former key cannot be enrolled again.
