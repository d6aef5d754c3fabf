# K43: a gateway's wrong clock was blamed on the source

**Found** in the work on [lapsed views](../lapsed-views.md).

**How it showed.** With only a gateway whose clock is wrong, or that lies, a source was told that its own clock is wrong, and to set it.

**Cause.** A source knows only that the two disagree, and the message said more.

**Fix.** It says that they disagree, and to leave a clock that is right. It says so however many gateways agree, since all may lie, and a clock that is set back would accept a replayed view.

**Test.** `TestWhatIsInDoubtIsNotToldAsCertain`.

**Cost.** None.
