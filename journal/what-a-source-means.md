# What a source means

Tried as a source would try them, the screens dropped choices and sent things that nobody had approved. There were some twenty cases, and five rules behind them.

## One form for a screen

A tick of *Bring back no history* was cleared by a change of language, since the languages had a form of their own. So were a typed codename and a typed name. Cancelling an upload dropped a chosen file for the same reason.

Now every button of a screen belongs to its one form, and `keepTyped` takes what any press brings, before the action is looked at. Saving each tick by a script was the other way, and would have failed with JavaScript off.
Two things had to be learnt. A clear box sends nothing, so a form lists the boxes that it offered. And Enter presses a form's first button, which had become *English*; a hidden one now comes before it.

## One conversation for a form

A draft in a second tab went under a new codename, which links two identities. Each form now carries a tag of its conversation, and the draft, the review and a marked message are one struct that is dropped when the tag changes.
A counter of erasures would have missed a conversation that another program replaced. A form with no tag is still taken: no page makes one, and a script that posts by hand has no stale tab.

## One thing for a press

The second click of a double click lands on the next screen, whose form is perfectly valid.

| | |
| --- | --- |
| The server ignores a press that comes too soon | It needs no script, but the press vanishes in silence, and so does a script's. Not built. |
| Ignore a click whose count is two | It follows the system's own setting, but needs JavaScript, and a finger may not count. Built. |
| A new screen's buttons take no pointer for 0.5 s, by CSS | It works with no JavaScript. Browsers guard their own prompts in that way. Built. |

## The client holds back, and the faces only ask

**The codename.** The client keeps it in memory while the conversation is open, beside the secret that it gives. Keeping nothing, and stretching every run of seven listed words, would cost 0.65 s a run and miss a codename with one slip, which is as bad as a whole one.
Four words leave 39 bits, so four within 100 letters are refused. The page's list pastes as seven lines, which a terminal takes for seven messages, so a message of nothing but such words is refused too.

**Invisible marks.** The old search of text files counted every joiner, and so warned of all Persian and most emoji. Now such a character is a mark unless it stands alone where the writing needs one. That lets a watermark through that uses only lone half-spaces in Persian.
RFC 5892's joining rules would narrow that, but typists put half-spaces after letters that do not join, and a warning that always comes is not read.

A pipe cannot be asked. At first a marked message stopped it, since a text that is marked once may be marked in its wording too. But that broke scripts which had worked, over one stray no-break space, and no person is there to weigh the wording.
So a pipe's marks are taken out, and it is told so.

**A proposed name** keeps only an extension from a list, since whatever follows a dot may be a person's name. Counting on through the conversation had a cost that we missed at first:
a file that was sent again from another device got a new number, so it was not known for the same, and the newsroom got two. A file of the very size of one that failed is now offered that one's name.

## When a pipe has fetched its replies

Given only a codename, `chat` printed the old history and exited 0 before it had connected. No packet says "that is all".

| | |
| --- | --- |
| Exit at the first answer | Wrong for a backlog that is longer than one round. |
| A new frame, which the newsroom echoes behind its replies | Exact, but it needs a version of the tip line, and an older desk would leave the pipe with no answer. |
| Exit once the intake has answered, no piece is half here, and no bytes have come for two of its waits for an acknowledgement | Built, at the source alone. That is about 8 s at the default hold. |

With the real programs, the default hold and 10% loss at each hop, on three busy cores, twelve runs showed every reply. From start to exit they took 12 to 13 s with none waiting, 13 to 17 s with one or thirty, and 21 and 25 s with eight of 39 kB.

A pipe's `/reconnect` had the same fault. It came before the newsroom had said that the session was over, was refused, and so could never succeed. It now waits in the same way, as does `/void`.

The third way is wrong only if two rounds in a row are lost whole while other replies get through, or if the network fails just after its first answer. The replies then come at the next run. The frame is worth adding when the tip line next changes.

## The same thing, written another way

- **A codename** is its letters after NFKD. **A path** is tried exactly as typed, and then split as a shell would. **A TOML file** loses its byte-order mark in `settings`; other odd characters are named, and not guessed at.
- **A proxy's time** no longer counts against the handshake's ten seconds. The socket is opened first, with Tor's two minutes. Raising the ten seconds would have slowed every direct source's way round a frozen gateway.
- **Recipients** are those to which age's library encrypts alone. SSH keys would need `x/crypto/ssh` in the page, and are named instead.

The page's program grew from 4.78 to 5.05 MB (`gzip -9`). Built without each in turn, it was smaller by 114 kB for hardware keys, 55 kB for the new formats, and 52 kB for NFKD. The browser test's bound on the download went from 5.0 to 5.4 MB.

## Not mended

- **A sealed document's size is the sealed one.** The newsroom and other devices know no other, and one device should not differ. The page now says "with its seal", and the terminal that the receipt is the sealed copy's.
- **A reload of the web's page loses the files of a review, and a second tab the first's draft.** A browser gives no way to keep a chosen file, and a draft could be kept only under the codename. Both losses are now said beforehand.
- **Locking, and the screens of the two choices, leave chosen files behind,** and the form then says so. They must act at once, and the program's page would first be sent up to 500 MB.
- **A document that was declined from the start shows only where it was sent.** The newsroom declines because it will store no more for that conversation, so it keeps no entry to tell another device of.
- **With no history, a cut-off document that was sent again from another device can arrive twice.** To tell the first device would be to tell whoever has the codename what was sent.
- **A new tab speaks the browser's language.** The choice is kept with its tab on purpose, so that nothing is stored before there is a conversation.
- **The terminal sends a document under its own name,** which it shows and asks about. Scripts and `/cancel` rely on that.
- **An old Office file is read only if its summary's sectors are in order.** Otherwise nothing is found, and the source is told to assume that there is something.
