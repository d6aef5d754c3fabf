# Bug 109: a late purge deleted outside its window

**How it showed.** Two days after a flood, a purge of half an hour across midnight deleted a tip from the afternoon. A window with no midnight in it found nothing, and succeeded.

**Cause.** Old conversations keep only the day on which they opened, which reads as its midnight. The purge compared that with times of day.

**Fix.** A conversation that keeps only its day is in a window only if the whole day is. A purge whose edge lies within such a day is refused, and names the whole days. A survey widens its window and its slices to whole days.

**Test.** `TestALatePurgeTakesWholeDaysOrNothing`.

**Cost.** A flood from before yesterday is cleared by a search, or by whole days. A survey may have fewer than twelve slices.

**Found by** the outside review of 2100203, where it looked at the newsroom.
