# What a source is told, and what went from its program

Testing from the outside found screens that claimed more than was so, and one that undid a guard. The mends are b50c8ac, fa651c5 and afbf87b.

## The first screen dialled gateways

It did so to show the newsroom's name before *Begin*. With no codename yet, it drew gateways afresh each time. One gateway of twelve had seen 53 sources of 240, and after ten fresh first screens 206.

- **Keep a draw in the browser.** A private window, which we advise, forgets it, and a visit would leave a trace. Not built.
- **Put the name in the link.** Nobody could retype it. Not built.
- **Dial nothing.** The name proved little, since anyone can choose any name. We chose this, and `wick.ReadCard` went with it (a2cdf4b).

It costs this: the newsroom's name, its words and whether it seals now come after the codename, though before anything is written. So does the news that an address leads nowhere, or that the network is blocked.
The screen lost half of its 246 words. On a phone of 360 by 740, *Begin* now ends 506 pixels down.

## A forgotten proxy

The folder records that a conversation began through one, and refuses to open without. We thought of saving the proxy and using it unasked. But the program's first line says how it connects
before the folder can be read, and Tor's port changes with how it is run. A return on another computer is still unguarded: nothing there can know before it dials.

## A redial at the newsroom's word

A return that lands in the wrong cell is sent to the right one, and dials again. A newsroom could say so without end, and so send a pattern to a watcher of a `constant` link. It now gets one move.
**One signal for each press of *Reconnect* is left,** since it chooses when to send the move, or a refusal. Closing that needs links that outlive sessions.

**Now they do.** We weighed three ways.

- **Ask the person before each move.** The newsroom still chooses the moment, give or take a few seconds. Not built.
- **Move at a fixed time after dialling, always.** Every return would wait half a minute, and a late answer would still show. Not built.
- **`wick.Links`:** the port belongs to the program, and each session takes it from the one before. We chose this, though it is 165 lines. It also covers a refusal, a failed return,
  *Reconnect* and a void, which the other two do not. Three sessions dialled six times, and now dial twice (`TestANewsroomCannotMakeAConstantSourceDialAgain`).

A gateway now sees one mailbox through several sessions. It knew as much from the address. The cover goes on after a refusal or a void, until the person locks, erases or leaves, so a terminal waits for Enter.
With its input from a pipe there is nobody to ask, and it hangs up when it ends.

So the moves are no longer part of [the trusted core](../docs/audit.md), and what is left of the source's program there is package `veil`: the only place that dials, and the pages' policies.

## Green while a document was unsent

A message overtakes its document, and on a phone pushes the bar out of sight. The line at the top told only of the connection. It now tells of the whole conversation, failed documents too.
The trial mend changed the connection's title, which a terminal would have printed twice for every message. Locking and leaving the terminal say it as well, and the terminal then exits with an error.

A source cannot tell why its session ended, and was told that someone might have its codename, even after a restore. It is now given the possible causes, and told to ask.

## Files

- `erase` took any `staged-*`, and any `settings`. Our names now end in 26 random characters, and the settings carry a mark.
- One XML tag with six million attributes, in a file of 49 kB, made the search allocate 1,613 MiB. A tag may now have 512 KiB, and that file allocates 100 MiB. The search says that it stopped.
- Every blank at a line's end now counts as an invisible character, as do other spaces and mixed line ends. Honest text often has some, so there will be false alarms. We found no threshold that a marker could not stay under.

## What else went

| | what it cost |
| --- | --- |
| `constant` pacing in the browser (be9e910) | A phone stops a hidden tab, so the rate showed when its owner was looking: the very thing that it promised to hide. A desktop browser did keep time, and its user now needs the program. |
| Guessing at look-alikes in a retyped address (2d9b9ce) | One is now pointed at, like any slip, and two are refused; up to three were mended. Those guesses also turned two slips into another address once in 2,000, which would now show only after a codename was learnt. |
| Two stretches side by side | Nothing: see [browser-speed](browser-speed.md#one-stretch). |
