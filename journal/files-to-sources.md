# A file for a source

Bug 2240: documents went only from a source to the newsroom. An editor's file had to be sealed, signed, read, deleted, exported and recovered as any entry is, with no new store.

## What kind of entry

| | for | against |
| --- | --- | --- |
| a kind of its own in the log | plain to read | Counts, delivery, re-sending after a restore and both ends' chains would each need a third case. |
| a reply whose text holds the offer | no change of format | A text could pass for an offer. A reply cannot be deleted alone, and a file must be. |
| **a reply in the log, with a document's record** | It has a reply's order and delivery, and a document's parts, deletion, export and mending. | A reply with no text now means "see the record". |

We built only the third. It has a kind of its own on the wire and under the signature, so no text can pass for it.

**The parts are in every archive before the entry is filed.** So a file that the editor was told is saved needs no spool, and a source is never offered what cannot be had.
Until then a chore reserves their name, and becomes a sweep if the sending fails or an hour passes. The cost: a sending that is cut off starts again, which is seconds on a newsroom's network.

**The bytes are under AES-CTR, and not age.** The key and the SHA-256 are in the signed text, so the readers of the reply are the readers of the file, and a change of readers needs nothing new.
The size that the source agrees to is exactly what crosses. In return no byte may be used before all have been hashed, which the source must do anyway.

**A download has no record on the desk.** The source opens a bulk stream and writes its offset, and the desk leaves that request unreleased. The stream then says how far it has got, and is saved with the session.
The desk feeds it from the archive a megabyte at a time. `step.request` in [download.go](../lanternpost/download.go) is the only place that asks, and knows how many bytes are to come.

## Measured

One run each, on a local network with no loss and 20 ms of mixing a hop, three cores and a busy machine, at 23aad76e, before any fast downloads:

| | 100 kB | large |
| --- | --- | --- |
| sent by the API | 0.13 s | 100 MB in 4.6 s |
| checked and sent on the editor's page | 0.9 s | 100 MB in 2.4 s |
| fetched and saved in the terminal | 0.7 s | 5 MB in 96 s |
| fetched in Chromium | 1.0 s | 5 MB in 93 s |
| fetched in Firefox | 0.6 s | 5 MB in 93 s |

A file that is too large is refused in 0.4 s by the API, and in 1 s by the page with no script. After it had sent 100 MB, the editor's program had peaked at 532 MiB, and a lone desk at 289.
A download of 3 MB came whole through a SIGKILL of the source and then of the desk.
