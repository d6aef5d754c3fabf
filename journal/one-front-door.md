# One set of screens for the page and the program

The program's page was a web server: its handlers took requests, and its state lived beside them. The WebAssembly
page has no server, and must download in 5 MB. Writing the tip line again in JavaScript would have doubled what
an auditor reads, and the two would have drifted.

## The seam

Package `screens` takes a named action with a form's fields, and gives back whole HTML documents (2983839). The program's
server maps addresses to those names, and keeps only what is about a port on a shared computer. The page's script
does the same from `submit` and `click` events. Every button is still a plain form, so the program needs no JavaScript.

We did not try running `net/http`'s handlers behind a service worker, which would have kept the old code. A worker of that kind
outlives the tab and is a trace in the browser, and the page must work where there is no storage at all.

## What escapes the text

The newsroom writes some of what is shown, and a file's hidden details can be written by anyone. Sizes are after `gzip -9`.

| | without `html/template` | with it |
| --- | --- | --- |
| a first probe, which still linked Prometheus | 4.26 MB | 5.21 MB |
| the real page's program at 96b00cb | 3.92 MB | 4.74 MB |

Templates call methods by name, which keeps the linker from dropping any exported method. The column on the left is a
stub that renders nothing, so any other way would cost a little more than that.

- **A tree of elements built in Go** escapes by construction too, and needs no reflection. But its rules for attributes and
  addresses would be ours, and the screens would no longer read as HTML.
- **A generator of Go from templates** adds a tool to a build that must be reproducible, and generated code to read.
- **`html/template`** knows the context of each value, and auditors know it. We kept it, once Prometheus was out of the source's code.

**This leaves only 5% of the 5 MB spare.** The browser test fails at 5 MB. When it does, these 0.8 MB are the first to take.

## The newsroom's name comes before the button

This was a mistake, and was [undone](first-screen.md).

The name is in the network's view, so the first screen has to reach a gateway before the source has pressed anything. The newsroom
learns nothing of that, and the advice is on the screen meanwhile. The program waits until its page is opened.
A typed address now takes two presses, *Find* and then *Begin*, because with one the name would come after the decision.

A signature shows only that the address's owner chose the name. The details say so, and show the address to compare.

## Mistakes that the design had to be kept from

- **A link to one newsroom, and a stored conversation with another.** All newsrooms share the page's site, and so its
  storage. The locked screen may not name the newsroom, so a source could unlock and write to the wrong one. The conversation now carries
  its newsroom's name and warns of a mismatch, and the terminal refuses to go on.
- **Several files on one screen** would let one press wave through warnings that were scrolled past. They are shown one at a time.
  A message that came with them goes only if all of them did, since it may speak of the one held back.
- **Stopping the wait for a void codename** looked like going back to the conversation, as if it were done. It now says that it is not confirmed.
- **Details that close themselves.** The live thread replaced a message whenever it differed, which an open `<details>` always does.
  It now changes elements in place, which also keeps *Cancel* under the finger while the progress moves. With no script, news still closes them.
