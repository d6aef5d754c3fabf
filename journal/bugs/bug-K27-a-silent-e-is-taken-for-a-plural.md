# K27: without quotes `cares` found "car", and *All that match* acted on such matches

**Found by** an earlier outside test, and kept as a known issue.

**Cause.** Spanish adds `es` after a consonant, and nothing says what language a tip is in.

**Fix.** Nearly all such pairs in English are a word of one vowel and the same with a silent e. Spanish has few such words, so they are listed, and no other takes `es`. A word of both languages still does: `plan` finds "planes". So *All that match* marks as spam, or sets aside, only what has the words as they were typed, and says how many it has spared.

**Test.** `TestASilentEIsNoSpanishPlural`, `TestANarrowedSearchTakesNoOtherEnding`.

**Cost.** A Spanish word of one vowel that is not in the list no longer finds its plural.
