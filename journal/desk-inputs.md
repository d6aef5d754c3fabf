# The desk, given what editors really type

All of these were seen in Chromium, or with scripts on the real programs, at 085e5acd.

## The words of a search

An administrator who was shut out of a conversation could read the words of any search that had *missed* it, such as its nickname typed in Spam. The log hid only what a search had found.

| option | why not |
| --- | --- |
| Show the words only to whoever typed them | The log could no longer show an editor who fishes for a name. |
| Also hide words that occur in a restricted conversation | A misspelling gives as much away, and whether they are hidden would answer the administrator's own guesses. |
| **Hide them from whoever cannot see all that their editor can** | Chosen. It depends on no word. |

The line keeps who that was at the time, since the conversation may be deleted later. The reader is also judged by the present, for a search from just before a restriction.
The cost: an editor with one restricted conversation has all searches unread by those outside it, though the lines stay. So has any search that was made while a cell was silent.
`record` demanded that the administrator read every search's words. It now takes a line with no words for another editor's search, once each.

## Compounds

To drop hyphens and apostrophes would find `obrien`, and lose `brien` and the `pena` of "Peña's". So a compound is indexed as its parts, as a whole, and as each run of up to four parts.
A typed compound matches as a whole or by its parts, so all that was found before still is. A comma, stop or space joins digits only before a group of three, so 1.5 is not 15.
Case folding and decomposition are `x/text`'s. It has no table of the letters that Arabic, Persian and Urdu keyboards type differently, so that is a list of eleven.

By `BenchmarkSketch`, one run each on three shared cores: prose is indexed at 37 MB/s (35 before). The dearest text is now 5.7 MB/s (8.0 before), for rare characters, which case folding slows; `a-a-a…` is 6.6.
A first form joined each run of parts anew, and took that last at 2.3 MB/s.

The stored index is only a cache. Its key's purpose changed, so a node finds no sound slot in the old file, reads every conversation meanwhile, and gives no wrong answer.

One word of a nickname had been left out on purpose: a flood of "silver" would take real tips with it. It now matches, with labels, except in quotes and in *All that match* for spam or deletion.

## Clashes

A conversation has one version, so any two changes clashed. A version for each field would mend that in the stored head. Instead the desk answers a stale form with a 307 to the new version,
if what the form would replace is as it was shown. Only a browser that is still waiting follows it, so a request that was given up still undoes nothing. The first try is in the log, as not done.
The API keeps its 409, which scripts are documented to handle.

## Left as it is

- A label still holds 64 bytes, since every head carries twelve. The box now refuses a longer one as it is typed, and the desk's refusal is in letters.
- The API gives a message's text with its invisible marks, and counts them. A script may need the exact text.
- An action on ticked rows passes over one that has been filed since, and says so. The rows do not show all that may have changed.
