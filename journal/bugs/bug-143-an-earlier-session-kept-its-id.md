# Bug 143: a salvage left an earlier session hidden under its conversation's ID

**How it showed.** A source returned, and the disk lost what that wrote to the first session. After the salvage all looked well. The source then voided its codename, and the first session was in the inbox under it.
An editor deleted that, and the voided conversation's document was gone. If the conversation was deleted instead, it was back at the next start.

**Cause.** The fix for [142](bug-142-a-salvaged-copy-shared-parts.md) passed over two sessions with one ID, since the catalogue hides the earlier. It does so only while the later has that ID.

**Fix.** An ID is divided like a name in the archive. The session with fewer returns is set apart, gives up what they share, and leaves the line. A copy is also held to its owner's restriction ([332](bug-332-a-copy-took-other-editors.md)).

**Test.** `TestAnEarlierSessionThatIsBackAsLiveHasNeitherTheCodenameNorTheParts`, which fails without it.

**Cost.** Editors see a second conversation, with a note. It is not purged, since it may have records that the later one has lost. The check holds every conversation's ID in memory meanwhile.

**Limit**, by reading. Two sessions with one ID and as many returns are left as they are, unless their conversations began at different times ([240](bug-240-a-deleted-one-took-the-codename.md)).

**Found by** a tester of the fix for 142, on the real programs, with chosen records blanked.
