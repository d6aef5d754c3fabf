# 703: voiding said that documents were cancelled, and sent them

**How it showed.** A source who was offline chose a file, and then voided its codename, on the word that documents on their way are cancelled. The newsroom got all of it.

**Cause.** They were cancelled only once the newsroom had saved the choice.

**Fix.** They are cancelled in the first step, before the choice is written. The question now also says that one which has all left may arrive, since the folder that would say so is erased.

**Test.** `TestVoidingCancelsDocumentsBeforeTheNewsroomHasAnswered`. **Cost.** A voiding that is given up has cancelled them too.

**Attacked.** On the real programs, offline and online, the newsroom did not get the document. By reading, a voiding that fails because the session has ended has cancelled them too.

**Found by** a tester of the clients, on the real programs.
