# A search is not an all-clear

**The problem.** Eight kinds of file that named their author got a green notice: a PDF's annotation, indirect
`/Author` or compressed XMP, a DOCX's custom properties, a PNG's `iTXt`, a JPEG's comment, a CR3, and a path in a ZIP.
A TIFF of 42 bytes panicked the picture library. A ZIP of 1 MB took 33 s. Our own journal said that the page
"never calls a file safe", and it did: `Checked` meant only that nothing had gone wrong during the search.

**Finding those eight is not the cure,** since there is always a ninth. A result now lists what could not be seen, in
words for that kind of file, and the list is empty only for plain text read to its end. The page has no green notice
at all. The old test for plain text looked at the first 1,024 bytes.

**Search, and not parse,** still. A PDF parser follows the index, and misses the earlier versions that an edited
file holds. And a search for TIFF's header finds EXIF in containers that we have never heard of, which is how a CR3 is read.

**The picture library went.** We could have kept it behind `recover`, but that stops neither a deep recursion nor a
large allocation, and its work cannot be counted. A reader for the two dozen tags that we show is 200 lines. We ran
both on the library's own 133 sample pictures:

| | with the library (817f1e4) | without |
| --- | --- | --- |
| details found | 504 | 555 |
| pictures called checked | 127 | 0 |
| found by the other only | | 28 keywords and 1 place past the limit of 12 of a kind; 1 position, now shown as written |

That comparison caught three mistakes in our first version, which the hand-made files had passed: WebP's EXIF, whose
directory need not follow its header; a phone that writes degrees as text, which we showed as a wrong place; and
ImageMagick's profiles in hexadecimal.

**One budget pays for all work.** There were three limits: on bytes unpacked, on marks and on depth. Overlapping ZIP entries
passed them all, by pointing at compressed bytes that unpack to nothing. Refusing overlaps would mend that case alone.
Now every read, every byte into or out of a decompressor, every mark and every byte parsed is charged, at
about its worst cost in nanoseconds. We count and do not time, so a file gives one answer on every computer.

| on a busy machine, one run each | before | after |
| --- | --- | --- |
| 1 MB ZIP, 10,000 entries that unpack to nothing | 24.5 s | 0.19 s |
| the worst of twelve traps of about 1 MB (`BenchmarkTraps`) | | 1.3 s |
| 500 MB of random bytes, as a PDF | | 3.5 s, and no false finding |
| 500 MB of the dearest mark | | 8.5 s |

The price: by these costs a large archive is searched through only about its first fifth, and a packed file through its
first 32 MB. The result says so. The fuzz target goes around `recover`; it ran 11 million inputs in five minutes, and found nothing.
