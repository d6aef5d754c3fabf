# Sealing messages from end to end

[docs/sealing.md](../docs/sealing.md) specifies what is built. This entry says how it came to be so. The design as it stood before any code is this file at 97b33f47.

## The problem

Root on one desk read every message, note and file name, and could answer as the newsroom. SecureDrop, GlobaLeaks and CoverDrop keep stored messages from a seized disk, so to their newsrooms Wick was a step back.
The aim was more than theirs: live chat that holds against a desk which is running and hostile.

Three things shaped it. A codename alone must bring a history back, so there is no ratchet. A restore or a lost page can take any entry, so each must open by itself. And a source must not fetch keys from the desk, which could
give each source its own, so they come with the network's view.

## The first review, on paper

A model that had not written the design attacked it, and held it against the code. Nothing was run.

| | in the first draft | the mend |
| --- | --- | --- |
| 1 | A fingerprint covered only the signing key. An editor could name a colleague's beside an HPKE key of his own, and read the source after his removal. | It covers both halves. |
| 2 | Programs shared whatever a member could not open. A desk that hid a restriction from a fresh index had the restricted entries shared with the team. | Only a person gives keys. A missing `audience` entry stops an editor's writing. |
| 3 | Programs wrapped old seeds to anyone in the list, so a stolen enrolment key opened all the past. Its replacement kept a swapped identity. | Codes are typed for both. |
| 4 | Entries were sealed as they were written. Offline, that is to a removed editor's key. A new folder has an empty card, which means "not sealed". | They wait for this run's view. |
| 5 | `audience` entries were sorted, so a shut-out editor could put one ahead of the true one. They could name editors outside the source's team. A new device could not judge a former signer. | They are taken as they come, and within the team. |
| 6 | A desk could delete a conversation and bring it back, to clear its pin and audience. | Those are kept. |
| 7 | A new laptop pinned the desk's own source under a nickname that colleagues knew. One forged entry closed a conversation. | The nickname follows the key. Someone who knows it can still imitate it, but not the fingerprint. |
| 8 | An editor was asked to accept an old source's key, with nothing to judge by, and a yes could unseal its history. Editors signed the desk's texts, and a source's flag repeated the desk's word. | Three flags, shares to the source and the swapping of bodies are cut. |
| 9 | Sealed old entries kept their IDs and marks, which are hashes or checksums of their texts. A seized disk could test guesses. | They are erased. |
| 10 | A list expired by the source's clock, so a desk could read that clock from the moment at which the recipient changed. | It goes by the epoch. |
| 11 | Opening on arrival let a desk time a source's machine, and tell a page from the program. | It acknowledges first. |
| 12 | A parent was a bare ID, so a removed editor could fill a gap. A document could be dropped unseen. | Names cover the signer, and documents are parents. |
| 13 | With a history withheld, a second editor's reply raised a false alarm, and the first could be dropped unseen. | One mild notice, with no exception. |
| 14 | Only a desk could publish a removal, and a list could claim any life. | Any node can, and 31 days is the most. |
| 15 | *Reader*, *slot*, *grant* and *staff* already mean other things. | They are *audience*, *wrap*, *share* and *personnel*. |

## What building it changed

A second model reread the design while the code was written, and then read the code. It and the writer found several of these apart.

| the design had | what was wrong | what is built |
| --- | --- | --- |
| Four rules for an `audience` entry. One narrowed the audience to those in both, and one held only in a folder's first history. | Narrowing gains nothing: an honest desk puts changes in order, and a hostile one just keeps the true entry back. It also broke the commonest hand-over. An editor gives a conversation to a colleague and leaves; the source, offline until then, narrowed to nobody, and only the safe could mend that. | One rule: a higher serial, from someone who was named. A signer who has left counts, and both ends say so if that let someone in. |
| The greatest serial could be taken, so recovery won ties, and each entry was remembered against replay. | A list of names for each conversation. | An editor may add 64 at most. Nothing is remembered. |
| An `audience` entry was sealed to the new audience. | An editor who was out for one change could not follow the next, and could not be let back in. | It is sealed to the team. The desk knows the audience anyway. |
| An old serial showed that a source had not learnt of a restriction. | A shut-out editor could get his own entry, of the same serial, to the source first. Nobody was told. | The signed recipients show it. |
| The anchor was signed, but not carried. | The desk drops the introduction at the first message, so a new laptop could not verify a greeting that came before. | It is carried, for 16 bytes. Decrypting and verifying then need no state, and can run outside the session's lock. |
| A name covered the signer and the ID. | The desk could drop a message, and show a deleted document with its ID. | It covers the kind. |
| A document took its parents' place among the heads. | The desk could drop the message before it, and show the document as deleted. | The next entry names both. |
| Each program kept the team of the first message. | If a second device chose one journalist, that journalist's replies went to everybody. | Editors follow a later choice. A device keeps its own. |
| Nothing for notes on a source with no key. | They would have been plain. | They are bound to the conversation's ID. |
| An introduction only if the device knew of no sealed entry of its own. | That made an unasked packet depend on a verdict, and a restore could lose it. | Each session sends one. |
| No plain document after a verified message. | A document travels apart, so an honest one was forged on the day of conversion. | It is shown, marked as not sealed. |

