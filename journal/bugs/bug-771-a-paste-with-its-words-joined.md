# 771: the terminal joined the words of a paste

**How it showed.** A word processor's break of a line is a vertical tab, and a PDF's break of a page a form feed. Pasted, `paid 10`, a break and `500 later` arrived as `paid 10500 later`, and was shown as saved. A stray escape took all up to the next letter with it.

**Cause.** `x/term` takes those for keys, or drops them. The fix of [121](bug-121-a-paste-cut-short.md) saved only tabs.

**Fix.** Every control character that is not one of the editing keys shows as its sign, and goes as itself. The console is given an escape only as part of a whole sequence.
That left editing keys, colours and pasted signs. So the terminal is now asked to mark pastes, and all between the marks is text. In the line, characters for private use stand in for control characters, and become signs only on the display, so a pasted `␋` stays itself. The paste mode of `x/term` lost: it still swallows sequences, and echoes control characters as they are.
A sibling: the desk dropped a carriage return that ended a line alone, in its pages, its API and exports. It now shows a new line.

**Test.** `TestWhatIsPastedIsReadWholeOrCalledCut`, whose cases *breaks*, *stray escapes*, *keys in a paste*, *colours in a paste* and *signs* fail without the fix, and `TestLinesThatEndInACarriageReturnStayApart`.

**Cost.** Ctrl-K and Ctrl-L no longer edit the line, and a key that is pressed with Alt leaves a sign to rub out. A terminal that does not mark pastes still has the other editing keys, and sequences that set colours, taken for keys. A line with one of the 35 stand-ins themselves is refused.

**Attacked** by reading, and the first case was run again on the real programs.

**Found by** a tester of clients and connectors, on the real programs.

**Then, where pastes are not marked.** Input that comes with no pause of 20 ms is a paste if it has a colour sequence, or an editing key among more than eight characters. All the rest of it is text, the ends of its lines too, so it goes only at the person's own Enter.
Eight characters or fewer still count as typed: a slow link brings keys together, and nothing tells the two apart. Asking a question after each such line was the other way, but the paste's next line would answer it. The test's cases *with no marks* fail without this. Tests that edit a long line now pause before their keys.
