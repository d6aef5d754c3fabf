# 078: the record's judge called a text never sent, which an editor had sent

**How it showed.** Seed 8300 of `restore` broke P27 and P28.

**Cause.** The test was wrong. An editor repeats an `id` with another text, to see it refused. Two such requests straddled the disaster, which freed their ids, so they were rightly accepted.
The judge allowed that, and then did not know the text when it was read back.

**Still open,** with no test. The judge is as strict as it was, and can raise this false alarm again.

**What failed.** 0075812 let that text pass after any earlier wipe, in any number of copies. The record then held, but a clash that was wrongly accepted long after a restore would have passed too. It was taken back.

**Left to try.** Require a wipe between that id's first write and its clash, allow one copy for each such id, and test both.
