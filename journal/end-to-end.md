# Sealing messages from end to end

**This is a design. None of it is built.** [secrets.md](../docs/secrets.md) says what is true today: root on one desk reads every message, note and file name, and can answer as the newsroom.

In short: each entry is signed by its writer, and then encrypted so that it opens by itself. Sources find the keys in the network's view. Editors hold theirs in a program on their own machine. The desk files bytes.

    root ──signs──▶ masthead: the recovery key      charter: the enrolment key
    enrolment key ──signs──▶ key list: teams' keys, editors' fingerprints ──▶ desk ──▶ authorities ──▶ every source and editor
    source ── entry, sealed to a team ──▶ desk ──▶ editors' program ── entry, sealed to the team and the source ──▶ desk ──▶ source

## The adversary

He runs every desk, with every key that a server has, the archive and all later backups. He can be any number of sources, and may have the keys of an editor who was removed or shut out.
He must not read a text or a document's name, or write as an editor or as an existing source. If he changes, moves, repeats or reorders an entry, or leaves out one that a later entry follows, the reader is told.

He can always stop, delay or delete. **A conversation whose end he holds back looks like silence.**
Trusted are the safe, the holder of the enrolment key, a conversation's readers and their machines, the source's program, and a majority of the authorities.

## Keys

Integers are big-endian. `D(seed, x)` is HKDF-Expand(SHA-256, seed, "lanternpost seal 1 " ‖ x, 32), and `L(x)` is "lanternpost seal 1 " ‖ x ‖ 0x00.
HPKE is Go's `crypto/hpke` in base mode, with DHKEM(X25519), HKDF-SHA256 and ChaCha20-Poly1305. `Box(key, data, text)` is ChaCha20-Poly1305 with a zero nonce, under a key that is used once.

A **seed** of 32 bytes gives an Ed25519 key from `D(seed, "sign")`, and an HPKE key from DeriveKeyPair(`D(seed, "open")`). An **identity** is the two public halves, in that order.
Its **fingerprint** is the first 16 bytes of SHA-256(`L("signer")` ‖ the Ed25519 half). An HPKE key's **key ID** is the first 8 of SHA-256(`L("key")` ‖ that key).

| key | its seed is | certified by | replaced |
| --- | --- | --- | --- |
| recovery | random, in the safe | the root, in the masthead | from the safe; keep the old one |
| enrolment (signs only) | random, in **one** administrator's program | the root, in the charter | from the safe |
| an editor's | random, in their program, under a passphrase | the key list | by enrolling again |
| a team's (opens only) | random, wrapped to each member and to recovery | the key list | whenever its members change |
| a source's | `key("seal")`, from the [codename](../docs/lanternpost.md#codenames) | nobody: editors pin it | never |
| documents' | age identities, offline, as today | the root, in the masthead | as today |

Team 0 is all editors. A journalist whom sources may choose is a team of one. A source's identity travels only inside ciphertext.

## The key list

The masthead's version 3 adds `sealing`: `recovery` (an identity), `former` (earlier recovery keys' fingerprints), `converted` (the newsroom once ran unsealed) and `documents` (age recipients by team number, optional).

