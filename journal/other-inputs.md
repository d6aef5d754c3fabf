# Other inputs of the same kinds

After [the source's mends](what-a-source-means.md) and [the desk's](desk-inputs.md), a reader who had written none of them looked for new cases: in the code, on the real programs, and in Chromium and Firefox at 320 by 480.

| case | what happened | now |
| --- | --- | --- |
| Tick *Bring back no history*, and reload, as a phone does by itself | The tick was cleared, out of sight | It is kept with the tab, like the language, until a conversation is open |
| Drag a file into the terminal, with no `/send` | Only a bare `/` was caught, so a quoted path would go, with the user's name | It is held back |
| Send the text file in which the codename was noted | Nothing looked | Its first 64 kB are searched |
| A browser that guesses the next word | Only the desk opted out | The source's pages do too |
| An administrator keeps an invitation, and is removed | The link still made an administrator | It works only while its maker is one |
| A passphrase with decomposed accents; a code in Persian digits | Refused | NFKC, and any script's digits |
| Windows-1252, or two JSON values, to the API | 200, with the reply garbled, or the second dropped | Refused by name |
| A label pasted from a marked tip | It kept the marks, or was blank | It is what can be seen of it |
| Close the desk's tab, or sign out, with a draft | Lost in silence | The browser asks |
| An error over a long draft, on a small phone | The thread had a few pixels | It keeps its height |
| Two listeners on one port; a folder behind a dead link; `host` as a URL | `check` passed | It fails |
| Documents under `/home` or `/tmp` | `init` wrote a unit that hides them | Refused |
| A byte-order mark on a certificate, an identity or credentials | "No PEM data", or a wrong user | Read |
| An issuer that ends before its certificate | No warning | The first of the chain to end counts |

**A path is judged by its text.** The first form asked whether the file exists. On Windows that would call the server in `\\employer\share`, round any proxy.

**An old passphrase** was hashed as it was typed. So one that NFKC changes is hashed both ways, and either may match. That needs no mark in the account.

**A stale backup.** A whole backup leaves its time in the spool's folder, and that desk exports the age. The alert takes the least of all desks, so the cluster stores nothing.
Its first form waited a day with `for`, and so was pending from a newsroom's first minute, which the guide's test caught.

## What held

Ticks across languages and Back; Enter held down in a review; a codename reversed and in full-width letters; the question before a review, a marked message or a hidden draft is closed;
the inbox under a tick or a resting pointer; a draft across Back; Back after signing out; a reply of 800 kB. Of 28 re-saved forms of the desk's file, 23 read the same and five were refused.

## Not mended

- A codename in a picture or a compressed file is not found.
- An earlier release's passphrase that was set with decomposed accents must still be typed so, until it is replaced.
- The desk asks only about a draft on the open page. One for a deleted conversation could never be cleared, and would ask for ever.
- `check` does not compare the cluster's port with the others.
- A search does not join a number's groups of four, as in an IBAN.
