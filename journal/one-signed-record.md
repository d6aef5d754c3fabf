# One signed record says who reads

## The problem

The desk's list, the signed audience and the keys changed in separate steps, and a source's later choice of team could overrule them.
Each mend had left a narrower bug: 1406's hid notes at the desk, and so lost them (1681). The others were 1016, 1021, 1022, 1024, 1458, 1682, 1842 and K74.

**The invariant.** At rest, every entry opens for all its present readers and for the safe. Nobody else is given a key. A request that fails changes nothing.
"At rest" includes the manual's steps: a colleague has typed a new key's code, and one reader has asked the safe, without `--hand-over`, for what no reader can open.

## What was built

| step | what it removes | ends |
| --- | --- | --- |
| No note or audience before the source's first entry, and no choice lifts a restriction (63834b36) | the lifting, and all that made a hold of notes | 1406, 1681 |
| The audience, every earlier key and the rest of a change are one commit (009dc4b3) | the second call, the program's copy of the desk's checks, and the case of a first restriction | 1016, 1458 |
| The key list links each former key to its account's next, so a named key names its account (cb431048) | signing again after a lost laptop, by a colleague or by the safe | 1021, 1682, K74 |
| An entry has its audience's digest, and one rule says whom it was meant for (the same) | the cases of sharing, and for new entries the safe's guess from serials | 1024, 1842 |
| A replaced recovery key counts if a verified entry shows its audience to be missing. If none does, the heir's page says to ask the safe again (the same) | | 1022 |

## Options that lost

These were weighed by reading. None was built.

| question | what lost, and why |
| --- | --- |
| how an audience names an account | A new kind of entry, with accounts' IDs. A source cannot turn those into keys without the list, a hash of a name can be guessed, and every stored audience would need an editor to sign it again. With links, stored audiences name accounts as they are, and the converter has no step. |
| where a source gets a new key | From the desk, in each conversation. That is a write to every restricted conversation, and the source seals to the safe until it has come. The list has it at once, for 34 bytes a link. But a card holds only about 50 such links. |
| who gets the past | Any key that the list ties to a reader's account. A thief of the enrolment key could then read every restricted conversation that a colleague has, where today he gets only what is new. So such a key needs its code typed once. |
| which audience a program shares by | The standing one. A desk can show a new index one that a shut-out editor has signed. |
| notes that a desk already holds | Dropping the hold shows them to a team that they were kept from. Putting the old restriction back takes the conversation from that team. The converter cannot seal them again, since they may be in the archive. So the reading half of the hold stays. |
| a replaced recovery key | Believing it as before. Replacing a stolen key would then not stop its thief from naming readers. |
| a reply by a key that has gone | Believing it because its account still reads. A stolen laptop could then write as its editor. So it stays `former`, and editors are told that the source hides it. |

## The test

`TestWhoMayReadAtADesk` runs a desk, three editors' programs and a source through 21 acts in a drawn order, and tries every entry with every key that there has been.
Before the change all of its first 8 seeds failed: seven took a note on a silent source, and one changed the readers by a request that failed.
On 29643fcd, with the test as it is now, 576 seeds passed and none failed: 0 to 74, 78, and 500 to 999. The run was stopped there for want of CPU.
Seeds 0 to 999 then all passed on one build. That had the editors' program and sealing of b8755270, and a desk from before the log in the archives.
A seed takes about 6 s of CPU. Three planted bugs each fail among the four seeds that `make test` runs: sealing to the named key and not the present one, sharing nothing, and sealing shares to the team.

It found these in the new code, or beside it. Each was mended in the product.

| seeds | what showed | the mend |
| --- | --- | --- |
| 16, 20, 35, 133, 185, 188 | After a restore, a program replied before it had put the audience back, and the source answered the wrong readers. | A desk refuses a writer who has more entries than it has. A program puts back first. |
| 13 | A new laptop did not judge a hand-over again when a share opened the entry that bore it out. | It judges until nothing changes. |
| 205 | With two new laptops, neither could open the shares that showed what the other's account had had. | A new key gets its account's shares too. |
| 296, 322 | An audience that was too far ahead at its turn was passed over for good. | Every end tries it again. |

Seed 509 was the test's own fault: a colleague's share landed during a refused request. It now waits for sharing to end.

**A wrong guess.** Seed 133 was first put down to a program that had dropped its copies when the desk denied the conversation. A check for that was added, and stays, but the seed failed as before.
The cause was a program that had begun its history again, and wrote before it had fetched any of it.

Stored data was tried once with the real programs: 5bf3af76 made a lifted restriction with both kinds of note, a restricted silent conversation, and audiences that named a lost key or had been signed again by the safe or a colleague.
After conversion each editor read what they had before, the newest key wrote without the safe, and the held notes opened once their editor had left.

## What is left

- A hold of notes from level 6 lasts while one of its editors has a key, even outside the team. The safe does not end it (1951).
- A source that has yet to hear of a replaced recovery key's hand-over, or to bear it out, seals only to those whom both audiences name until the heir has asked the safe again.
- A restriction from before sealing is still the desk's word until an editor signs it, since an account with no key cannot be named.
