# A cell judges editors by its own copy

## The problem

Accounts are copied to every cell. A desk let an editor in only after hearing from a majority of the cells, or if the authorities saw the others down and this
cell had stayed up since ([one-newsroom](one-newsroom.md#accounts)). A test from the outside found two ordinary ways for a cell that nothing had touched to lock its
editors out for good: the other cell dies together with two authorities, or is cut off and then stopped. Either outlasts the 15 seconds that counted as "stayed up".
Sources were still told that their tips were saved, nobody could answer them, and `/healthz` said ok.

## Options

| option | against it |
| --- | --- |
| a longer time, or one more exception | Each covers the fault that was found. With two cells, no rule both keeps editors in and keeps a removed one out. |
| a command by which the operator overrules it | The lock-out lasts until someone has read the manual, in the middle of an outage. |
| each cell judges by its own copy | A removal does not cross a broken link. |

We took the last (1823f75), and none of the others was built. The rule guarded against a rare thing, an editor who is removed while cells are apart, at the cost of every editor in a common one.
And the rare thing has a remedy, if the administrator is told: a removal now names the cells that did not hear of it, and can be made there too.

What stays is cheap. A change goes at once to the cells that answer. Each node fetches the others' copies every second, and after a start or a pause it does that once
before it lets anyone in. So a cell that was down still hears of a removal first, whenever there is anyone to hear it from. `/healthz` names the cells that were silent in the last round.

Majorities, the survivor's mark on the disk, the shared rounds and asking the authorities all went: some 170 lines.

## Tried

On real processes, in both of those faults, the first reply after the fault was taken at once.
Two tests held the old rule, and were replaced: one wanted cells that are cut apart to let nobody in, and one wanted the same of a cell that comes back alone.

## What was still untrue

Only a removal named the cells that had not heard. A sign-out and a new passphrase claimed success, and all three passed over a cell that had merely been slow a moment before.
They now take one path, which asks every cell and waits ten seconds. And the removal did not always arrive: an administrator who was removed on one side could invite
himself on the other, and the later change won when the link healed. An account now counts its removals, and that ranks first. He can still invite *other* names meanwhile, which the audit log shows.

`TestAFloodOfGuessesLocksNoEditorOut` failed in six runs of six on two busy cores, and was right. One address had ten guesses at each account, and all unfamiliar addresses together had ten turns at stretching, which
two cores win back at one in four seconds. So one guesser kept an editor out at any new address. An address now has ten for all accounts together, and then one a minute, and there are thirty turns.

`TestOneNewsroomFromEveryCell` was run on two cores of a machine with a load of 85, at low priority, and took up to 113 s. It failed once in 29 runs, because one passphrase
took over 20 s to stretch, and the desk rightly said 503. By reading, its last step could also meet the sign-out's fault above.

## Two smaller things, from the same review

**A locked account told which code was right.** It gave 429 if both factors were right, so that the true owner would know to wait, and such tries were not counted.
Every try now gets the same words, which mention the wait.

**An error's page gave a stranger's form back,** five times its size, and nothing made them read it: 400 requests held 1.5 GiB. A cap on strangers' requests would
have let them keep editors from signing in. Instead whoever has not signed in may send 8 KiB, and has 40 seconds to take the answer. The same 400 now add 26 MiB.
The price is that an editor whose sign-in has run out, and who has no script, gets back only a draft of that size.
