# The losses of 84cdfc99: what was mended, and what four waves of outside tests found

84cdfc99 had 101 new bugs, 3001 to 3101, beside its known issues. This work took every loss, and the wrong answers and hangs that plain use reaches.
Each bug has its file in [bugs](bugs/README.md). The spool's level is still 7, and level 7's tip lines are now among the fixtures.

## What is left of the 101

3043 to 3048 and 3053 are a cell under overload, and were not tried. 3090 needs a word from the service that it has reached its server. 3099 stays for documents that earlier releases deleted.
The scripts of 3019, 3020 and 3022 were not to be had, so their inputs are guesses: an unmounted mirror, foreign objects, and marks that a provider's rule has removed.

## The outside tests

| wave | what it attacked | finds | of which losses | caused by a fix |
| --- | --- | --- | --- | --- |
| 1 | 84cdfc99: the core with real power cuts, the clients, the operator's tools | 20 (3201 to 3248) | 1 | |
| 2 | the first fixes, in seven parts | 36 (3401 to 3524) | 9 | 11 |
| 3 | the fixes of those, in three parts | 15 (3541 to 3565) | 8 | 6 |
| 4 | the last fixes, for twelve minutes. Those of 3543, 3548, 3551 and 3552 were only read | 1 (3581) | 0 | 1 |

**What it teaches.** Patches to the lease did not converge. Each wave found further ways in which one archive's word, or an operator's, passes for proof: four, and then six. All take several faults.
So they were left with marked tests, for [one change of design](one-rule-for-the-lease.md), which needs a model and costs availability. Going back stopped losing data only when its guess was deleted for a refusal.

## What the next change of the cell must decide

- **Change C** [is modelled](the-list-without-notes.md). It is safe with two more rules, and would end 2540 and 3321. But it does not end every wait that plain Raft would, and one of those is promised by the fault model.
- **The lease and the cold start:** 3541, 3542, 3544, 3546, 3261, 3271 and 3371.
- **Level 8.** 3462, 3464, 2034, K36 and 996 each need a new field or form. Without a new level, level 7 has gained only what an earlier release ignores: the entries `conversation-amended` and `conversation-line`, a box's `id/unfetched`, the names of the archives in a beat, and the file `archives-known`. A rolling upgrade from 84cdfc99, and back, lost nothing in the second wave.
- **K139** was mended and taken back, since it added a commit for each reply that times out.

## Tests that are less strict than at 84cdfc99

Each changed test was read by someone who had not changed it, and most were made as strict again. These were not:

| test | what it no longer covers |
| --- | --- |
| `two-of-three-return`, `TestPairsAndTriplesOfFaults` | Two desks that restart together now need `proceed`. That is the ruling. The scenario and its twin are in `scenarios/extra`. It failed once, on seed 10992 and starved processors (3548), and was not run again after that fix. |
| `TestOnlyTheConverterLinksWhatReadsEarlierLevels` | The desk may link `internal/command/rewrite`, for going back. That package should be split. |
| `first.test.js` | It allows 130 words and 40 more for the codename's screens, where it allowed 130. |
| `TestNotesLoseNoWrite` | Its case of two old disks and an empty one is now the marked 3321. Three cases went with their rule, and were not judged in full. |
| `model/stalls_test.go` | An unforced restore's put and listing are one step. No model has a clock that stands still. |
| `check/operator.go`, `stored_test.go` | They give `--desks-are-off` whenever it is asked for, so a needless request would pass. |
| `well` in `record`, `mendEachOther` | `status` may fail for a mend's alarm. The second waits for the log's alarm too, up to 180 s. |
| `check`, and `settle` in the source's tests | They accept `ErrMissing`, and so do not judge 3034. |
| `TestASignInThatHasEndedReadsNothingWhileNoDeskAnswers` | It was new here. Its last check is reversed: such a sign-in may stop a sending (3553). |
| `TestADeletionOutlastsEveryRestoreBeforeGoingBack`, `restoreWith` | Going back to an earlier backup need only refuse (3332). The helper undoes whichever conversation a refusal names. |
| level 7's fixtures | Their log begins again near the story's end. Whole, its padding made each 40 MB. |

The outside rigs need [a patch](outside-rigs.patch) for the changed set-up and words.

## Failures that were seen once

- `TestShortForms/alone`: [3571](bugs/bug-3571-the-control-of-alone-failed-by-chance.md).
- `TestBench` ("the relay lost 32 packets") at low priority under a load of 300, and "Back is a step back" in `meant.test.js` under a load of 100, whose upload had probably ended before its press. Neither was changed, and both passed in each later run.

## At full size

One run each at 43646df4, on 32 threads of which the host stole 1%. During `newsday` two of them also ran an outside test. Waits are replies', in seconds.

| | exit | median | p99 | slowest | the desks' cores | 84cdfc99's p99; slowest, on another day |
| --- | --- | --- | --- | --- | --- | --- |
| `newsday` | 0 | 0.88 | 1.90 | 5.9 | 2.14 | 1.91; 5.5 |
| `site-lost` | 0 | 1.04 | 2.94 | **24.8** | 3.09 | 3.26; 14.0 |

Every promise held, and everything arrived. The slowest reply of `site-lost` is within its limit of 30, and is not explained. Its desks' cores are above the 2.75 of 84cdfc99. The two commits were not run in turn, so neither difference is established.
A first try of `newsday` was confined to two threads by mistake, opened under 2,000 sessions, and was stopped.

`make demo` carried a tip from the link in Chromium, and the editor's reply back.

## Not done

- The manual is some 700 words over its 55,000. record/VERDICTS.md has not been judged again.
- Of the known issues, about a third have a marked test. Among the new rows, 3044, 3045, 3046, 3371, 3422, 3483 and 3581 have none.
- `make check`, `make record` and `make plants` were not run whole. What each fix costs in processor time was not measured singly.
- The reply blocks' stalls (2961, K90, 1981 and their like) and the older holes (2630 first) were not begun.
