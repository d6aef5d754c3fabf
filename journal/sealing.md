# Sealing documents, and what a source can take back

**The problem.** A running node could read every document, so a seized one could too. The cure had to keep resuming and receipts, hold no
document in memory, and work in a browser.

**Where to seal.** age draws a fresh key for each file, and its nonces count the chunks.

| | resuming | if the file changes between attempts |
| --- | --- | --- |
| seal again at each attempt, from a saved key | needs the original, and age's insides | one key and nonce meet two texts |
| seal again from a fresh key | starts from nothing | safe |
| **seal once, on the way into the outbox** | unchanged | the file is never read again |

The outbox already held an encrypted copy, so the third is one reader in front of another, and nothing after it knows of sealing. Only that
one was built (94dae13). With the real programs, a source was killed 2.5 s into 4 MB, its file was replaced, and after a restart Debian's age
1.1.1 opened the download as the first file. Two documents of 500 MiB are sealed in 0.7 s, and grow by 0.03%. The library adds 42 kB to the
gzipped WebAssembly. Only X25519 recipients are taken, since that age has no others.

**What the server still sees.** The hash of the plain file would confirm a guess, so the offer has that of the sealed bytes. The source keeps the plain
one, to know when a lost document has been sent again. A name could go inside an archive, but then `age` alone would not give editors the file. So it
stays readable, like chat, and the page proposes a blank one. The size stays exact: age has no padding.

**A wrong guess.** It seemed that age would take a reader's `io.ErrUnexpectedEOF` for a short last chunk, and seal a file that was cut off as a whole one.
Only its decryption reads that way. The guard against it was removed, and its test stays.

**Cancelling** is a reset of the stream. A frame on the chat could also have recalled a document that had arrived, but then so could whoever took
the codename. A cancelled upload keeps its turn until the reset is acknowledged, or the next offer could overtake it and be a fifth.

**Voiding** could have been a flag beside the same ID, which would keep editors' links. But a return would still be sent to its cell, and a
beginning would still fail, and each shows that the codename was real. So the conversation moves to another ID, as twins already did.

**No history** could have sent the counts, to keep both ends' numbers alike. "Fourteen documents" is itself history, so the source's numbers
start again. The price is that a reply whose acknowledgement was lost comes twice. With 12 sources choosing while a thief returned and a node
stopped, 6 to 9 were in time in each of four runs, and none of those was ever exposed. The rest were told that their session had failed.
