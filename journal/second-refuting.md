# Refuting what left the list

Someone who wrote none of it tried the rows that left "Lost data" and "Wrong answers" after c2cae0f7. Every node was a process in a network namespace of its own, on two busy cores.
Old data was stored by the old commit's own programs, and converted by `wick-convert`. Each story gave one verdict, and those of K27, 221 and 1843 ran again after their mends.

## The mends

| row | what was tried | verdict |
| --- | --- | --- |
| K27 | `plan`, `planes`, `notes` and `jam`, on "I do not have the plane, James". | **Left too soon.** `notes` found "not", and `jam` "James". Now es follows only a letter that takes it in English or Spanish, which loses "álbumes". `cares` still finds "car", so the row is back, in a milder section. |
| 221 | A silent cut between a lone desk and each outer layer. | From the last, all three checks failed within 12 s. From the first, `/healthz` and `cluster status` failed after 14 s, but **`network status` still passed after 60 s.** The desk now marks its report for that too, and the command failed after 18 s. |
| 1843 | A conversation was deleted while its source, for 135 s, was asleep, was cut off, or had no middle layer. | Asleep, it knew in 0.2 s. Cut off, it said "Reaching", and still did after 60 s. **With no layer it then said "Connected" for 53 s.** A view with no path for over a minute now counts as an absence. It says "Reaching" for those 53 s. |
| 2205 | 18 documents, with the spool a quarter full. | Held. 16 arrived, both ends were told, and the rest came after an answer. |
| K40 | A desk was started with one authority of three. Exports, by a test. | The API and the audit log marked the dates, and a returning source was told "Date unknown". **An export's transcript gave guessed dates as facts.** It now says so. |
| 2206 | Two cells, with one retired and down. | A request, a purge, the list and the audit log each named it. **A hand-over passed over the retired cell, and reported success.** It now fails, and names the cell. |
| 1704 | Seed 0's first story, and five more, under today's checks: with the log, and with a stale copy. | No reply was flagged. One stale story stopped early, since its restore undid a widening that the story went on to rely on. |
| 1681 | From 5bf3af76: the note's editor outside the team; the team restricting it since; the heir's laptop off throughout. | Held. Nobody had the conversation until the hand-over, and the heir then had the note. A note that was sealed to one editor stays closed, as it should. |
| 1335 | From 34c37f7a, with the restriction standing, and lifted. | Held, also after the source had written. An outsider who had had the document got 404. |
| 1523 | From 34c37f7a, with the enrolling program off. | Held. The second holder's key was removed within seconds of the upgrade. |
| 1642 | From 34c37f7a, with the restriction standing, and lifted. | Held, as its row now says. The safe's hand-over also takes the lifted one from the rest of the team, until its editor lifts it again. |
| K35 | From 085e5acd, where each desk opened its own twin. | Held. The later kept the ID, and the codename led to it. By reading, of two from one day the earlier may be the one that is kept. |
| K42 | From 085e5acd, and from 2100203. | Held from level 4. **From level 2 the next holder kept the conversation:** [2480](bugs/bug-2480-a-name-that-changed-hands-under-level-2.md). |
| 1561 | f5749a20 deleted with its bucket down, and went back to 34c37f7a. | Held. After a restore it was set aside, with its readers and a note. By reading, a document whose deletion left an empty memo comes back with only a note, which is K54. |

**465 was rightly moved.** Its wrong answer was the listing, which a purge of the same size no longer shows. The whole attack has not reached its purge since, so its marked test must stay. That purge was not run again here.

**278 was rightly moved.** All of Lanternpost's methods were read again. A late purge can still set aside what an editor has since marked as spam, which destroys nothing.

## The arguments for limits

| row | verdict | why |
| --- | --- | --- |
| 278 | **Stands,** by limit 3 | To ask only once ends "twice", but not "late", and one paused node would silence its cell. A saved ID or a lease cannot stop a handler that is paused just after the check. Only its own write can have the condition. The comment of `Method.Ask` and the manual say so. |
| K37 | **Stands,** by limit 3 | Both converters already name such a reply by its place in the last session. For an earlier session neither end kept a name. To fold by the words, or to hold the reply back, can lose a second "yes". The reply itself has the caution. |
| 1270 | **Stands,** by limit 2 | Nothing that saw the deletion is left. A missing part in the archive looks like damage, and a short conversation has none. Two conversations cannot share the ID. The inbox and the conversation's note say so. A deletion since the upgrade does have a witness, and stays as K54. |
| 1401 | Refuted | No limit applies: the key is at the safe, and the desk knows the readers. It could tell the source, as it does before a team is chosen, and the source could seal to those whom both name. That makes the safe the only way to mend some, which is a trade. And the source is told nothing. |
| 2031 | Refuted | It stands for a source that never connects again. One that does could sign its audience unasked. That needs a new entry, to spare one flag at the safe, and was not built. |
| K36 | Refuted | It comes of a choice for the source's privacy, and of no fault. Editors' programs, which are no server, could keep the old ID and send it on. From level 4 or earlier nothing is signed for the ID, so a fresh one would do too. Neither is small. |

## The tests that changed

| test | verdict |
| --- | --- |
| `TestStatusFailsWhileTheLastLayerCannotReachANode` | Stricter: 5 s, where it had no limit of its own. |
| `TestSearchIgnoresAccentsAndPlurals` | Rightly changed. Nothing held the dropped pair apart, so `TestAWordFindsItsPluralAndNoOtherEnding` now does. |
| `TestNotesFromBeforeAChoiceOpenOnceTheirEditorAllowsOrAfterAHandOver` | As strict about who is refused. Its heir no longer holds a closed copy of the note first, since no desk can make one. That case was run above, from 5bf3af76. |
| `TestTheSafeMendsAnAudienceThatTheSourceCouldNotOpen` | As strict. An editor's own entry moved to a test that demands more. |
| `TestADeletionIsMadeAgainOnlyOverWhatItTook`, `TestWhatCannotBePutRightIsNamed` | As strict. The cases that left are in `narrow_test.go`, with the repair demanded too. |
| `TestANameWithAnEarlierHolderAndAnOldBackupAreReported` | As strict. Its account gained a date, which levels 1 and 2 stored too. |
| `TestWhoMayReadAtADesk`, the device's simulation | Stricter, by files. The seeds now tell other stories. |
| `TestGoldenSubmission` | Holds its sample as before. It does not cover a file. |
| the purge's two tests, and those that lost `HoldKey` | The same. |
