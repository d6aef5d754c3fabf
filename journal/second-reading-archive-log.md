# A second reading of the tests that the log changed

Every fault test, judge and plant that changed from 163ed53c to 523ce74b was read by someone who had not changed it, but for P50 and `check/trial_forward.go`.

## Made strict

| test | what it let pass | now |
| --- | --- | --- |
| `record`'s judge | At a restore from the log: two seconds from a lone desk, five from a salvage, a receipt or a restriction of the last two seconds, and any deletion that came back. All that was as loose before, or looser. | None of those. `2145`, `2148` and `2149 lone-restore`, `2146 cells-restore` and `2147 salvage` held. The first two lost their archives too. |
| `TestADeskServesNoEditorOnceAnotherClusterHasTakenOver` | A replaced desk that still shows conversations. | It reads again. |
| K39's test | A codename that is called unknown after 20 s. | It waits two minutes again. |

## Weaker, because the promise is

- **Going back to a backup undoes deletions, restrictions and hand-overs (K54).** `TestAHandOverOutlastsARestore` and `TestWhoMayReadAtADesk` now lose only chat.
  With their earlier rollback, the first shows the conversation to the editor who gave it up. Of the second's four seeds, one ends with a reader who must set the readers again before writing.
  Nothing stored is lost, and every account is suspended meanwhile. A backup of an earlier release still has its memos acted on, if no log has begun. The changelog named only the suspension, and now names this.
- **A damaged database is refused.** Of the 24 faults in `TestALoneDiskThatGoesBad`, 14 were salvaged, and are now refused. A salvage may no longer be wrong at all.
  A lone desk loses nothing, since it has a log. **A lone service with the default file has none, and one bad bit now costs it all since its last backup (K6).** That is a step back, and an option is no fix. A damaged spool of an earlier level is salvaged by its own release.
- **A backup replaces a part that its spool cannot open (2145),** which [626](bugs/bug-626-a-backup-had-a-part-under-another-key.md) had tried and dropped. `TestNoCopySucceedsWithAPartThatItsSpoolCannotOpen` was turned round to expect that. Both have since been put back.
- A restore no longer names what another cell has lost. That cell's `/healthz` does.

## Left loose

- The `mirror` shapes take "being mended" from `/healthz` for the rest of the run, and never require it. So they would miss an alarm that never comes, or never ends. `TestEitherArchiveCanBeEmptiedDamagedOrPutBack` and K7's strict script look for those.
- The outages of `record` and `check` strike both archives, as they struck the one. No storm has one down and the other up.
- `record`'s judge still excuses a withheld history of the last five seconds, as before.
- `TestAnEarlierReleasesBackupKeepsAChoiceOfALaterConversation` is stale now, and so would pass with no choice. `TestAChoiceThatCameAfterABackupIsMadeAgain` has its scenario.
- A browser test may take 1,500 s, where it had 480 or 600. Each step's 150 s is unchanged.

## As strict as before

`check`'s judge takes one exact note, once, and only after a stale restore. Its five changed plants make the same faults, by reading; they were not run.
The lookout's tests, the lapsed view's, the flood's, the guide's three authorities and the other ports assert what they did. The deleted tests went with memos, tenancies, `move` and the mending of records. K9's differed from K6's only in its three nodes.

Each row that left the known issues has a mend or went with its code, with these exceptions. K5, K9, K11, K12 and K13 live on in K6 for a service with no archive, 1932 in 321, 1951 in 1681, and 626 in 2145.
1456 rests on the operator's word for when the cell stopped. K152 was struck for naming nothing, and 1952 on one more run of its seed. K39's root still refuses nothing.

## The reproductions, on 523ce74b

The ports add a second bucket and the restore's flags, and change no verdict. Three change a scenario: the sign-outs' hold a write of the log, every cell's restore has archives and `--go-back`, and the hand-over's reconnects only if it must.
K6 and K9 (three desks, and one), K7 (also its strict form), K10 and 318 exit 0, and so do 18 others. These give no verdict:

- K8's service now refuses to start on its old disk, and `End` was still waiting a minute later.
- One needs `move`, and its control exits 0. One needs the salvage of a damaged disk, which is refused. One takes `seal-stored`'s failure, while text waits, for a fault of its own.
- Four ran out of time on a crowded machine. The one on backups exited 0 when it was run again, and the three on sealing were not.
- `safe-withholds-an-editors-own-conversation` waits for a warning that the source does not give. It does the same on 163ed53c.
