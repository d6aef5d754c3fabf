# What earlier releases' bugs stored

**The problem.** The converter has no editor's key, and sees one cell. It named [a dozen kinds of conversation](one-format.md#what-earlier-releases-bugs-stored), and repaired two.
Each was looked at again, with the question whether *anything* stored, with any key, says what is right.

## Repaired since

| row | by | how |
| --- | --- | --- |
| 2032 | the editors' program | It opens a history again for the serials that its folder did not keep. |
| 1401, 1641 | the safe | The program finds an audience with no wrap for a source that had a key, and says so on the page. `--hand-over` then signs one that the source accepts, for the team that the source last wrote to. Before, the safe signed nothing for an editor who was in the audience already. |
| 772 | the desk | A retry whose checksum matches is compared with the history. |
| K146 | the desk | It tries the passphrase with its accents decomposed too. |

`TestTheSafeMendsAnAudienceThatTheSourceCouldNotOpen` makes both kinds of audience with the sealing code itself. It failed before.

## Arguments that the rest are facts about old data

[Each has been challenged](fault-model.md#the-second-challenge) but K35, and none made its row a limit.

| row | the argument | what the user is told | weakest point |
| --- | --- | --- | --- |
| 1401, until the safe is asked | The source believes only the editors whom it last heard of, and the safe. No server has either key, by design. | The converter names it, and its page gives the step. | The program of one of those editors could sign by itself, if they are still a reader. |
| 1642, 1335 | The bytes are those of a true hand-over to an heir outside the team. Putting the team back would shut such an heir out, and would overrule a signed record without a key. | The converter names each. | 1335's signer is an editor, and a true hand-over's is the safe. An editor's program could tell those apart. |
| 2031 | The entry has its audience's serial, and no digest. A shut-out editor and a desk can sign another audience with that serial, and show the safe the same history. | The safe says that the release did not sign whom it was for. `--hand-over` gives it. | None known. |
| 1681 | The notes' authors kept them from the team, and the source kept the conversation from the authors. Nobody is in both, so any repair overrules one. The notes and their key are still there. | The converter names each, with the step. So does the page. | The safe may read everything else. The desk could seal such notes to it alone. |
| K146 | A hash cannot be normalised, and the forms that mix are too many to try. | Nothing. An invitation sets a new one. | The first sign-in could store a new hash. |
| K36, 1270 | The ID follows from the codename. Once that is void, or leads to a later conversation, to keep the ID would show whose this was. A fresh ID at the conversion would break every link and pin, and not only these. | The converter names each, and warns of the backup. | The old ID could be kept as a keyed hash, though a seized desk could then test a codename against it. |
| K35 | Each cell is converted alone, and cannot know of the twin. | The converter names all such IDs, for the operator to compare. | **Weak.** Running desks do see both, and could give one a fresh ID. |
| K37 | The device kept no number for the reply, and its session is gone. So the two ends have no name for it in common, and the same text may be a second reply. Showing it twice loses nothing. | The converter names each. | The source is not told that it may be a repeat. |
| K42 | A restriction has only a name, and no date or holder. | The converter names the account. | The audit log has dates, for a year. |
| 1523 | Two random tags have no order, and the desk that shows one may be behind or restored. | The converter names the account, and *People* the key. | Removing both keys would be safe, at the cost of enrolling once more. |

## Repairs after the second challenge

The rule: turn the old state into one that this release makes too, on the narrow side, and say so in the conversation. Each test failed first, on a fixture that was given the old fault, or on entries that the sealing code signed as the old release did.

| row | the repair | what it costs |
| --- | --- | --- |
| 1681 | The converter restricts the conversation again to the editors who had the notes. It is then as this release leaves such a history: stranded if none is in the team, and an administrator hands it over. The desks' hold on notes is deleted. | The team waits for that hand-over. |
| 1335 | The converter takes "all editors" off a team's conversation. | A true heir has the same head. One is spared if the team has no member, the source has sent a message, and every audience has its wrap. That also spares a mistaken signer who had the key from an introduction, if the source then wrote under level 5 and the whole team has since gone. |
| K42 | The name is taken off each restriction, assignment and mark as read that is not dated after its present holder joined. | The audit log is not rewritten: its bundles are in the archive, which the converter only reads. |
| 1561 | A deletion of unknown extent sets the conversation aside, with its own readers. The name `salvaged` had given it to whomever an administrator invited. | |
| K35 | The converter has the cells compare codenames, as after a restore. They now show every codename, and two that are not restored have an order too. | |
| 1523 | Of two holders with no order, the listed key is removed. | That editor may have to enrol again. |
| 1401 | A program signs its own missed audience again, unasked. For any other, the page names the editors whom the source believes, and the safe is the last resort. | |
| 1642 | The program neither lifts the restriction nor writes to all editors, and `--hand-over` puts the team back. | |
| K37, 1270, K36, 2031 | A caution on the reply, a note in the conversation, words in the 404, and `--only`. | |

1681 was also made once with the programs of 5bf3af76, on the sealed fixture. After the conversion and a hand-over the note opened, and the source went on.

**What lost.**

- *Any editor whom the source last heard of signs again* (1401). The wrap is not signed. So a desk could take it off a shut-out editor's audience, show that to a new laptop, and get a signature that the source believes.
- *The source seals to the safe alone after an audience that it cannot open* (1401). A newcomer learns the source's key from its next message, so nobody but the safe could then mend it.
- *The program restricts to the team's members, unasked* (1642). A desk that hides a narrower audience would have it widened.
- *Take the conversation from every heir* (1335). It was built first. A source that returned before the new hand-over was asked to choose its team again, and would then seal to the safe alone.
- *Fresh IDs* (K36). An unkeyed entry is signed for its conversation's ID, and a source's folder takes a new ID for another conversation. So from level 5 it would harm every old conversation, to spare the few that are voided.
- *Set aside all of an old backup* (1270). The inbox would come back empty, for the sake of a few that the note marks anyway.
- *Fold two replies with the same words* (K37). A second "yes" would be lost.
