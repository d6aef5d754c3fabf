# The codename comes first again

[The first minute](first-minute.md) let a source send one message before noting the codename. That had three losses (2943, 3030 and 3031) and three smaller faults. All had one cause: a conversation, and perhaps a tip, lay under words that only a tab's memory had.

The rule to keep: close, reload, kill or open a second tab at any step, and what the source has typed has arrived, still waits, or is named as not sent.

| option | against it |
| --- | --- |
| mend each screen | A phone may end a tab at any time. The tip then cannot be opened, sent or answered. |
| keep the codename beside the folder until it is noted | Whoever takes the device reads the tip. A private window keeps nothing anyway. |
| keep only a flag there, and tell editors by a new field | It names the loss and does not prevent it. It needs a change to two formats, and a private window loses the flag. |
| **show the codename, and have it typed back, before anything else** | A first message is later. |

Only the last was built, by deleting the other order: one button, the receipt's template, the state `unnoted`, and *Erase* in the place of *Lock*. A tab that ends now loses only words under which nothing was sent, and says so if it comes back.

**What it costs.** Noting the codename takes an estimated 49 s, which now pass before *Send*. That was pressed after 41 s, so it is now about 90, by that sum and not by a run. The goal of a first message within a minute is given up. The screens other than the codename's have 113 words before *Send*.

**What it gains besides.** Nobody is contacted until the codename is typed back, and a source who only looks leaves no conversation at the desk or on the device.
