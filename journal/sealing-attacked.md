# Sealing, used and attacked

A model that had written none of [sealing](end-to-end.md) read the editors' program as a running, hostile desk would, and then used the real programs as the manual says.
`record` has the planted phrase, and the plain tricks: forging, swapping, replaying, reordering and stripping. This entry has the rest. Nobody outside the project has looked.

The cryptography gave nothing. Every leak was where the program acted on something that is true by its signature, but that a desk had chosen to show.

## What a hostile desk gained

Each was first a failing test, in `lanternpost/editor/hostile_test.go`.

| the trick | what it gave | the mend |
| --- | --- | --- |
| Copy a restricted conversation under another ID, with an `audience` entry by an editor who is shut out. Wait for anyone to be enrolled. | Sharing the past sealed the restricted entries' keys to that audience, with no person asked. | Such a share has only what each of its accounts has had before, by the entries' signed recipients. |
| The same, and name a lost laptop's key. | The program signed that audience with the new key in it. The signature also holds in the original. | Once a source has had an audience, a program writes under one ID, until its editor chooses another. |
| Put such an entry in a request to the safe. | The safe sealed its shares to that audience, and signed it. | The safe names only the asker, and seals to the asker alone. |
| Give a roster in which one editor's name has another's ID. | A tick beside "omar" let in someone else, with every key. | A name must be its ID's. |
| Add a name to `editors` in the API. | A script that adds a colleague signs the desk's name too. | The list is cut to those who are signed. |
| Call a verified entry `lost`, with a `Seq` of 1. | A page tells of a gap only at 0, and the program had the entry, so nothing was `missing`. The message vanished unannounced. | The program finds where a gap begins. |
| Write orders in a session's `Reason`, or in who is answering. | They stood in the conversation, as the program's own notices. | The first is dropped, and the second must be an editor. |

The first mend for copies, before this, was to keep each source's greatest serial. A rival entry simply has the same serial.
Sealing every share to one colleague was considered for the program too. The others then cannot tell what that colleague has, and warn for ever. The safe is used seldom, so there that cost was taken.
One test had required the leak: it had *Share the past* give a colleague an entry that was never his. An honest late entry looks the same as the trick, so that now takes a person's word.

## What an honest newsroom lost

These came from use: a newsroom of 085e5acd, upgraded, sealed, backed up and restored, with sources in terminals.

| what was done | what happened | now |
| --- | --- | --- |
| Write a note on a source from before sealing, who later voids the codename. | The note was bound to the conversation's ID, which the voiding changes. It became `forged`, with no text, for everybody. | It counts as stored. A desk could already invent those. |
| Restrict such a conversation before its source has a key. | The `audience` entry could never reach the source, which went on sealing to all editors. | The program asks for it to be set again. |
| Export a conversation with one document that does not open. | The whole export failed. Any source could bring that about. | The document is left out, and the transcript says so. |
| Make some 500 changes of a team of 50. | The desks refused every later list, removals too. An account's quota of wraps did the same. | Old keys drop their members. Hiring stops while there is still room for every removal. The latest list's keys are outside the quota. |
| Enrol the administrator's second computer. | The folder with the enrolment key would be former for good. | It is refused. |
| Search without a team's earlier keys. | "Nothing here has all of those words." | The page also says in how many conversations it could not look. |
| Restore a restricted conversation. | Each entry from before the restriction was marked in red. | They keep their marks from before. |
| Start on an index that is cut short or overwritten. | A bus error, or a panic. | It says which file to delete. |
| Mark as read with a `length`, after a restriction. | Each `audience` entry and share counted as a new message. | They do not. |
| Paste a name with a byte-order mark. | No such editor. | It is the same name. |
| Press *Try again* on a plain reply. | The form had lost `plain`. | It keeps that. |

A conversation's nickname changes when its old source first comes with a key. Showing the desk's nickname beside the new one was tried, and an existing test rightly refused it: a desk chooses that name.

`TestReplacingTheEnrolmentAndRecoveryKeys` failed once under the race detector: list 2 came before the new masthead. By reading, a renewal that had waited behind a person's change then made a second list. It now looks again. The failure was not reproduced.

## A flood, in two cells

Real processes on three cores of a busy machine: a network, two cells of one desk each, and two editors' programs. 5,000 sources each sent 120 words, 100 at a time, in 110 s.
Meanwhile one program was killed twice and one desk once, and a script sent 65 replies. Both programs then listed all 5,000 once, and found the 65. Delivery of those replies was not checked.

| the median of nine, with 5,000 conversations | |
| --- | --- |
| the inbox | 8 ms |
| a conversation | 60 ms |
| a search: for a word in none, a phrase in none, a word in all | 58, 62 and 60 ms |

Clearing the flood's 4,500 by phrase went wrong: four rounds of *All that match* said that they had marked 7,041. The program had 2 s to fetch what it had just changed, so each round picked some of the last again.
And fetching was slow, since each conversation of the other cell waited for a commit there, 16 at a time. The benchmarks have one cell, and so had not shown it.

| | before | after |
| --- | --- | --- |
| a first start, until it has caught up, in two runs | 11.9 and 11.3 s | 5.8 and 5.7 s, with all of a call's heads asked for at once |
| rounds to clear the flood | 4, in 11.8 s | 3, in 5.8 s, with that and 2 s for each call |

The whole run was made again after the last mend. Both programs had all 5,000, and the 64 replies that were confirmed; one more got a 503. Catching up took 5.2 s.

What is left is mostly CPU: 1 ms for each conversation at the desks, and 0.6 ms in the program. Between distant cells each conversation still costs round trips, 16 at a time. Sending a whole call on to its cell would end that, and was not built.
100,000 conversations were not tried through real processes.

## What held

A wrong passphrase, a second program on one folder, a killed program, a limit on the index's size, a desk that is down, and keys and codes with spaces or capitals each worked, or named the cause.
So did searches in Arabic and Chinese, exports, a return on a new device, a withheld history with a chosen journalist, and a restore.
`TestAScriptGetsWhatAnUnsealedDeskGives` sends the same 52 requests to a program and to an unsealed desk, and the answers agree.

By reading alone: no desk's markup, link or redirect reaches a page, and `remote` checks roles and restrictions where the pages do. No new way to find a source was seen.

## What is left

- The limits in [sealing.md](../docs/sealing.md#limits) gained three: a new index believes a rival audience, the safe remembers nothing, and a desk can stop a program.
- An export through the program has up to two "downloaded" lines in the audit log for each document. At an unsealed desk it has none.
- A restricted conversation from before sealing gets a new ID when it is voided, and so is taken for a copy until its audience is set again.
