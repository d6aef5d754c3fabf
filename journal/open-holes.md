# The holes that a stranger or a removed editor can use

Each open hole of that kind, on the default settings, was tried again, worst first. Three are narrower. None is closed.

## A full archive could not be emptied (2861, found under 321)

A stranger can fill the archive. The manual's answer was to delete the flood's conversations. But no part is removed until the log has the commit that dropped it, and the log is in the same archive.
On a folder of 4 MiB that a source had filled, the deletion was never confirmed, and freed nothing. Only a larger disk or another archive would have helped.

| option | result |
| --- | --- |
| Remove parts without the log, when that cannot be written | Not built. A restore would bring back a conversation whose documents are gone. |
| A ration of archived bytes for unanswered sources | Not built. The stranger would use it up, and so hold back every newcomer's document at far less cost. |
| **Parts leave a tenth of a folder's disk to the log, up to 4 GiB** | Kept. `/healthz` fails, documents wait in the spool, and a deletion is confirmed and frees its parts. |

**Wrong guess: that a few megabytes would do.** With 4 MiB left the log filled them itself. It has every document too, on its way through the spool: 2 MiB of them made 8 MiB of log, and an idle lone desk added 46 KB a second.
Strangers may hold 512 MiB of a default spool, so by arithmetic 4 GiB is enough, and a disk of under some 30 GB is not safe. A bucket does not say what room it has, so one with a quota is as it was.

## A guesser at an editor's address (K61)

Tries were counted by address. Now a sign-in also returns a *device*: a random word with a MAC under the account's authenticator secret, which lets nobody in. Tries that show one are counted under it, and stretched under the familiar permit.
A browser keeps it in a cookie, and the editors' program in its folder. The desks store nothing. Addresses stay, for scripts that send no device.

The option that lost was to judge any try whose one-time code is right. Whoever had the passphrase could then try every code in minutes.

A device's first sign-in is still open to this, and the marked test shows that.

## A flood at the porch (446)

A flood from 128 addresses pushed out any connection that had not yet shown who it was. Now an address that has been let in since the desk started makes way last, unless it holds over 16 itself.
So editors at their usual places, and the other desks, get through. After a restart, or from a new place, it is as it was.

## Tried on paper only

| | why nothing was built |
| --- | --- |
| 321, the seats; K62, K63 | Nothing tells one stranger from a crowd. [A higher price was tried](bugs/bug-321-strangers-half-hour.md), and kept honest sources out. |
| K64, etcd's pages on Go's default mux | Replacing that mux as `intake` starts would drop what a service's own packages had already put on it, and the mux has no way to take a pattern off. |
| K49 | Only the enrolment key may sign the list, since a desk that could would choose who reads. |
| K50, 1205 | The removed editor also needs the ciphertext, which no honest desk gives them. To end these a source would have to ask before each message, which costs every message a round trip. |
| K55 | A laptop that never runs again cannot be made to erase. |
| 311, 323 | They need several cells, which is no default. A cell that refused sign-ins while cut off would stop whenever another was down. |
