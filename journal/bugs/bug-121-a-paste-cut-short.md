# 121: the terminal cut a paste, and dropped tabs

**How it showed.** 5,423 pasted bytes arrived as 4,096, and a row of a table without its tabs. Both were shown as saved.

**The cause.** `x/term` drops what does not fit its line, and what it cannot print, and says nothing.

**The fix.** A line that has reached that length is refused, also once it is edited or brought back. A tab shows as `␉` and goes as a tab. A byte that is no character shows, and goes, as `?`.

**The test.** `TestWhatIsPastedIsReadWholeOrCalledCut`, which fails without the fix. The first case, on a pseudo-terminal, now passes.

**The cost.** A line holds 4,095 characters, where a message may hold 40,000 bytes. A `␉` that is pasted goes as a tab. Other control characters are still taken for keys.

**Found by** the outside review of 2100203, where it looked at the source's side.