The [charter](../docs/keys.md#formats)'s body grows by a *delegate*: the enrolment key's 32 bytes, after `cells`. The key list is the card of **a second charter, whose address is the delegate**, with no revocations and no cells.
Authorities take it from that service's nodes, and keep and publish it as they do any charter, while the first charter names it. A delegate has no delegate. A missing list takes no node out of the view.

    list   = u8(1) ‖ service's address:32 ‖ u64(expires, Unix seconds) ‖ SHA-256(staff):32 ‖ u8(n ≤ 16) ‖ team… ‖ u8(n ≤ 144) ‖ editor…
    team   = u16(number, never used again) ‖ HPKE key:32 ‖ u8(length ≤ 48) ‖ name          by number; the first is 0
    editor = fingerprint:16 ‖ u16(bit i: a member of the list's i-th team)                 by fingerprint

An editor with no bit is **former**, for good. The oldest former ones drop off a full list. `staff` is JSON that only desks and editors get, hashed as stored.
It has every editor there has been (account ID, name, identity) and every key that each team has had, with its members.

**Freshness.** A source has the view before it can send a packet, so the list costs it no round trip, and the desk cannot show one source a list of its own.

1. Authorities never go back to a lower serial. Each folder, a source's or an editor's, also keeps the latest charter and that delegate's latest list, and uses them if the view has less.
2. The enrolling program saves a list before it sends it, and builds on the later of its own and the view's. It calls a change done only once it reads it in the view, through a gateway. After a minute it says that the desks are not publishing it.
3. A list expires after 30 days, by the reader's clock. The enrolling program renews it daily when it runs, and every inbox warns 14 days ahead. So a desk that holds back a removal gains 30 days at most, and is noticed in a minute.
4. **With no list in date, or once its team is gone, a source seals to the recovery key alone,** and is told that an answer will be slow. No tip is refused, and none goes in the clear. A view can lack a charter for a moment, so a source that has no list at all first waits a minute. An expired list still verifies replies, as if every editor were former. Editors' programs write nothing under it.

## An entry

A sealed body has format 1. The frame around it is [unchanged](../docs/lanternpost.md#frames).

    body   = u8(length: 0, 48 or 80) ‖ source's slot ‖ header ‖ Box(k, outer ‖ header, inner ‖ signature:64 ‖ zeros)
    header = salt:16 ‖ u8(n, 1 to 17) ‖ key ID:8 ‖ enc:32 ‖ (n-1) × (key ID:8 ‖ enc:32 ‖ wrap:48)
    outer  = u8(kind) ‖ ID:8 ‖ refers:8 [‖ u64(size) ‖ SHA-256:32 ‖ u8(sealed), of a document]       from the frame
    inner  = u8(flags) ‖ signer's Ed25519 key:32 [‖ the source's HPKE key:32, if flag 1] [‖ conversation's ID:16, if flag 2]
             ‖ u16(team) ‖ u32(readers' serial) ‖ u8(n ≤ 8) ‖ n × parent's ID:8 ‖ u16(length) ‖ text
    signature = Ed25519 of L("entry") ‖ address:32 ‖ anchor:32 ‖ outer ‖ header ‖ inner

- **Flags:** 1, the source wrote it; 2, the source had no key yet; 4, it was stored in the clear, and sealed later; 8, the conversation has entries from before sealing. Any other is refused. Zeros pad the plaintext to a multiple of 32 bytes.
- **The anchor** is the source's Ed25519 key, or zeros with flag 2. It binds the entry to its conversation, whose ID a source does not know before the welcome.
- **The entry's key.** The writer sets up an HPKE context to each recipient, with info `L("entry")` ‖ address, which gives `enc`. Let `x` be its Export(salt, 32). The first recipient's `x` is `k`. Each other has `wrap` = Box(`x`, nothing, `k`).
- **The salt** is random for each sealing. Contexts may be kept in memory for one conversation, and readers may keep theirs by key ID and `enc`. So only a run's first entry costs X25519, and no entry needs another to open.
- **The source's slot** is `enc ‖ wrap` to its HPKE key. In its own entries it is Box(`D(seed, "own " ‖ salt)`, nothing, `k`). It is not signed, so that the desk can erase it by writing zeros.
- An entry is sealed once, into its writer's folder, and each retry sends those bytes. One that goes again in a new session is first sealed afresh, under the same ID, if its recipients have changed.
- Times, numbers, delivery, receipts, labels and choices are not signed. They stay the desk's word. An author's name comes from the signer and `staff`.

| kind | written by | its text | sent to the source |
| --- | --- | --- | --- |
| 1 message, 3 document | the source | the text, or the name | in a history |
| 2 reply | a reader | the text | yes |
| 4 note | a reader | the text | never, and it has no slot |
| 5 introduction | the source | none | never, and it has no slot |
| 6 readers | a reader, or recovery | up to 16 identities; none for the whole team | always, even if the history is withheld |
| 7 grant, 8 grant to the source | a reader, or recovery | up to 800 × (salt:16 ‖ `k`:32) | only 8 |
| 9 editor's file | kept for later | | |

Kinds 5 to 8 are not shown as entries, and count as nothing sent, unread or answered.
The **introduction** follows a beginning's hello in the same write, so that editors can write first. A returning device sends one if it knows of no sealed entry of its own.
The desk keeps it in the head, with no position, until it files a sealed message. Every entry of a source has its whole identity.

An editor's entry has as its ID the hash HMAC-SHA-256(`D(seed, "id")`, conversation's ID ‖ kind ‖ u8(length) ‖ `id` ‖ text), cut as today. The desk compares that ID, and not the bytes, to tell a retry from a clash.

### Who reads, and who may write

The source chooses a team before its first message or document, and that entry fixes it. Until then it is 0. A device that cannot open any message or document of its own asks again, if there is a choice, and never assumes.

A conversation's **readers** are its team's members, until a `readers` entry names others. Those entries are taken in the order of their serial, and then their ID. A new one has a serial above any that its writer has seen.
One counts if recovery signed it, or a reader under the one before. If its signer is in the list but is no such reader, it can only narrow: the readers are those in both. An editor who is former is never a reader.
When the standing entry's signer becomes former, a remaining reader's program signs it again, so that a new device reaches the same readers as an old one.

| the readers are | an entry's recipients are |
| --- | --- |
| a team | the team's key in the list |
| named | recovery, and then each reader's own key |

So a removal changes the key of every conversation as soon as the view has it, with no write to any. A restriction holds for a source's entries once the `readers` entry reaches it.
If the desk keeps that back, the source's entries show an old serial, and editors see "sent before the source learnt of the restriction" on each.

| an entry that | shows as |
| --- | --- |
| is the source's by the anchor, or is signed by a reader | its text |
| is signed by an editor in the list (for editors, in `staff`) who is not a reader now | "from someone who no longer has this conversation, or whose key was replaced", with the text only on request |
| has no recipient whose key is at hand, and no grant | "sealed to a key that you do not have" |
| does not parse or open, has a bad signature or any other signer, or is of a kind that its signer may not write | "could not be verified: damaged or forged", with no text |
| is plain, in a sealed newsroom | the same, but see [turning it on](#turning-it-on) |
| has the ID of an entry that was verified | nothing new. If one history has it twice, or the texts differ, the reader is told. |

A good verdict is saved with the entry, and a later removal does not change it. A bad entry claims no ID, fails no session, and is judged again when a list, a key or a grant comes, since a new editor's reply may outrun the view.

**Pinning.** An editors' program takes the anchor from the first sound entry of a source that it sees in a conversation, and keeps it. Entries under another are forged. If it finds two at its first sight, it shows neither and does not reply.
If two conversations have one anchor, both say so: the codename began again, or the desk made a copy. They share the stricter readers: those in both.

### Order

An entry's **parents** are the latest verified messages and replies that its writer had, and that no other of those names: the writer's own last first, and eight at most. A note may also name notes.
An editors' program names only what the desk has confirmed, or what is earlier in the same batch, and has one batch in flight for a conversation. A device does not name what it knows to be lost.
Documents have parents and are never parents, since they travel apart and can be cancelled or deleted.

Readers show entries in the desk's order, but never one before its parent. Entries that were written at once, by several editors or devices, have no order to break.

| a reader finds | and says, at that place |
| --- | --- |
| a parent that it lacks | "something before this is missing". If the desk has announced a gap or a restore, that notice is the one shown. |
| a parent after its child, unless the child is a document | "these came out of order", or after a restore, "sent again after the restore". A cycle keeps the desk's order. |
| that an entry which it had verified is gone | "lost at the newsroom", as today. Deleted documents and conversations are just deleted, in the editors' program too. |
| a missing parent, on a device that was told that the history is withheld | nothing more, if the child came before the welcome, or is the first reply after it |

A desk can lie that it was restored, or that a history is withheld. That changes the words, and the person is still told that something is missing. Retention deletes whole conversations, so it leaves no gap.

## Returns, withholding and voiding

The codename gives the seed, and the seed opens every slot, so a return needs nothing else. But then the codename and a seized disk would open a withheld history, and would show which conversation a void codename had.

So **a choice erases the source's slots.** In the spool they are overwritten: after a voiding all, and after a withholding all but those of `readers` entries and of replies not yet saved, which follow once they are.
Folding encrypts each slot with AES-CTR, under a random key in the head and with the salt as its IV. A choice erases that key, and a restore makes the choice again, as today. An unsaved reply is never folded.
This holds against a desk that is taken an hour later. It does not against a desk that was hostile before, or an earlier backup, together with the codename.

## Editors

A team's seed is **wrapped** by HPKE's Seal, with info `L("team")` ‖ address ‖ the team's public key. Desks store wraps by key ID and recipient. A wrap needs no signature, since the seed must give a key that `staff` has.

| to | what happens |
| --- | --- |
| hire | The editor gets the program, the address and the network file from a colleague, and never from a desk. They join by invitation, as today, and the program leaves its identity at the desk. The administrator **types a code from the editor's own screen**: the first 16 bytes of SHA-256(`L("enrol")` ‖ address ‖ identity ‖ account ID). A new list follows. |
| change a team | The enrolling program draws a seed, stores its wraps, publishes the list, and forgets the seed unless it is a member. |
| read what is older | Each member's program wraps the team's earlier seeds to any member in `staff` who lacks them. That is one wrap for each key, however many conversations there are. |
| remove | The editor becomes former, their teams get new keys, and the account goes as today. They keep what they could already read. Until the enrolling program has done its part, *People* says "can still open what a desk gives them". It acts only on its own user's word. |
| restrict, or change who is named | A `readers` entry, filed in the same step as the desk's own restriction, and sealed to the new readers and the source. Grants give newcomers the earlier entries' keys. A reader's program also grants whatever a present reader cannot open. |
| replace a lost laptop | Remove the old identity, and enrol a new one under the same account. Colleagues' programs supply the teams' seeds. Where readers are named, one of them is asked to name the new identity. |
| recover | For what no colleague can open. The program writes a request file of wraps and sealed entries. At the safe, a command checks the list, shows what is asked for, and takes the editor's code. It answers with wraps, grants and `readers` entries. It goes by the team and readers inside each entry, and asks before it gives one to anybody else. |
| replace the enrolment key | The root names a new delegate. Its first list is made from the last `staff`, with each editor confirmed by the administrator, and every team gets a new key. |

A restore may lose wraps, `staff` or a `readers` entry. Every program keeps `staff`, all wraps and its conversations' `readers` entries, and puts back what the desk lacks. The desk also writes `staff` and wraps to the archive before it publishes their list.

**The program** serves the desk's screens and [API](../docs/desk.md#the-api) on loopback, from templates and scripts of its own. It takes only data from a desk, and serves documents only as downloads. The passphrase of its folder is not the account's, which the desk sees.
Search, previews, clearing by phrase and exports run there. The audit log gets the fact of a search, without its words or what it found.

**The API** is unchanged at the program's address, but that an entry gains `seal` (`verified`, `former`, `no_key`, `forged`, `stored` or `plain`) and `order` (`missing`, `moved` or `repeated`), and a conversation gains `team`.
A sealed desk's own API still files, deletes and purges. It gives `sealed` in place of `text`, and answers `text`, `q`, `editors` and an export with a 409 that names the program. Its own pages have no box to type a reply or a search in.

## Documents

The bytes are sealed with age, as today. The name is the entry's text, and the signature covers the size and hash, so a desk can no longer put another file in its place. The program checks each download against them.
A team with its own `documents` in the masthead gets its documents sealed to those alone. Otherwise the source is told that the newsroom's keys for documents open them.

A **bundle** will be documents whose paths are in a manifest, itself a document with each part's hash. An **editor's file** will be kind 9, with a document's `outer`.
It is an age file to a fresh X25519 identity, which is in the entry's text with the name. So whoever opens the entry opens the file, and erasing the slot withholds it.

## Turning it on

A new newsroom does steps 1 to 3 as it is set up, with `converted` false. Running unsealed takes a line in the masthead, and both ends then say so.

1. The administrator's program makes the enrolment key. Editors install theirs, and are enrolled.
2. At the safe, make the recovery key, and sign the masthead and the delegate. Restart the nodes in turn with the new file.
3. The program publishes the first list, and says when the view has both. Desks now refuse plain entries from editors, and tell older sources' programs at the handshake that they are too old. A device that has seen `sealing` never sends a plain entry again, whatever a later card says.
4. To seal what is stored, the program reads each conversation, and seals each plain entry under its own kind and ID, with flags 2 and 4 and its predecessor as parent. A restricted one is done by one of its editors, who first confirms its names. The program opens what it made, and the desk then swaps the bodies, folds them under a new key, and deletes the old segments.
5. The desk erases previews, sketches and the audit log's search words. Then `wick key revoke --keep-all`, make a backup in a new folder, and **destroy every earlier backup**: nothing can seal those.

A sealed desk still files a plain message that was on its way. If `converted` is set, a plain entry is shown, marked "not sealed: the newsroom's servers could have written this", unless the source's entries lack flag 8.
A device shows a new plain reply only in a history, ahead of every sealed entry. Flag 4 is taken under the same conditions, and says only what the desk held on that day.

**A source from before has no key,** and nothing but the desk's word ties its first one to the conversation. So replies to it have flag 2 and no slot, and wait. When it returns, an editor is asked whether to accept the key.
That sends a grant for the waiting replies, and for the sealed history only if the editor chooses. Were it automatic, a desk could pose as each old source and have everything unsealed.
With flag 2 the conversation's ID must be the one that the entry is found in. A voiding changes the ID of a conversation from before level 5, so there the entries need only agree.

## What a seized desk still gives

- That each conversation exists, its team and readers, and each entry's kind, time, author and length to 32 bytes. Documents' exact sizes. Labels, assignments, scripts' `id`s, accounts and the audit log.
- What is marked as spam together, and so a test of whether a tip of his own has the phrase.
- With a codename: that conversation, but for notes and for what a choice had erased. With an editor's keys: all that the editor could read. There is no forward secrecy.
- The power to drop, delay and delete, to give false receipts, to invent new sources, to pose as a source from before sealing, and every attack of a service on [a source's address](../docs/threat-model.md).
- With a quantum computer, the texts. Documents can have post-quantum keys.

The safe can read every conversation, and the enrolling administrator can add anyone to a team, which its members' programs announce. A source who chooses a journalist is told of the safe.
Anyone can count the editors in the list. A source that changes its program can tell which fingerprint signed a reply, and so the name of a team of one.

A source's entry shows which list it has, and the desk chooses when a new one is published. So the list must be elected exactly as a charter is, and `flicker` and `casting-vote` must be run with it.

## What it should cost

One short Go benchmark on a busy Xeon gave 47 µs to sign, 101 to verify, 168 for HPKE to seal, 85 to open and 85 to derive a key. The rest is arithmetic.

| | bytes more | at the source | at the editor | at the desk |
| --- | --- | --- | --- | --- |
| a reply to a team's source | 268, and 16 of padding | 0.10 ms; a run's first, 0.19 | 0.05 ms; a run's first, 0.38 | no cryptography |
| each named reader | 88 | 0.17 ms, once | the same | |
| an opening | about 260, in the hello's packet and the head's write | 0.35 ms | 0.19 ms, at the first reply | no further key or commit |
| 40,000 openings a minute | | 0.23 cores | | |
| 24,000 replies to 2,000 sources in 10 s | 6.8 MB | 0.26 cores | 0.22 cores | |

As WebAssembly in Node, the same five took 0.24, 0.74, 1.5, 0.78 and 0.58 ms. So a page opens a reply in 0.7 to 1.5 ms, and a history of 1,000 entries in about a second, as it arrives. No browser was timed.

A median reply still takes one packet. The risk is the spool: a surge's replies are nearly twice as large, and a page of a kilobyte holds half as many.

## Options that lost

All were judged on paper.

| option | why not |
| --- | --- |
| A key for each conversation, in an entry of its own | It saves some 130 bytes a reply. But a restore or a lost page that takes that entry takes all after it, a removal writes to every conversation, and one unsaved reply's key opens a withheld history. |
| A wrap for each editor, always | Twenty editors cost an opening 3.4 ms and 1.8 kB, and hiring rewrites everything. |
| The list in the masthead | Hiring would need the safe. |
| The list from the desk, in the session | A round trip before the first message, or up to 4 kB in each handshake. The desk could choose a list for each source, and nobody would see it hold one back. |
| An enrolment key for each administrator | A desk could hide one's removal from another, who would renew the old list for ever. |
| Refusing tips once the list expires | An administrator's long holiday would close the line. |
| ML-KEM with X25519 | It is quick enough (302 µs to seal). But a key has 1,216 bytes, so a list holds three, and each reply grows by 2.2 kB. It can be format 2. |
| One signing key for all editors | It hides who wrote from editors too, and each removal casts doubt on every earlier reply. |
| A MAC in place of the signature | Any reader could write as the source, or as a colleague. |
| One hash chain, or signed positions | Writers would have to agree on the order first, which is a round trip, and each restore would fork it. A hash of a parent also lets a withheld text be guessed. |
| A double ratchet, or MLS | A codename alone must bring the history back, and so must the safe. That undoes what they add. |
| age for each entry | It has no associated data, and costs X25519 for each recipient of each entry. |
| Decrypting in the desk's pages, or sealing on arrival | Neither holds against a desk that is running. |
