# 218: a search missed words that were there, and names were garbled

**How it showed.** `roundup` missed "Roundup™", `vertrag` a word with a soft hyphen, `company` "companies", and `MP` "MPs". A Hebrew hyphen joined its words. Curly quotes made no phrase. A name with combining marks showed underscores, and one of 250 bytes could not be unzipped from an export.

**Cause.** Signs came apart into letters, unseen characters became spaces, and the range of Hebrew accents has punctuation in it. The rest were rules that nobody had written.

**Fix.** Each has its rule. A name keeps its marks, and loses its middle when it is saved, if it is over 190 bytes.

**Test.** `TestSearchFindsWordsAsTheyArePastedAndTyped`, `TestADocumentKeepsItsNameAndCanBeSavedUnderIt`.

**Cost.** Each node makes its sketches again, and searches are slow until then. A word without quotes finds a few more that are near it, as `plan` always found "plane": nothing says what language a tip is in, and a miss is the worse fault.

**Found by** a tester of the clients, on the real programs.
