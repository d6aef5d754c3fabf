# Bug 1522: an open source seals to the safe alone after its editor is enrolled

**Found by** the test of the fixes to the editors' program.

**How it showed.** A conversation from before sealing was kept to one editor, who was enrolled after its source had connected. He could not read what the source wrote later in that run.

**The cause.** The fix for K47 asked for the named editors' keys once in each run, and the answer depends on the key list.

**The fix.** A device asks again at each new list, if the desk's answer binds it or is still awaited.

**The test.** `TestADeviceAsksForTheRestrictionAgainUnderANewList`.

**The cost.** One more introduction for each new list, in such conversations only. A message written just then waits for the round trip. A node that has yet to read the new list answers by the old one, and that answer stands until the next list or run.
