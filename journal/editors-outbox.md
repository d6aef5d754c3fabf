# An editor's file outlasts a kill

**The problem (2595).** A file was only ever in memory on its way to a desk. After a kill of the editors' program nothing said that it had been tried, and after a kill of the desks the editor had to choose it again.

| option | | |
| --- | --- | --- |
| Go on from an offset. | on paper | The desk would need a record of each unfinished file, a call to ask for it, and a rule for a change of readers meanwhile. It saves 2.4 to 4.6 s for the largest file on a newsroom's network, and up to 80 s at 10 Mbit/s. |
| Keep the bytes in the index. | on paper | That file never shrinks, may be deleted at any time, and fails for good after one full disk. |
| **Keep the file, and send it again by itself** | built | The servers do not change. A desk already files a repeated id once. |

So what resumes is the sending, and not the stream: each try starts at the first byte, sealed to the readers of that time.
The bytes are in `outbox`, under a key that the file of keys has with the rest of the request, as it has a reply to many. The bytes are written first and removed last, and each start removes any that have no key.

The caller is told 503 with "it goes by itself", and the page then offers no *Discard*, which would not stop it. The inbox names each file that waits, and says how it ended.

**What stays.** A desk's own page, in a newsroom that does not seal, has no disk of the editor's: the browser shows the failure, and the file is chosen again. The parts that a killed desk had put stay in the archives for an hour.