One rule was considered and left out: that a source's waiting messages go only once it has opened any `audience` entry. The desk could time that wait. And a resumed session sends before anything arrives, so it would close only half of the race.

A source's own entry takes its parents when it is written, and not when it is sealed. Otherwise a message that waited offline would claim to follow a reply that its writer had never seen.

## What it costs

[The figures](../docs/sealing.md#what-it-costs) are near the estimates, which were 324 bytes, 0.05 ms to seal and 0.10 ms to open.

The estimate missed a write. A source saves a reply's bytes, acknowledges them, opens them, and then saves the verdict, so a reply costs its disk two writes where it cost one.
With 20 sources, relays and a desk in one process, 2,000 replies took 4.3 ms of CPU each unsealed, and 4.7 ms sealed, in one run each. Packets dominate, so the second write was left as it is.

It also missed the return, which reply blocks limit. A message of 100 bytes is three and a half times as long when sealed, and a history of those takes that much longer. Nearly half of the wrapping, the signer and the HPKE
context, is the same in a run of entries, and a history could send it once. That was not built: a history of 100 entries gains under half a second. The page's program grew by 115 kB, compressed, and its test's bound went from 5.4 to 5.6 MB.

**The introduction told a source from a reader.** It takes a source's first write from 55 to 320 bytes, and a reader wrote one byte. The attack on readers, at opening, with 8,000 sessions on each of two seeds, gave these AUCs.
The likely cause is that the packet has room for one block fewer.

| a source writes | a reader writes | AUC |
| --- | --- | --- |
| 58 | 1 | 0.518 and 0.503 |
| 323 | 1 | 0.561 and 0.558 |
| 323 | 323 | 0.520 and 0.499 |

So a sealed newsroom's readers now write as much as its sources.

## Options that lost

All were judged on paper.

| option | why not |
| --- | --- |
| A key for each conversation, in an entry of its own | It saves some 130 bytes a reply. But a restore or a lost page that takes that entry takes all after it, a removal writes to every conversation, and one unsaved reply's key opens a withheld history. |
| A wrap for each editor, always | Twenty editors cost an opening 3.4 ms and 1.8 kB, and hiring rewrites everything. |
| An old source proves its key by a later proof of its codename, inside the ciphertext | The desk could not forge that, so stored histories could go back to their sources. But any editor who saw the proof could pose as the source, through every revocation. |
| Replies wait until an old source has a key | It would return, find nothing, and have to stay until an editor's program ran. A running desk could pose as it anyway. |
| The list in the masthead | Hiring would need the safe. |
| The list from the desk, in the session | A round trip before the first message, or up to 4 kB in each handshake. The desk could choose a list for each source, and nobody would see it hold one back. |
| An enrolment key for each administrator | A desk could hide one's removal from another, who would renew the old list for ever. |
| Refusing tips once the list expires | An administrator's long holiday would close the line. |
| ML-KEM with X25519 | It is quick enough (302 µs to seal). But a key has 1,216 bytes, so a list holds three, and each reply grows by 2.2 kB. It can be a later format. |
| One signing key for all editors | It hides who wrote from editors too, and each removal casts doubt on every earlier reply. |
| A MAC in place of the signature | Any recipient could write as the source, or as a colleague. |
| One hash chain, or signed positions | Writers would have to agree on the order first, which is a round trip, and each restore would fork it. A hash of a parent also lets a withheld text be guessed. |
| A double ratchet, or MLS | A codename alone must bring the history back, and so must the safe. That undoes what they add. |
| age for each entry | It has no associated data, and costs X25519 for each recipient of each entry. |
| Decrypting in the desk's pages, or sealing on arrival | Neither holds against a desk that is running. |

## A reply's second write

Sealed, `newsday`'s median rose from 0.89 to 0.95 s, and its p99 from 1.92 to 2.01 and 2.07. A source wrote each reply twice, as it came and with its verdict, and the lab's 40,000 share one disk with the desks.
Opening before the first write would let a desk time a source's machine. But a verdict follows from the saved bytes and keys, and a run already opens what the last one left. So it now waits for the next write (`Tx.Defer`).
