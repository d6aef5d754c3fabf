# Bug 1015: after 128 changes of readers, a return sealed to the whole team

**Found by** the outside test of sizes and stress.

**How it showed.** With no history, a new device said "Sealed to all the editors" of a restricted conversation.

**Cause.** A desk keeps the last 64 audience entries, and a device ignored any whose serial was over 64 ahead of its own.

**Fix.** Where a history has holes, an entry that begins a full run of 64 may be further ahead. Any other entry is bound as before.

**Test.** `TestAReturnFollowsTheAudiencesThatTheNewsroomHasKept`.

**Cost.** None in time. A device that has a restriction still believes only those whom it names. If the conversation passed to others in the entries that were dropped, it keeps the old readers.
