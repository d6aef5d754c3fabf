# 3054: A file that was held up stopped all its editor's writing in that conversation

**Found by** the outside test of the newsroom's logic, with an archive down. A slow uplink did the same.

**Cause.** A write kept the conversation's turn until a desk had answered, which for a file is the whole upload.

**Fix.** A file gives the turn up once it is sealed. The desk refuses it if the readers have changed meanwhile, and it is then sealed again.

**Test.** `TestAFileThatIsHeldUpHoldsUpNothingElse`.

**Cost.** A reply may overtake a file, and a restriction has the file sent again.
