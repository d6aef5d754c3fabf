# The editors' program

[end-to-end.md](end-to-end.md) has the protocol, and [editor.md](../docs/editor.md) the present figures. This is how the program was shaped around it.

## Search scans, and has no inverted index

A page or a search must take under a second with 100,000 conversations. The plan was an inverted index in memory, with each phrase confirmed by opening its candidates.

| option | judged | |
| --- | --- | --- |
| an inverted index in memory | on paper | A phrase of common words opens every conversation. A source may write 64 MiB of random words, so a flood fills the laptop's memory. |
| the texts in memory, as words or their numbers | on paper | The same flood. |
| a Bloom filter of words, pairs and prefixes for each conversation | on paper | About 900 bytes each, and a second mechanism to confirm with. |
| decrypt and scan flattened texts on the disk | built | Memory has only the rows. No search is much dearer than another. |

It costs disk: 11 kB for a conversation of 1.6 kB, of which the flattened texts are about 4 and the entries' JSON most of the rest. A cold cache was not timed.
The plan had XChaCha20-Poly1305 and hashed IDs as keys. AES-GCM is quicker to scan, and slots in order of arrival keep a catching-up's writes together. Neither was timed against the plan.

`BenchmarkHundredThousand`, on two cores, for searches that find nothing:

| | word | prefix | phrase | word and phrase |
| --- | --- | --- | --- | --- |
| first version | 321 ms | 613 | 1,064 | 869 |
| now | 209 | 279 | 403 | 566 |

Three changes came between, and were not timed apart: a term whose two wordings are the same is sought once, a text whose two are the same is stored once, and the scan looks for a term's first letter and not its leading space.
The later texts are harder, since three in five have an apostrophe. The machine was busier in the first run, so part of the gain is not the code's.
With a compiler on the same two cores, the last two searches took 1.7 and 2.4 s through the API, over several pages.

## A conversation's page asks the desk

The index could answer alone. But times, deliveries and the audit log are the desk's, and a time kept here would outlast the newsroom's blurring. So the index keeps verdicts and texts by position, and a page joins those to the desk's answer.
The first version showed whatever stretch the desk gave, so a desk could hide verified entries from a page or an export. A review found that, and a stretch is now held to what was asked for and to what the program has.

The cursor is not saved. A census of 100,000 takes about a second, and nothing then depends on what a crash has lost. So the index is written once a second, and no reply waits for it.

## A reply names how much its writer knew

A reply is sealed from the index, so that it costs one call. The index is a moment behind, so a reply just after a colleague's restriction went to the old audience, with an honest desk.
Fetching first would double the calls, and leave a gap. Now the message says how many entries its writer had. The newsroom refuses it if an audience entry is later, and the program seals it again.

Through the API to a real desk in one process (`BenchmarkReply`), a reply took 60 ms whether one script wrote or 32, with a p99 of 67 and 75 ms. The same desk was not timed without the program.

## The port's secret is in the host's name

A hostile desk has every sign-in, so a sign-in cannot guard the port. A secret path, as sources have, would have touched every link of the desk's pages. A cookie for 127.0.0.1 goes to any local user's port.
`SECRET.localhost` scopes the cookie, and needs no change to the pages. It needs a browser that resolves such names itself: Firefox and Chromium do, and Safari was not tried. Scripts have the secret in the path.

## The safe goes by recipients

Whoever asks chooses what is in the request, and can leave out audience entries or sign one. So the safe gives an entry's key only if its signed recipients have a key of that account or of its teams.
All else needs `--hand-over`, after a run that lists it. Two mends came from a review and from `record`:

- A team's number is the first two bytes of its seed. Otherwise later personnel could call a journalist's key team 0's, and the safe would give it to any editor.
- `--hand-over` at first always replaced the audience. It now leaves one that has the editor.

`record` also found that a search passed over what a former editor had written, which on a new laptop is all of one's own notes.
