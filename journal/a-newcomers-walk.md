# A newcomer's walk

A model that had written none of Wick used the pages and the manual, and read no code, test or journal until both walks were done. It did read the scripts and units in `docs/deploy/`, to stand in for systemd.
All judgements here are model-made. The walks were at 5208735d, in headless Chromium, on four threads. No real phone, on-screen keyboard or screen reader was tried.

## The pages

`make demo` worked in a fresh clone, and erased its folder when interrupted. Each job was done once, with screenshots of its steps.

**A source, at 390 by 720,** takes three actions to send: *Begin*, type, *Send*. Three more note the codename. A return takes four, and the replies showed after 9.5 s.

| screen | words down to its button | all words in view |
| --- | --- | --- |
| welcome | 42 | 72 |
| waiting, for 6 s | 13, above *Stop trying* | 24 |
| the conversation | 38 | 38 |
| in all | **93** | 134 |

The second column has the languages' names twice, and the headings of what is one tap away. Two teams add eight words. At 200 words a minute, reading and waiting take some 35 s, before any typing.

**An editor** opens the first unread with one key. Each conversation then takes two: a saved reply, and Ctrl+Shift+Enter. A reply to three ticked rows took eight keys and the text.

| what the pages promise | verdict |
| --- | --- |
| At most 130 words before *Send* | Held, with two teams too. |
| Each screen's button is in view | Held up to *Send*. **Broken** on a return, and at a lock with something unsent: 2941, mended. |
| Not from work, keep the words secret, who will read | Held. Keeping them secret is spelt out only after *Send*. "Drop no fact" was not checked. |
| Advice can be followed from where it stands | Held, but for the stopped program below. |
| A reload discards no codename in silence | Held, but the warning's first half was scrolled out of sight: 2941. |
| A new reply is noticed, and opens at its start | Held while the page is open. **A return to two unread replies opened at the second,** with no sign of the first: 2944. |
| One action sends and opens the next; focus and drafts stay put | Held, with sends delayed by 2.5 s too. What was typed during a send went to the same source. |
| A reply to many | Held for ticked rows: the count, a voided source left out with the reason, a progress bar, and one copy at the one source that was checked. *All that match*, a crash and 2,000 were not tried. |
| Saved replies | They work. Where they are kept was not checked. |
| A send shows, and outlasts leaving the page | Held: one copy, and no draft. |
| A note or an assignment makes a row unread; a key's notice can be acknowledged | Held, between two editors. |
| No script; right to left | The source's program worked with no script, and Arabic's first conversation was laid out rightly. The editor's pages were not tried so. |

### Before the codename is noted

| the source | with the link | with the program, with scripts or none |
| --- | --- | --- |
| reloads, or goes back | The browser asks first. The codename is then gone, and the page says so. | The codename is shown again. |
| closes the tab, unasked | **Silent: 2943.** | The codename is shown again in a new window. |
| loses the connection | Both screens say "Still sending". After a lock, a warning says that not all has arrived. It went at the next unlock. | Not tried. |
| locks | There is no *Lock* yet, only *Erase*. That then says "Your codename still works", though none was shown. | The same button. |
| sends a document, or invisible marks | The document waits for the codename and its review. The marks are asked about. Nothing was lost. | Not tried. |
| stops the program | | With scripts, the page says that what was sent "will carry on when you start it again", and to close the tab. That takes the codename, which only that tab shows. The terminal says nothing. Part of 2943. |

**2943, open.** Cut the connection, press *Send*, and close the tab with no prompt, as a phone may. The message never left. The link then says "Welcome back", and offers to erase, with no word of that message.
The reload's warning hangs on `history.state`, which goes with the tab. The screen before did say "keep Lanternpost open", and that the codename is the only way back.
Where the message did arrive, the editor sees "Source away; it will wait", as for anyone, and answers someone who may never be able to read it. Telling editors would need a new field, so it was not tried.

**2941, mended.** Focusing the codename's field scrolled the warning half off the screen, or left the button below it. The page now brings the button, and then the warning, into view.
The new test failed on the button alone, since its shorter address takes a line less. The warning was checked again with the demo's link.

## The manual

Fourteen machines had network and mount namespaces of their own, with small stand-ins for `ssh`, `scp`, `systemctl` and `certbot`. The archives were two MinIO servers. The units' sandboxing was not tried.
Steps 1 to 6 worked as written, at the first try. `make dist` took six minutes on busy cores, and `install.sh --new` 14 s.

A second editor was enrolled. One source sent a message and 300 kB from the terminal, and another wrote to a team from a browser. After a reply, a note, a backup and a rehearsal, one more message and one more reply went.
Then all three desks were killed, and their machines replaced by empty ones, `/etc` included.

**The restore from the log took 13 s, and lost nothing,** not even what came after the backup. The document's hash matched. The reply that was waiting arrived once. Both sources got a new reply, and a return in an empty folder had the whole history.

| where | what was wrong, unclear or silent | now |
| --- | --- | --- |
| Restore from the log | **Silent on `desks.pem`.** Every check passed, and editors got only an x509 error. Step 5 said to make the file again, but not that editors need it. | Both say so. Replacing the file and restarting was enough. |
| | "Set `died`" did not say where, nor what to add for a stale log. | Said. |
| | *Cell* was used long before its section. | Explained there. |
| Step 1 | A new shell lacks the `PATH`, and a restore is always in a new shell. | Said. |
| Step 6; the editors' page | An authenticator app was not mentioned, nor `desks.pem` among what to fetch. | Both are. |
| The inbox | After this restore it said that all since "that backup" was lost, right above a reply from after the backup: 2942. | It names the log too. A conversation's own notice, and the source's, still say "from a backup". |
| The page *Keys* | It says that the list is renewed "while you are signed in", and the manual says while the program runs. | Left. |
