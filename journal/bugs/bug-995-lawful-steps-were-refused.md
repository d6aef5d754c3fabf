# 995: the fix for 950 refused steps that the store had always taken

**How it showed.** A step that deleted 40,000 small records failed, and was told to split itself. So did one that put 5,000 of 1 KiB. The earlier build saved the first, and a handler that does so would have failed for ever.

**Cause.** The fix for [950](bug-950-a-step-of-many-small-records.md) held the store's count against the step's 5 MiB, though the store takes 8.

**Fix.** A step has two limits. Its own bytes are held to 5 MiB, as before. By the store's count it may have 7 MiB, less up to one that earlier steps have left for the same pass.

**Test.** `TestAStepOfNearly5MiBInSmallRecordsIsSaved`, which fails without it. The 40,000 deletions are saved again on the real programs.

**Cost.** Between 6 and 7 MiB by the store's count, a step may fail only while others wait to be saved. From 7 to 8 it is refused, where it was saved if little had arrived meanwhile.

**Found by** a tester of the fix for 950, on the real programs.

**Attacked** by reading, and in a test at the new limit. Steps of 47,800 empty records, and of 14,400 of 355 bytes, were saved, and one of 47,900 failed alone. Such a step was not tried beside an upload.
