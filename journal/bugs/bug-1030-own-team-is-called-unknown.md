# Bug 1030: `/to` called the conversation's own team unknown

**Found by** the outside test of the clients.

**How it showed.** A script that began each run with `/to Legal` failed on its second run.

**Cause.** Names were looked up among the choices, of which there are none once the team is fixed.

**Fix.** They are looked up among all the teams on offer.

**Test.** `TestChoosingATeamAndReadingAFormerEditorsReply`.

**Cost.** None.
