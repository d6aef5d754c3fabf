# Pages that say only what is so

## A note went to the source

One box served for replies and notes, with a radio button. Adding a label loaded the page afresh, and the
script put the button back only if something had been typed. Mending that line would leave the class: one bit of state
between a private remark and a stranger. Now the two share nothing: not the box, the form, the address, the field's
name or the draft's key. A note posted to the replies' address is an empty message, and is refused. The page
that offers a failed message again has no action of its own, so it too keeps a note a note.

## One spinner for everything

The port already kept the last error of a link, and only `wick ping` showed it. `Status.Trouble` now sorts that error,
and what the directory says of the address, into ten kinds. It is an error and not a number, so that `Dial` can wrap it and any
program can print it. Nothing is sent to find out.

- It is held back for three seconds, since one gateway that is down is no trouble.
- `Dial` goes on trying, even for an unknown address: the directory may be about to list it.
- Our first version looked for trouble in the session's passes. Its test took 55 s, because a source with no network
  sends a slot every ten seconds on average. It now looks every second while something may be wrong and someone is listening: 5 s.
- A refused port may be a firewall, a gateway that is down or a stale file. We cannot tell, and the words do not pretend to.

## "Source connected"

Nothing tells a newsroom that a source has gone, and it takes five missed probes, or seven and a half minutes, to be
sure. More probes would cost every idle source, and a goodbye would give the service the exact moment of leaving. So the
desk says what it knows: when it last heard.

## Whoever takes the port

After Ctrl-C the tab asked again for its thread, and put the answer into the page. An answer from another user's
server is of the same origin, so a frame in it could read everything. We considered:

- **Stop at the first failure.** The impostor may be there before the first failure, or leave the request waiting
  until the source presses Send.
- **Keep the port,** with a process that stays behind. That is a trace, and does not survive a kill.
- **An opaque origin,** by a sandbox policy. It stops the frame, but not the form, and the check on cross-site requests would have to go.
- **A proof in every answer.** The page comes with a second secret, which the tab never sends. The script believes
  no answer without it, and asks for one before any form or link is followed. We chose this. It needs no MAC, because the impostor
  never sees a true answer: that takes the secret path, which it learns only once the program is gone.

With no script, the program keeps its port for 2.5 s after Ctrl-C, and its last answer is a page that asks for nothing more.
**What is left:** a reload, or a form sent with no script, reaches the impostor. No page can prevent that, and the guide says so.
