# Sealing messages from end to end

**This is a design. None of it is built.** [secrets.md](../docs/secrets.md) says what is true today: root on one desk reads every message, note and file name, and can answer as the newsroom.

In short: each entry is signed by its writer, and then encrypted so that it opens by itself. Sources find the keys in the network's view. Editors hold theirs in a program on their own machine. The desk files bytes.
It has had one [review on paper](#what-a-review-found), and the mends that followed have had none.

    root ──signs──▶ masthead: the recovery key      charter: the enrolment key
    enrolment key ──signs──▶ key list: teams' keys, editors' fingerprints ──▶ desk ──▶ authorities ──▶ every source and editor
    source ── entry, sealed to a team ──▶ desk ──▶ editors' program ── entry, sealed to the team and the source ──▶ desk ──▶ source

## The adversary

He runs every desk, with every key that a server has, the archive and all later backups. He can be any number of sources, and may have the keys of an editor who was removed or shut out.
He must not read a text or a document's name, or write as an editor or as an existing source. If he changes, moves, repeats or reorders an entry, or leaves out one that a later entry follows, the person is told.

He can always stop, delay or delete. **A conversation whose end he holds back looks like silence.**
Trusted are the safe, the holder of the enrolment key, a conversation's audience and their machines, the source's program, and a majority of the authorities.
Nothing here holds if a node has the root, so a desk that has it says so in every inbox.

## Keys

Integers are big-endian. `D(seed, x)` is HKDF-Expand(SHA-256, seed, "lanternpost seal 1 " ‖ x, 32), and `L(x)` is "lanternpost seal 1 " ‖ x ‖ 0x00.
HPKE is Go's `crypto/hpke` in base mode, with DHKEM(X25519), HKDF-SHA256 and ChaCha20-Poly1305. `Box(key, data, text)` is ChaCha20-Poly1305 with a zero nonce, under a key that is used once.

A **seed** of 32 bytes gives an Ed25519 key from `D(seed, "sign")`, and an HPKE key from DeriveKeyPair(`D(seed, "open")`). An **identity** is the two public halves, in that order.
Its **fingerprint** is the first 16 bytes of SHA-256(`L("identity")` ‖ both halves). An HPKE key's **key ID** is the first 8 of SHA-256(`L("key")` ‖ that key).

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

The masthead's version 3 adds `sealing`: `recovery` (an identity), `converted` (the last day on which the newsroom ran unsealed, if it ever did) and `documents` (age recipients by team number, optional).
All must fit the card's 4,096 bytes, which two post-quantum recipients nearly fill.

The [charter](../docs/keys.md#formats)'s body grows by a *delegate*: the enrolment key's 32 bytes, after `cells`. It changes only with the card, and has the card's serial. The key list is the card of **a second charter, whose address is the delegate**, with no revocations and no cells.
Authorities take it from any node on the roster, and keep and publish it as they do any charter, while the first charter names it. A delegate has no delegate. A missing list takes no node out of the view.

    list   = u8(1) ‖ service's address:32 ‖ u64(expires, Unix seconds) ‖ SHA-256(personnel):32 ‖ u8(n ≤ 16) ‖ team… ‖ u8(n ≤ 144) ‖ editor…
    team   = u16(number, never used again) ‖ HPKE key:32 ‖ u8(length ≤ 48) ‖ name          by number; the first is 0
    editor = fingerprint:16 ‖ u16(bit i: a member of the list's i-th team)                 by fingerprint

An editor with no bit is **former**, for good. A replaced recovery key is listed as former too. The oldest former ones drop off a full list. `personnel` is JSON that only desks and editors get, hashed as stored.
It has every editor there has been (account ID, name, identity) and every key that each team has had, with its members.

**Freshness.** A source has the view before it can send a packet, so the list costs it no round trip, and the desk cannot show one source a list of its own.

1. Authorities never go back to a lower serial. Each folder, a source's or an editor's, also keeps the latest charter and that delegate's latest list, and uses them if the view has less.
2. The enrolling program saves a list before it sends it, and builds on the later of its own and the view's. It calls a change done only once it reads it in the view, through a gateway. After a minute it says that the desks are not publishing it, and writes the list to a file, which the operator of any node can hand to the authorities.
3. A list expires after 30 days, **by the view's epoch, as a certificate does,** and by nobody's clock. One that claims over 31 is not in date. The enrolling program renews it daily when it runs, and every inbox warns 14 days ahead. So a desk that holds back a removal is noticed in a minute, and gains 30 days if nobody acts.
4. **With no list in date, or once its team is gone, a source seals to the recovery key alone,** and is told that an answer will be slow. No tip is refused, and none goes in the clear. A view can lack a charter for a moment, so a source that has no list at all first waits a minute. An expired list still verifies replies, as if every editor were former. Editors' programs write nothing under it.
5. **Nothing is sealed, or sent plain, by the folder's word alone.** A source's text waits in its folder until this run has a view with the service's charter. An editors' program asks for a view when it starts, and writes nothing once it has had none for a day.

## An entry

A sealed body has format 1. The frame around it is [unchanged](../docs/lanternpost.md#frames).

    body   = u8(length: 0, 48 or 80) ‖ source's wrap ‖ header ‖ Box(k, outer ‖ header, inner ‖ signature:64 ‖ zeros)
    header = u16(team) ‖ salt:16 ‖ u8(n, 1 to 17) ‖ key ID:8 ‖ enc:32 ‖ (n-1) × (key ID:8 ‖ enc:32 ‖ wrap:48)
    outer  = u8(kind) ‖ ID:8 ‖ refers:8 [‖ u64(size) ‖ SHA-256:32 ‖ u8(sealed), of a document]       from the frame
    inner  = u8(flags) ‖ signer's identity:64 ‖ u32(audience's serial) ‖ u8(n ≤ 8) ‖ n × parent's name:16 ‖ u16(length) ‖ text
    signature = Ed25519 of L("entry") ‖ address:32 ‖ anchor:16 ‖ outer ‖ header ‖ inner

- **The one flag,** 1, says that the conversation began sealed. A device sets it if it began so, or has verified an entry of its own that has it. Any other is refused. Zeros pad the plaintext to a multiple of 32 bytes.
- **An entry's name** is the first 16 bytes of SHA-256(`L("name")` ‖ its signer's fingerprint ‖ ID). So nobody can sign a stand-in for another's entry.
- **The anchor** is the source's fingerprint. It binds the entry to its conversation, whose ID a source does not know before the welcome.
- **The entry's key.** The writer sets up an HPKE context to each recipient, with info `L("entry")` ‖ address, which gives `enc`. Let `x` be its Export(salt, 32). The first recipient's `x` is `k`. Each other has `wrap` = Box(`x`, nothing, `k`).
- **The salt** is random for each sealing. Contexts may be kept in memory for one conversation, and recipients may keep theirs by key ID and `enc`. So only a run's first entry costs X25519, and no entry needs another to open.
- **The source's wrap** is `enc ‖ wrap` to its HPKE key. In its own entries it is Box(`D(seed, "own " ‖ salt)`, nothing, `k`). It is not signed, so that the desk can erase it by writing zeros.
- A source seals an entry as it hands it to a session, and afresh, under the same ID, for each later session.
- **A source saves and acknowledges bytes, and opens them afterwards,** apart from the session's work. Nothing that it sends unasked depends on a verdict, or on how long one took.
- Times, numbers, delivery, receipts, labels and choices are not signed. They stay the desk's word. An author's name comes from the signer and `personnel`.

| kind | written by | its text | sent to the source |
| --- | --- | --- | --- |
| 1 message, 3 document | the source | the text, or the name | in a history |
| 2 reply | a member of the audience | the text | yes |
| 4 note | a member | the text | never, and it has no source's wrap |
| 5 introduction | the source | none | never, and it has no source's wrap |
| 6 audience | an editor, or recovery | up to 16 identities; none for the whole team | always, even if the history is withheld |
| 7 share | a member, or recovery | up to 800 × (salt:16 ‖ `k`:32) | never, and it has no source's wrap |
| 8 editor's file | kept for later | | |

Kinds 5 to 7 are not shown as entries, and count as nothing sent, unread or answered.
The **introduction** follows a beginning's hello in the same write, so that editors can write first. A returning device sends one if it knows of no sealed entry of its own.
The desk keeps it in the head, with no position, until it files a sealed message.

An editor's entry has as its ID the hash HMAC-SHA-256(`D(seed, "id")`, conversation's ID ‖ kind ‖ u8(length) ‖ `id` ‖ text), cut as today. The desk compares that ID, and not the bytes, to tell a retry from a clash. So a retry through another editor's program is a 409, and is not delivered twice.

### Who reads, and who may write

The source chooses a team before its first message or document, and that entry fixes it. Until then it is 0. Only recovery can change it, by the `team` of an `audience` entry.
A device that cannot open any message or document of its own asks again, if there is a choice, and never assumes. Meanwhile it takes any present editor's reply.
If it chooses another team, the first team's editors see "sealed to" that team, and the desk admits both. Each program keeps the team of the first message that it opened.

A conversation's **audience** is its team's members, until an `audience` entry names some of them. An identity counts only while the list has its fingerprint in that team.
A new entry's serial is above any that its writer has seen, or else the greatest there is. A program takes those that an editor in the list or recovery has signed, once each and as they come, and never sorts them again:

| an `audience` entry that | does this |
| --- | --- |
| has a lower serial than the standing one | nothing |
| has a higher one, and is signed by recovery or a member of the standing audience | replaces it. Recovery's does at an equal serial too, so nobody can lock it out by using the greatest. |
| has a higher one, and is in the first history that this folder gets | replaces it, even if its signer is former. Leaving it out would give the whole team, so the desk gains nothing. |
| is any other | narrows the audience to those in both, and leaves the serial |

A program that verifies an entry with a higher serial than any `audience` entry's knows that one is missing. An editor must then set the audience before writing, and a source is told before it sends.
An editor must do the same if the desk shows a restriction that no entry bears out. Both ends always show, beside the box, which team will read, and whether all of it.

**No program gives anyone an earlier key on a desk's word or a list's.** Each share, `audience` entry and wrap of an earlier seed follows an act of its user, on a screen that names who gains what.

| the audience is | an entry's recipients are |
| --- | --- |
| a team | the team's key in the list |
| named | recovery, and then each member's own key |

So a removal changes the key of every conversation as soon as the view has it, with no write to any. A restriction holds for a source's entries once the `audience` entry reaches that device.
If the desk keeps that back, the source's entries show an old serial, and editors see "sent before the source learnt of the restriction" on each.

| an entry that | shows as |
| --- | --- |
| is the source's by the anchor, or is signed by a member of the audience | its text |
| is signed by an editor in the list (for editors, in `personnel`) who is not in the audience now | "from someone who no longer has this conversation, or whose key was replaced", with the text only on request |
| has no recipient whose key is at hand, and no share | "sealed to a key that you do not have" |
| does not parse or open, has a bad signature or any other signer, or is of a kind that its signer may not write | "could not be verified: damaged or forged", with no text |
| is plain, in a sealed newsroom | the same, but see [turning it on](#turning-it-on) |
| has the name of an entry that was verified | nothing new. If one history has it twice, or the texts differ, the person is told. |

A good verdict is saved with the entry, and a later removal does not change it. A bad entry claims no name, fails no session, and is judged again when a list, a key or a share comes, since a new editor's reply may outrun the view.

**Pinning.** An editors' program takes the anchor from the first sound entry of a source that it sees in a conversation, and keeps it. Entries under another are forged.
A desk can show a new laptop a source of its own under a known ID. So **the nickname comes from the source's fingerprint,** and not from the ID. The page shows the whole fingerprint, and its links carry it and are refused if it differs.
If two conversations have one anchor, both say so: the codename began again, or the desk made a copy. Within one team they share one audience.

**Nothing that a desk says resets a pin, a team or an audience:** no return, restore or deletion. Of a deleted conversation an editors' program keeps those, with the ID and the anchor only as keyed hashes.

### Order

An entry's **parents** are the latest verified messages and replies that its writer had, and that no other of those names: the writer's own last first, and eight at most. A note may also name notes.
An editors' program names only what the desk has confirmed, or what is earlier in the same batch, and has one batch in flight for a conversation. A device does not name what it knows to be lost.
A document travels apart, so only its source names it, once it has the receipt. A deleted one keeps its ID, which gives its name, and shows as deleted.

Programs show entries in the desk's order, but never one before its parent. Entries that were written at once, by several editors or devices, have no order to break.

| a program finds | and says, at that place |
| --- | --- |
| a parent that it lacks | "something before this is missing". After a gap, a restore or an entry that did not open, it gives that as the likely cause. A former editor's entry is not lacking. |
| a parent after its child, unless the child is a document | "these came out of order", or after a restore, "sent again after the restore". A cycle keeps the desk's order. |
| that an entry which it had verified is gone | "lost at the newsroom", as today. Deleted documents and conversations are just deleted, in the editors' program too. |
| a missing parent, on a device that was told that the history is withheld | "this follows something that is not shown here", each time, and as no alarm |

A desk can lie that it was restored, or that a history is withheld. That changes the words, and the person is still told that something is missing. Retention deletes whole conversations, so it leaves no gap.
A source can name parents that never were, or send what does not open. So a notice stays in its conversation, blames nobody, and raises no alert.

## Returns, withholding and voiding

The codename gives the seed, and the seed opens every source's wrap, so a return needs nothing else. But then the codename and a seized disk would open a withheld history, and would show which conversation a void codename had.

So **a choice erases the source's wraps.** In the spool they are overwritten: after a voiding all, and after a withholding all but those of `audience` entries and of replies not yet saved, which follow once they are.
Folding encrypts each of them with AES-CTR, under a random key in the head and with the salt as its IV. A choice erases that key, in the head's spare too, and a restore makes the choice again, as today. An unsaved reply is never folded. What an editors' program puts back after a voiding is erased as it is filed.
This holds against a desk that is taken an hour later. It does not against a desk that was hostile before, or an earlier backup, together with the codename.

## Editors

A team's seed is **wrapped** by HPKE's Seal, with info `L("team")` ‖ address ‖ the team's public key. Desks store wraps by key ID and recipient. A wrap needs no signature, since the seed must give a key that `personnel` has.

| to | what happens |
| --- | --- |
| hire | The editor gets the program, the address and the network file from a colleague, and never from a desk. They join by invitation, as today, and the program leaves its identity at the desk. The administrator **types a code from the editor's own screen**: the first 16 bytes of SHA-256(`L("enrol")` ‖ address ‖ identity ‖ account ID). A new list follows. |
| change a team | The enrolling program draws a seed, stores its wraps, publishes the list, and forgets the seed unless it is a member. |
| read what is older | A member's program offers to wrap the team's earlier seeds to a newcomer, and does so once its user has typed the newcomer's code. An administrator who is a member does it in the step above. That is one wrap for each key, however many conversations there are. |
| remove | The editor becomes former, their teams get new keys, and the account goes as today. They keep what they could already read. Until the enrolling program has done its part, *People* says "can still open what a desk gives them". It acts only on its own user's word. |
| restrict, or change who is named | An `audience` entry, filed in the same step as the desk's own restriction, and sealed to the new audience and the source. Shares give newcomers the keys of the entries that verify under this anchor. If a member cannot open a later one, the others' programs offer to share it, and to sign the audience again. |
| replace a lost laptop | Remove the old identity, and enrol a new one under the same account. A colleague supplies each team's seeds, as above, and names the new identity in restricted conversations, all in one step. Where there is no colleague, the safe does. |
| recover | For what no colleague can open, and to hand over a conversation whose audience has all gone. The program writes a request file of wraps and sealed entries. At the safe, a command checks the list, shows what is asked for, and takes the editor's code. It answers with wraps, shares and `audience` entries. It goes by each entry's signed team, recipients and serial, and asks before it gives one to anybody else, or if that `audience` entry is missing. |
| replace the enrolment key | The root names a new delegate. Its first list is made from the last `personnel`, but the administrator types each editor's code again, since a thief may have changed an identity under its name. Every team gets a new key. |

A restore may lose wraps, `personnel` or an `audience` entry. Every program keeps `personnel`, all wraps and its conversations' `audience` entries and shares, and puts back what the desk lacks. The desk also writes `personnel` and wraps to the archive before it publishes their list.

**The program** serves the desk's screens and [API](../docs/desk.md#the-api) on loopback, from templates and scripts of its own. It takes only data from a desk, and serves documents only as downloads. The passphrase of its folder is not the account's, which the desk sees.
Search, previews, clearing by phrase and exports run there. The audit log gets the fact of a search, without its words or what it found.
Every program fetches all that its editor may see, so the log's lines for reading become the program's word. It drops a conversation's texts once its editor is shut out. While it is unlocked, its laptop gives them all.

**The API** is unchanged at the program's address, but that an entry gains `seal` (`verified`, `former`, `no_key`, `forged`, `stored` or `plain`) and `order` (`missing`, `moved` or `repeated`), and a conversation gains `team` and `fingerprint`.
A sealed desk's own API still files, deletes and purges. It gives `sealed` in place of `text`, and answers `text`, `q`, `editors` and an export with a 409 that names the program. Its own pages have no box to type a reply or a search in.

## Documents

The bytes are sealed with age, as today. The name is the entry's text, and the signature covers the size and hash, so a desk can no longer put another file in its place. The program checks each download against them.
A team with its own `documents` in the masthead gets its documents sealed to those alone. Otherwise the source is told that the newsroom's keys for documents open them.

A **bundle** will be documents whose paths are in a manifest, itself a document with each part's hash. An **editor's file** will be kind 8, with a document's `outer`.
It is an age file to a fresh X25519 identity, which is in the entry's text with the name. So whoever opens the entry opens the file, and erasing the source's wrap withholds it.

## Turning it on

A new newsroom does steps 1 to 3 as it is set up, with no `converted`. Running unsealed takes a line in the masthead, and both ends then say so.

1. Upgrade the authorities, since older ones drop a key list. The administrator's program makes the enrolment key. Editors install theirs, and are enrolled.
2. At the safe, make the recovery key, and sign the masthead and the delegate. Restart the nodes in turn with the new file.
3. The program publishes the first list, and says when the view has both. Desks now refuse editors' plain entries, except to a source with no key, and tell older sources' programs at the handshake that they are too old. A device that has seen `sealing` never sends a plain entry again, whatever a later card says.
4. To seal what is stored, the operator runs one command, which can be repeated. **The desk does it,** since it has the texts anyway. It encrypts each plain entry, but for unsaved replies, to team 0 or to a restriction's editors and recovery, folds them under a new key, and deletes the old segments.
5. The desk erases previews, sketches, the audit log's search words, and **every hash of a text**: it draws new IDs for the replies, notes and older entries that it sealed, and leaves their marks only the `id` and position. Then `wick key revoke --keep-all`, make a backup in a new folder, and **destroy every earlier backup**: nothing can seal those.

A **stored** body has format 2: header ‖ Box(`k`, outer ‖ header, u16(length) ‖ text ‖ zeros), with `L("stored")` in HPKE's info. It has no signature and no source's wrap, and is shared only if the user ticks it.
So **step 4 withholds that part of a history from a source's new devices,** and the command says so first. A return gets a `gap` of a third sort in its place, and a device keeps what it had.

**A conversation from before stays unsealed until its source comes with a key,** and both ends say so. Replies go to it plain, as today, and a script must add `"plain": true`.
Only the desk's word ties that first key to what came before, and the page says that at the place where the nickname changes. A restriction must then be signed, and until it is the source seals to the team.

A plain or stored entry is shown, marked "not sealed: the newsroom's servers could have written this", only if all of these hold. Otherwise it is forged.

- The masthead has `converted`. A source is shown that day, and told that a conversation begun later has no such entry.
- The program does not know, by the flag, that the conversation began sealed.
- No verified message, for a source's entry, or reply, for an editor's, came before it.

## What a seized desk still gives

- That each conversation exists, its team and audience, and each entry's kind, time, author and length to 32 bytes. Documents' exact sizes. Labels, assignments, scripts' `id`s, accounts and the audit log.
- What is marked as spam together, and so a test of whether a tip of his own has the phrase.
- With a codename: that conversation, but for notes and for what a choice had erased. With an editor's keys: all that the editor could read. There is no forward secrecy.
- The power to drop, delay and delete, to give false receipts, to invent new sources, to pose as a source from before sealing, and every attack of a service on [a source's address](../docs/threat-model.md).
- With the keys of a team's member who was shut out: what is written by a device from which he keeps the restriction, as he can from any new one. With a removed editor's: what was handed to a session before the view had the removal.
- Whatever an older source's program sends, since that cannot read the masthead. In a converted newsroom, the power to show a new device a plain history, marked as such.
- The power to replay, in a conversation, entries from an earlier one of the same codename. Their parents show as missing, unless he replays those too. Editors can tell that the two have one source, even after a voiding.
- With a quantum computer, the texts and names on the disk. Recorded packets stay under the session's ML-KEM, and documents can have post-quantum keys.

The safe can read every conversation, and the enrolling administrator draws each team's seed and can add anyone to a team, which its members' programs announce. A source who chooses a journalist is told of both.
Anyone can count the editors in the list. A source that changes its program can tell which fingerprint signed a reply, and so the name of a team of one.

A source's entry shows which team key it has, and the desk chooses when a new one is published. A renewal shows nothing, unless the list had expired. Gateways publish in the same pulse, so this adds nothing to what a cell's era shows, and shares [its open case](bugs/bug-530-a-liar-while-another-is-away.md).
The list must be elected by a majority, and never as a revocation is. `flicker` and `casting-vote` must be run with it.

## What it should cost

One short Go benchmark on a busy Xeon gave 47 µs to sign, 101 to verify, 168 for HPKE to seal, 85 to open and 85 to derive a key. The rest is arithmetic.

| | bytes more | at the source | at the editor | at the desk |
| --- | --- | --- | --- | --- |
| a reply to a team's source | 308, and 16 of padding | 0.10 ms; a run's first, 0.19 | 0.05 ms; a run's first, 0.38 | no cryptography |
| each named editor | 88 | 0.17 ms, once | the same | |
| an opening | about 260, in the hello's packet and the head's write | 0.35 ms | 0.19 ms, at the first reply | no further key or commit |
| 40,000 openings a minute | | 0.23 cores | | |
| 24,000 replies to 2,000 sources in 10 s | 7.8 MB | 0.26 cores | 0.22 cores | |

As WebAssembly in Node, the same five took 0.24, 0.74, 1.5, 0.78 and 0.58 ms. So a page opens a reply in 0.7 to 1.5 ms, and a history of 1,000 entries in about a second, as it arrives. No browser was timed.

A median reply still takes one packet. The risk is the spool: a surge's replies are about twice as large, and a page of a kilobyte holds half as many.

## What a review found

A model that had not written the design attacked it on paper, and held it against the code. Nothing was run. Each row is mended above.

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

Rows 1 and 12 cost a reply 40 bytes. X25519 alone stays: no text is worse off than today, and the format has a number.

Four aims are met only in part. A chosen journalist is not the only one who can read: the safe and the enrolling administrator can. A restriction does not bind a new device against a hostile desk.
A withheld history does not hold against a desk that was hostile before, with the codename. And a conversation from before sealing is no safer from a running desk until its source returns, and sealing what it has stored keeps that from the source's new devices.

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
