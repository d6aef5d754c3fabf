# 3524: A phone did not say that an editor's file is lost.

**Found by** the outside test of the faces of a source's program. The file was `received`, with no detail.

**Cause.** `messageOf` dropped the state of every offered file.

**Fix.** It drops it only while the file can be fetched. With no history, a phone is no longer told that only it can fetch the file, but to ask for it again.

**Test.** `TestAPhoneSaysWhatHasBecomeOfAnEditorsFile`.

**Cost.** None.
