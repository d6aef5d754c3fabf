# Bug 290: a salvage listed an earlier copy of a voided conversation

**How it showed.** A source returned and voided its codename, and a salvage brought the first session back with its frozen head. It was in the inbox, and could be neither opened nor deleted.
So it was if the conversation had been deleted, or if the salvage lost the returning session.

**Cause.** A session is frozen for a successor, and only that ends it. After a salvage there may be none.

**Fix.** Once after each restore, each frozen session with none after it in its line is settled (`newsroom/remains.go`). If a voided conversation names its parts, or began at the same instant, it is that one's copy, and is purged, which removes no parts.
Any other may be a last copy, and goes live again, with a lost entry and a note. One that is in no line is set apart, since its codename may be void. Each freezing counts, so a thaw that is late fails.

**Tests.** `TestAFrozenSessionThatASalvageBringsBackFromBeforeAVoidIsNotListed`, which has lost its mark; `TestAFrozenSessionThatASalvageBringsBackFromBeforeADeletionCanBeDeleted`,
`TestAFrozenSessionWhoseSuccessorASalvageLosesCanBeReadAndReturnedTo`, `TestALateThawLeavesASessionFrozen`.

**Cost.** A call, `newsroom.thaw/1`.

**Limit**, by reading. A copy that has no parts, and whose time of opening has been blurred, cannot be known for one. It is listed apart, with its note, and can be deleted with no harm.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
