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
| Paste a name with a byte-order mark. | No such editor. | It is the same name. |
| Press *Try again* on a plain reply. | The form had lost `plain`. | It keeps that. |

A conversation's nickname changes when its old source first comes with a key. Showing the desk's nickname beside the new one was tried, and an existing test rightly refused it: a desk chooses that name.
