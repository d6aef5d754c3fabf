# One rule for the lease

**The problem.** Four losses had one cause: silence passed for proof (2923, 2981, U1, 3001). A lapsed lease began again once every archive was found *down*, any one archive renewed it, and a restore took a rejected connection for a stopped authority.

**The invariant.** Once a restore has succeeded, no earlier desk confirms anything, and all that they confirmed while the restore could have known of them is kept.

## The rule

A desk may confirm if every archive showed no claim in the last 3 s. Or if one did, and the cell has heard most authorities without a break since. A start is a break, and so are 6 s of silence. It is in `archivelog/lease.go`.

A restore needs proof of a break *after* its claim, since the next lease then needs a listing, which shows the claim. It asks before the claim too, so that a refusal changes nothing. That side is in `agent/hearing.go`.

| authorities | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| must be quiet | 1 | 2 | 3 | 3 | 4 |

`wick cluster proceed` clears the lease too, while the command runs (3403). Otherwise a cell that an operator has started with no archive would serve, and confirm nothing. So that word also means that no restore has replaced the cell.

## The models

One model of two desks with every link to every authority would have had millions of states, by a rough count. So there are two, which call the real rules.

| | states | planted bugs that it finds |
| --- | --- | --- |
| `model/hearing_test.go`: quiet means that no desk has heard a majority for a lease's term. One to five authorities, one of them wiped or lying. | 66 to 76,798 | one witness fewer; a window of 2 s; one of 7 s, which does not outlast a loan; a restarted authority that answers at once |
| `model/lease_test.go`: two desks, two archives, loans, and listings that are slow to come back. | 291,693 | one archive renews; a start or a silence is no break; a listing counts from its answer; a loan is lent again; asking only before the claim; no answer is quiet; no outwaiting |

It also finds the loss when an archive is left out and the desks do not stay off. That is why `--without` needs the operator's word.

## Options

| | for | against |
| --- | --- | --- |
| **This rule** | Chat outlasts the archives. No format on any disk changes. | See the costs. |
| A signed claim, kept by the authorities | A restore would not wait. | In an earlier model, one wiped or lying authority loses a write. It lets authorities stop a sound cell. |
| Only archives renew | It is the smallest. | Chat stops with the archives, against the fault model. |
| After a break, *every* archive must answer | `--without` would need no word. | One dead archive and a power cut would stop the line. Not built. |
| A folder never clears a lease if there is a bucket | A lost folder would need no word. | A desk that restarts while its bucket is down would wait, with no remedy. One question at a restore is cheaper. Not built. |

## Wrong guesses

- **"An authority need only count links that have reported a spool."** A stranded desk reports nothing. Its link is closed as idle after 30 s, and it dials again and listens. So every link counts, but for one that says that it only announces a revocation, and the desk counts none of those.
- **"Ten seconds of quiet at each authority is a break."** Only if the windows overlap. Answers can be 5 s apart, so each must cover the instant at which the asking began.
- **"The leader's lanes can clear the lease."** They list nothing while a first snapshot is stored, and they end with each run (3004). And a follower that has not asked before an outage cannot ask in it. So each node clears its own lease as soon as it hears the authorities, from any archive or any cleared node.
- **"A write that an archive has needs no lease."** In 3001 the folder had it. It takes every archive.
- **"`--died` can go."** It is in the manual's commands. What made it worthless was that nothing checked it, and now the authorities do.

## Costs

- Chat waits while one archive and most authorities are down. It waits too if the whole cell restarts, or loses the authorities, while every archive is down.
- A restore claims no sooner than 10 s after the desks were stopped, or up to 40 s after they fell silent: one such restore on the real programs ended 23 s after the cut. Before, the wait was 4.5 s.
- With three authorities it needs `--desks-are-off` while one is down, or is of an earlier release.
- A node that hears the authorities no longer asks the leader for a lease every 3 s. Losing one authority of three is no break: with one cut off together with a desk, the longest gap between notes was 0.33 to 0.45 s in three runs, and 0.19 to 0.24 s once both archives were down too.

**What it does not do.** `--force`, a wrong `--desks-are-off` and a `proceed` on replaced desks can still leave an old desk confirming, until its successor is in the view. So can a folder whose whole disk was copied (3271), and the bugs below.
What a cell confirmed with no archive, before it fell silent, is on its disks alone. The restore is stale if that went on for over ten seconds.

## What the second outside test found (3541 to 3548)

Each loss takes more than one fault, and in each a *lack* passes for proof: of a name in an old record (3541, 3545), of a claim in an emptied bucket (3546), of a later beat in a folder that went back (3544), of an answer (3543), or of news since the operator spoke (3542). The models miss them because their archives are a fixed pair that never forgets.

Most come from one choice: after a break, **any one** archive clears the lease. So a restore must know every archive that the cell may have, tell each from a copy, and trust each to keep its claim. The fixes of 3271, 3401 and 3404 each patched one of those, and each left a case.

**The change to try** is the option that was not built: after a break or a cold start, *every* archive must answer, or else an operator vouches for that one stretch. One claim, in any archive that the restore shares with the cell, then fences it. That should end 3541, 3544, 3545, 3546, 3261 and 3271, and the record's lists of archives and folders could go. It costs a wait for an operator when a dead archive meets a power cut. So `proceed` must first work whenever a node waits (3547, 3548), and only for the stretch at hand (3542).

It has since been built: [every archive must answer](every-archive-answers.md), which replaces the rule above.
