# 171: a cell was retired with bytes that its service had yet to read

**How it showed.** A service with `ResumeStreams` was behind with its `Accept`. A source wrote, and ended its session. `retire` then said that the cell held nothing, and to erase its spools.

**Cause.** It counted seats and records. A session that has ended has no seat, and keeps its state until its bytes are read.

**Fix.** It also fails while any session has a state.

**Test.** `TestACellIsNotRetiredWithBytesThatTheServiceHasYetToRead`. `TestACellIsAddedClosedAndRetired` now waits for its sessions to be let go, and fails if the cell retires meanwhile.

**Cost.** A retirement waits 15 s after the last session has ended, or two minutes if its source never heard.

**Found by** a tester of the core, on the real programs.
