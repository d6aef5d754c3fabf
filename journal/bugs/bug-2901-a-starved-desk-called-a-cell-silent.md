# 2901: short of processors, a desk took a sound cell for silent

**Found by** record 82103: three searches said that they were incomplete, with no fault.

**Cause,** by reading. A probe had 1 s and a cell 2 s, by the wall clock, however little of that time the asking desk had run.

**Fix.** `when.WhileAnswering` times how late its own timer wakes, and adds 30 times that to both limits. The probes that bring a silent cell back use it too.

**Test.** `TestAWatcherThatIsStarvedWaitsLongerButNotForEver`. The seed was not run again on starved processors.

**Cost.** A starved desk takes longer to say that a dead cell is silent. A question still ends after 20 s.
