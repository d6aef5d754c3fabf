# K22: a colleague's new note showed as `no_key`

**Found by** record 10111 `cells-sealed+files+teams+apps`, in [the refused work](../refused-work.md).

**How it showed.** A program that had just started showed it so twice in 3 s, while an enrolment was under way. It opened later.

**Cause.** Keys are fetched in the background. A page could be ahead of that, or of this program's view, and then called an early entry a closed one. This was found by reading, and that seed was not run again.

**Fix.** A page that meets an entry under an unknown or missing team key first fetches the keys, and waits up to 10 s for the view to have the desks' list. It does so once for each entry, since a source can name any key.

**Test.** `TestNothingIsClosedForWantOfKeysThatAreDue`.

**Cost.** One more reading of the key store for such a page.
