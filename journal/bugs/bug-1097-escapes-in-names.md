# 1097: the program's page sends `%22` for a quotation mark

**Found by** the outside test of ordinary inputs.

**Cause.** Browsers escape three characters in a file's name, and nothing undid that.

**Fix.** The page undoes them.

**Test.** `TestABrowsersEscapesInNamesAreUndone`.

**Cost.** A name that really has `%22` is read as having the mark. The form does not tell the two apart.
