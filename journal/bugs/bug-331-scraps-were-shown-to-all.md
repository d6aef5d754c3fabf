# Bug 331: a salvage showed scraps of a restricted conversation to every editor

**How it showed.** A restricted conversation was deleted. The disk lost the deletion of its document's record. After the salvage, an editor from whom it had been kept saw the document's name. A page would show its messages.

**Cause.** The fix for [116](bug-116-salvage-loses-a-head.md) makes a conversation of records that have no head. A restriction has a record of its own, but that had been deleted too.

**Fix.** Nothing tells such scraps from those of a conversation that is lost. So one with no restriction is restricted to the name `salvaged`, and the salvage's note says so.
An administrator can invite that name. That is no new power, and is in the audit log.

**Test.** `TestScrapsOfADeletedConversationAreNotShownToThoseItWasKeptFrom`, which fails without it.

**Cost.** A step for an administrator before anyone sees scraps.

If the conversation's place in its line was back too, it was still shown to all: [333](bug-333-a-place-came-back-too.md).

**Found by** a tester of the fix for 116, on the real programs, with chosen records blanked.
