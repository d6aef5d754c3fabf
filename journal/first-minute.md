# The codename follows the first message

This order was [taken out again](codename-first.md), with its tests.

A source on a phone was to send a first message within a minute. [A second reader](pages-tried.md) estimated 105 s, of which 49 went to writing seven words on paper and typing them back. No cut in the text could close that.

| option | against it |
| --- | --- |
| fewer words in a codename, or no typing back | The first weakens it. The second lets a slip of the pen lose every reply, and leaves 86 s. |
| write the words down while the page connects | It hides some 5 s. |
| show the words beside the thread, after *Send* | A photograph of the codename would have the tip and the newsroom's name in it. |
| save no folder until the codename is shown | A closed tab would leave files that no screen offers to erase, and it changes how two programs share a folder. |
| **send one message, and then show nothing but the codename until it is typed back** | See below. |

Only the last was built. The words are needed to come back, and not to send. A document needs them first, since an upload may have to be resumed. The old order is still there, as *Get my codename first*.

**What it costs.**

- A source who leaves after *Send* without the words can read no reply. The first screen says to have pen and paper, the codename's screen says what is lost, and the browser asks before closing. How many leave all the same is not known.
- The gateways are dialled at *Begin*, and no longer once the codename is typed. All the advice about networks is on the screen before.
- A source who only looks leaves an empty conversation: under *Nothing sent* at the desk, and locked on the device, where the next visit offers to erase it. Nothing is erased unasked, since a stale tab could not tell whose it is.
- Until the codename is known, *Lock* would lock the source out, so that button is *Erase*.

It gains one thing besides: words that were written down before a reload now work.

## Measured

`first.test.js` counts **114 words** before *Send* in English, with a greeting of 25 words and three teams. The same count was 141.

`node bench.js --reading 200` reads each word at 200 a minute, and takes 11 s to type and 1 for a tap. Its network has `newsday`'s delays and 10% loss, and shared two cores of a busy machine with the browser. Its newsroom has no greeting or teams, whose words and tap would add about 10 s.

| from opening the link, s | first screen | *Send* is pressed | the newsroom has it |
| --- | --- | --- | --- |
| Chromium | 2.3, 2.5, 2.0 | 40.8, 42.0, 40.7 | 43.2, 44.2, 46.0 |
| slowed four times | 11.2, 10.3, 12.0 | **73.5**, 56.6, **66.8** | 76.3, 61.0, 70.5 |

So **a slow phone can still miss the minute.** There the page takes 11 s to start, and the codename's stretch 10 to 24 more, of which 13 pass while the first screen is read. Noting the codename still takes an estimated 49 s, afterwards.

## What covers each requirement

The browser tests are in `lanternpost/browsertest`, and are named by a few of their words. In `first`, the desk is paused while the source connects and sends. In `keyboard`, each of its answers is 100 ms late, and those to sends are held.

| a source | test |
| --- | --- |
| a first message within a minute | `bench.js`, above; no test is timed |
| 130 words, and each button in view, with teams | `first`: 130 words; in every language; a refused Send; with no script |
| not from work, keep the words secret, who will read | `first`: 130 words; the codename follows |
| the rest is one tap away, and advice can be followed | `first`: the advice names only |
| a reload discards no codename in silence | `first`: a reload says; a reload before; the codename follows. `meant`: words that a reload discarded |
| a codename cannot be skipped | TestAfterAFirstMessageOnlyTypingTheCodenameLeadsOn, TestNoDocumentGoesBeforeTheCodenameIsNoted |
| a new reply is noticed, and opens at its start | `first`: a reply opens; with no script |
| right to left, and screen readers | `door`; axe on the screens. No real screen reader was tried |

| an editor | test |
| --- | --- |
| one action sends, and opens the next unread | `keyboard`: one key sends; with no script |
| the focus stays, and no draft follows | `keyboard`: who types on; while the next conversation loads |
| a reply to the ticked rows, or all that match, with a bar | `keyboard`: the ticked rows; all that match |
| first the count, and who is left out and why | `keyboard`: before a reply to many is written; all that match |
| each copy is its own, through a crash, and none goes twice | `keyboard`: all that match, which kills the program with SIGKILL and counts at 52 sources. TestABulkReplyReachesEachSourceOnce |
| 2,000 within 20 s, while other replies keep their wait | `BenchmarkBulkReply`: see [2781](bugs/bug-2781-gone-is-not-jammed.md) |
| saved replies are not on a desk | `keyboard`: a reply is saved |
| a send shows, and outlasts its page | `keyboard`: one key sends; going back at once; a reply that fails; a tab that is duplicated |
| a note or an assignment makes a row unread | `keyboard`: a colleague's note; Assign may be pressed again |
| news of a key is acknowledged, and is no fault | `keyboard`: news of a key |

K144 stays. To keep chosen files through a reload, the page would have to write them, or their paths, to the browser's profile before the source had agreed to send them.
