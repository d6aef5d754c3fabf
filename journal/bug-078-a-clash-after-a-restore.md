# 078: the record's judge called a text never sent, which an editor had sent

**How it showed.** Seed 8300 of `restore` broke P27 and P28.

**Cause.** The test was wrong. An editor repeats an `id` with another text, to see it refused. Two such requests straddled the disaster, which freed their ids, so they were rightly accepted.
The judge allowed that, and then did not know the text when it was read back.

**Fix.** It knows that one text, and only in a conversation where such a request may have been accepted after a wipe.

**Test.** The same record, judged again and not run again, holds every promise.

**Cost.** None.
