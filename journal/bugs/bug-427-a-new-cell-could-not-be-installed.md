# 427: a new cell could not be installed as the manual says

**How it showed.** `sh ~/cell1/install.sh` waited for two minutes, and failed: "serves no source, since it has yet to get a view of the mix network".

**Cause.** A new cell starts before it is on the roster, or the others would take it to be down. Since the fix for [277](bug-277-status-green-with-no-view.md), the status fails for a node with no view, and `install.sh` ends with the status.

**Fix.** In a guest's folder, a desk whose cluster is whole may still lack a view. The script then says what that desk waits for. The administrator's own `install.sh`, which comes next, waits until every cell serves.

**Test.** `TestInstallExcusesOnlyAGuestThatWaitsForTheRoster` failed without that. The manual's commands then added a cell, on the real programs.

**Cost.** A guest's script cannot tell the roster from a firewall, so it names both, and exits 0.

**Found by** a tester of the fix for 221, on the real programs.

**Since then** it exits with 3 in that case, so 0 always means that every desk serves. The same test demands the very codes.
