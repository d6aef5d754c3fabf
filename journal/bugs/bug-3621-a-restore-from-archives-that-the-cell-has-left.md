# 3621: a restore from archives that the cell has all left does not fence it

**Found by** `model/witness_test.go`. It is open, and was not run on the real programs.

**How it would show.** Both archives are replaced, and the old ones are not emptied. The cell is cut off. An operator restores from the old ones, with an old copy of the desk's file, and adds `--stale` when he is told that the cell ran on. The old desks return, find no claim, and confirm chat until their successor is in the view.

**The cause.** That log names only the old archives, and nothing that the restore can read names the new.

**The attempt.** To ask for `--desks-are-off` whenever the authorities say that the cell ran on would miss it once they have restarted. To ask at every stale restore would end it. That changes the documented command for the commoner case, in which every archive was merely down. Neither is built.

**The test.** `TestARestoreFromArchivesThatTheCellHasLeftFencesIt` is marked.
