# K58: a codename deep in a file, or in a Word document, went to the newsroom

**Found by** reading the manual against the promises.

**Cause.** Only a file's first 64 kB were searched, as they lay.

**Fix.** The search for hidden details already unpacks files, within a budget. It now also gives out their text, in passages that overlap, and each is searched. A passage that merely consists of one of the words is let go, which a message is not.

**Test.** `TestACodenameIsFoundAnywhereInADocumentsText`, whose eight kinds of file all failed before.

**Cost.** A text or an archive is read once more before it goes.

**What is left.** Pictures, PDFs, old Office files, and what lies beyond the budget in a large archive. A PDF's text is mostly numbers of glyphs, which only its fonts explain.

**Attacked.** A tar archive, and a log with colours, were taken for no text. Both are now searched.
