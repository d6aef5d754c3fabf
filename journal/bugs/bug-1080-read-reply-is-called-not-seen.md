# Bug 1080: a reply that was read turns into "Not seen"

**Found by** the outside test of the operator's tools, and the outside check of the record.

**How it showed.** After a voiding, replies that the source had read were `failed` and `unseen`: with two devices, after a restore, after `seal-stored`, and after the upgrade from level 4.

**The cause.** Where the newsroom could not tell what had been shown, it said that nothing had.

**The fix.** A reply is unseen only if no earlier session saved it, and it comes after every reply that the voiding could have named. A voiding that is made again after a restore names none, so the replies that were waiting are *Perhaps seen*.

**The test.** The three in `newsroom/unseen_test.go`.

**The cost.** A reply that an earlier session saved, and never showed, stays *Saved by the source*. Voidings that an earlier release recorded stay as they are, since what they named was not kept.

**The rest.** [The converter](../one-format.md) now narrows those to what is certain. `TestOnlyAReplyThatWasSurelyNotShownStaysUnseen`.
