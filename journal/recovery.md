# Recovery after correlated loss

## The problem

After a network had healed, some replies waited for minutes, and in two runs one had not come when the run ended. A lost site starved a tenth of all replies.
Under heavy loss an opening took over a minute. The first guess was that each end judges the stock by its own timers, so that one signal for both ends would mend it all.
That was wrong: there were four causes, and the worst was a plain bug.

## Method

`internal/protocol/session/shapes_test.go` has seven shapes of loss and a calm day, on the real state machines. Each seed is one session. *Varied* draws each length from a third to three times the scenario's,
with 6 to 51 relays a layer, stocks of 32 to 128, two holds and two losses. The authorities are a model, with their delays taken from real logs and from `internal/hop/authority`'s simulation. There is no CPU and no disk.

    go test ./internal/protocol/session -run '^$' -bench Shapes -benchtime 1x -seeds 1800 -shapes 'flap.*plain'

Commit 98484b77 has every rule below behind a switch, as in `WICK_TRIAL=leave,pace`, and 8f7d46b1 has the real authorities' eviction of poor nodes.
Unless a table says otherwise, it has 1,800 seeds, waits are in seconds, and R is 3 s. *Packets* and *blocks* are for one session in a minute, and a *peak* is over three seconds.
The slowest is one session's luck: under a factor of two it means little.

| before any change: p99, slowest | simulated | real processes, one run |
| --- | --- | --- |
| `after-the-flap` | 32, 115 | 9.0, 54 |
| `flapping-site` | 17, 68 | 9.9, 15 |
| `unseen-gateway-outage`, of 70 s | 108, 141 | 99, 140 |
| `lossy-relays` | 5.4, 33 | 8.6, 11 |
| `loss-step`; opening | 7.1, 17; 71 | 13, 42; 87 |
| `site-and-authority`; opening | 17, 191; 101 | 31, never; never |
| `site-lost`, 6,000 seeds | 3.3, 22; 12% starved | at full size about 4, 26; a tenth starved |

The real runs shared three busy threads. So the simulation ranks the rules, and is too hopeful by a second or two.

## 1. Aid was dropped when a shard was handed back (1980)

At first the simulation showed nothing wrong with a flapping site: 4.8 and 10 s. In a real record, all of the five slowest sessions belonged to the desk that had just come back, and each had spent its blocks with none arriving.

Two cuts of different sites kill every block, since no path lies in one site. The source sees that, and sends first aid. The stand-in owner keeps patient aid in memory, for up to 45 s, until its snapshot.
Then the desk returns, and shards are handed back to it over some ten seconds. The aid is dropped, and no view shows that. The source counts on it for 51 s, and adds only a supply in each quiet slot.
With that handover the simulation failed as the real runs did. Its slowest waits are 1 to 2 minutes, which is longer than those scenarios wait at their end. **So "never" was most likely that.** The two runs' records were not kept, so it is not proved of them.

| `after-the-flap`, each alone | p99 | slowest | starved | packets | blocks | commits |
| --- | --- | --- | --- | --- | --- | --- |
| before | 31.6 | 115 | 5.6% | 75 | 182 | 6.3 |
| **the owner saves before a handover** (`leave`) | **4.4** | **12.5** | 3.8% | 75 | 178 | 6.8 |
| aid is saved at once if under 8 saved blocks work (`savefirst=8`) | 4.6 | 12.5 | 4.1% | 76 | 183 | 7.9 |
| aid starts again 8 s after a desk has joined (`joined`) | 5.1 | 13.2 | 4.3% | 81 | 197 | 6.3 |
| patience of 4 R, for 15 (`patience=4`) | 13.9 | 115 | 4.6% | 76 | 183 | 7.3 |
| worth never forbids a block (`lasttry=1`), or no relay's loss does (`lasttry=2`) | 31.6 | 115 | 4.4%, 4.2% | 75 | 182 | 6.3 |
| a relay keeps its key for 15 s (`keepkey=15`) | 4.0 | 7.6 | 1.7% | 59 | 127 | 5.7 |

`leave` was landed. `savefirst` would also cover an owner that withdraws or is fenced while it stays listed, which `leave` does not. But when a cell drops its blocks it is one more commit for every session, all within seconds.

**Wrong guess: that the desk sat on good blocks which it rated too low.** The blocks were dead. With the bug mended, `lasttry=1` gains a little in `flapping-site`, and nothing in `site-lost`.

| `flapping-site`, with the three landed rules | p99 | slowest | starved | packets | blocks |
| --- | --- | --- | --- | --- | --- |
| alone | 5.0 | 8.8 | 4.9% | 73 | 182 |
| and `lasttry=1`, or `lasttry=2` | 4.8 | 7.1 | 3.1%, 3.0% | 74 | 181 |
| and `keepkey=15` | 4.3 | 11.2 | 1.8% | 59 | 133 |
| the same, naming the blocks of relays that may return (`nameaway`) | 5.9 | 12.2 | 2.4% | 61 | 144 |

**Keeping a key** is safe only if the source does not name a block as dead while its relay may return. Otherwise a last-layer relay leaves, has the service fire just the named blocks, and sees their gateway.
That costs nothing in a flap. In a long cut it does: the desk cannot clear out the dead, and `site-lost` went from 3.3 to 3.5, or with `pace` from 2.9 to 3.3. It also needs a fifth status, and a second kind of absence in the stock.

## 2. An outage that no node can be blamed for

| `unseen-gateway-outage` | from the mending: p99, slowest | packets | blocks | their peak |
| --- | --- | --- | --- | --- |
| before | 16.9 R, 26.2 R | 46 | 79 | 271 |
| `lasttry=1` | the same | 46 | 79 | 271 |
| a signed counter of recoveries; desks start again, and every source gives aid within 10 s (`counter=10`) | 2.3 R, 3.1 R | 59 | 114 | 855 |
| a signed outage; desks keep a sixth, and start again at its end (`outage=6`) | 2.1 R, 3.4 R | 51 | 93 | 678 |
| **the same, keeping half** (`outage=2`) | **1.7 R, 3.0 R** | 48 | 86 | 607 |
| both | 1.7 R, 2.2 R | 56 | 107 | 633 |

**A desk that keeps its blocks needs no aid.** So the outage was landed, and the counter was not. No source reacts, and the bit makes no edition, so it can single nobody out, and no liar can start a rush.
It takes a majority. A liar, beside an authority whose own probes fail, can move it to and fro; each unanswered session then gets at most one round in a round trip. A false outage keeps back half a stock only until the source is heard.

With variations the counter gave 4.3 R and 6.8 R, against 2.9 R and 3.7 R. Here many sessions have a reply waiting, and their refills make the peak. Among 40,000 the counter's aid would be nearly all of it.
The real authorities show an outage after 2.5 to 4.9 s, and its end after 0.4 to 0.9 s. The bit is the lowest of the loss, which was always even, so no format changed.
It is not set while a tier is empty: after a restart of all gateways it would clear before the sources have their links.

## 3. A burst spent a thinned stock in a second

A lost site leaves a block worth a third, and each message of a burst took at once a *worth* of two, which is six blocks. A supply cannot come in under two seconds.

| `site-lost`, 6,000 seeds | p99 | slowest | starved | peak blocks made |
| --- | --- | --- | --- | --- |
| before | 3.29 | 22 | 12.1% | 118 |
| **two blocks at once, and the rest trickle** (`pace`) | **2.92** | 6.0 | **4.3%** | 118 |
| and the trickle leaves 16, or 24 (`ration`) | 3.15, 3.19 | 18, 36 | 2.6%, 1.7% | 119 |
| and a grace period of 12 s, for 28 (`grace=12`) | 2.63 | 6.0 | 3.1% | 299 |
| and none (`nograce`) | 2.36 | 5.6 | 1.6% | 324 |
| no grace period, without `pace` | 2.45 | 18 | 5.1% | 325 |
| a stock of 192, without `pace` | 2.00 | 5.6 | 0.1% | 226 |
| the same, and quiet sources refill only to 64 for some minutes (`budget=64`) | 1.99 | 5.4 | 0.1% | 259 |

`pace` was landed. Rationing buys its starved share with longer waits. The grace period already is "those with a reply waiting first, the rest within a budget", and every shorter one is the storm that [it was made to end](refills.md).
**So 2% starved is not reached at today's cost,** and the slowest is not bounded by 12 s: by arithmetic about one burst in 200 loses every survivor, and waits for the grace period (K89).

**A bug in `pace`, which only the varied shapes found.** A round that is owed under half a packet sends none, so on blocks worth under a quarter it spun without sending. A block now counts for at least 0.3.

**What a deep stock costs a desk** is blocks, and not commits: 2.0 a minute for 2.2, but 73 blocks stocked for 36. Their peak is 1,149 for 419, and a budget for refills leaves it at 1,150, though it saves a fifth of the blocks made.
So that peak is no refill. It is the *takeover*, which reads and opens each session's whole row of the shelf, and the handover does so again. A deep stock needs an owner that reads a block only to spend it. That was not profiled on real desks.

## 4. Loss that the view shows late, or never

The view's loss is a mean over minutes. p99 and slowest are of replies.

| each alone | `lossy-relays` | `loss-step` | `site-and-authority` | packets, in that order |
| --- | --- | --- | --- | --- |
| before | 5.4, 33 | 7.1, 17 | 17.3, 191 | 48, 53, 62 |
| the view follows a large change in 8 s (`fastloss=8`) | 2.9, 12 | 4.3, 17 | no majority | 63, 77 |
| poor relays leave in 10 to 25 s (`evict`) | 2.2, 11 | none is poor | no majority | 46 |
| the desk plans for its loops' loss (`loops`) | 5.1, 10 | **8.5, 64** | 15.0, 48 | 64, 68, 75 |
| **and its snapshot tells the source** (`loops,tell`) | **2.9, 7.1** | **4.2, 12.5** | **7.0, 33** | 65, 68, 83 |
| blocks whose first hop is down are discarded (`skipfirst`) | | | 11.8, 47 | 68 |
| the same, but they are kept and not spent | | | 28.0, 702 | 49 |
| the reserve's tries are sized by the loss (`tries`) | | | 17.3, 191 | 62 |

**More copies from one end are worse than none.** The desk spends three times the blocks, while the source sizes its supplies and receipts for the old loss. Told, it keeps up. That needs no authority, so it also does the work of `fastloss`.
On top of it `skipfirst` gave 6.1 and 65 s for 45% more blocks, and `tries` 7.3 and 79.
Both `fastloss` and `tell` answer loss with packets, which has [made a collapse](long-tail.md#first-aid), and the simulation has no relay that drops from overload. Neither was landed.

**Evicting poor nodes** is the cheapest cure, so it was tried in the real authorities: a cumulative sum of evidence that a node passes 0.35 of what its tier's middle one does, against 0.75, with two thirds of a tier as the floor.

| 8 seeds of 100 s, nine relays a layer | |
| --- | --- |
| a third drop 70% | all 72 left, after 22 s at the median and 44 at most. But they left 124 times, and each kills blocks |
| a third drop 30% | none left |
| all go to 30% at once | **3 sound nodes left** |
| a hostile two, or three, in each outer layer drop only what passes four others | none, or **6 of 32**, left |

The floor lets an attacker raise its share of a layer by half at most. It is not ready: it needs a probation that a poor node cannot pass, and a middle figure that does not lag behind a general change.

**Openings** are slow because one lost round passes for a jam, and a jam sends four hellos in 20 s. The crowd is 150 newcomers at once, before a service that takes 37 packets a second and queues for up to 20 s.

| p99 of 500 openings | `lossy-relays` | `loss-step` | `site-and-authority` | the crowd: last in, and packets each |
| --- | --- | --- | --- | --- |
| before | 39 | 71 | 101 | 94, 81 |
| copies for the whole known loss, and no jam after a prompt welcome (`opencopies,nojam=1`) | 26 | 71 | 89 | 112, 110 |
| silence shows a jam of at most 1.7 R (`jamcap=1.7`) | 28 | 59 | 73 | 93, 86 |
| and `nojam=1,insist,loops,tell` | 16 | 30 | 61 | 107, 111 |
| only a late answer shows a jam (`nojam=2`) | 16 | 24 | 36 | 122, 131 |
| **and `loops,tell`** | **12** | **16** | **28** | 122, 131 |
| `nojam=2,opencopies,fastloss=8` | 11 | 13 | 36 | 122, 131 |

Copies alone gain little, since a newcomer does not know the loss. Only `nojam=2` meets 40 s, and it costs an overloaded service 60% more packets.

## Together

The *landed* rules are `leave`, `outage` and `pace`. *All* adds `loops,tell,nojam=2`. Each cell has p99 and the slowest.

| | varied, 1,500 seeds: before | all | plain: all |
| --- | --- | --- | --- |
| `after-the-flap` | 6.0, 92 | 4.4, 15 | 4.3, 8.1 |
| `flapping-site` | 5.7, 43 | 4.6, 7.5 | 4.8, 8.4 |
| `unseen-gateway-outage`, from the mending | 35 R, 150 R | 2.9 R, 3.7 R | 1.7 R, 3.0 R |
| `lossy-relays` | 3.3, 11 | 2.6, 5.0 | 3.0, 7.1 |
| `loss-step`; opening | 10.2, 35; 74 | 8.1, 26; 15 | 4.2, 12.5; 17 |
| `site-and-authority`; opening | 14.3, 414; 86 | 5.7, **645**; 17 | 7.0, 33; **43** |
| `site-lost` | 2.8, 16 | 2.9, 8.3 | 2.9, 5.9 |

With no majority, one session in 1,500 still waited ten minutes, which is 403. A calm day, on 4,000 seeds, has a p99 of 1.85 s, 18.8 packets and 27.4 blocks before, with the landed rules, and with all. That leaves out the 16 loops a second of each desk.

### The landed code

| 1,500 fresh seeds: p99, slowest | plain | varied |
| --- | --- | --- |
| `after-the-flap` | 4.9, 9.6 | 4.4, 7.9 |
| `flapping-site` | 5.2, 14.6 | 5.0, 14.6 |
| `unseen-gateway-outage`, from the mending | 1.5 R, 3.0 R | 2.0 R, 3.1 R |
| `site-lost` | 3.0, 14.6; 4.3% starved | 2.5, 5.2 |

These are all the runs on real processes, on three threads of a busy host. *Before* is 5bf3af76.

| p99, slowest | seed | before | landed | |
| --- | --- | --- | --- | --- |
| `after-the-flap` (6, 15) | 140 | 9.0, 54 | 5.5, 7.3 | |
| | 7401 | | 5.9, 8.6 | |
| `flapping-site` (6, 20) | 105 | 9.9, 15 | **6.6**, 9.6 | |
| | 7402 | 7.7, 63 | **6.6**, 11.5 | each by itself |
| | 7402 | | **12.4, 24** | beside other tests |
| | 7402 | 17, 20 | **41, 50** | together, and beside other tests: the sources ran 11 and 35 s late |
| `unseen-gateway-outage`, the slowest beyond its 70 s (20) | 137 | 70 | 4.1 | |
| | 7403 | | 7.8 | |
| `site-lost`, 600 sessions and a fourfold surge | 7404 | 13, 17; 14% starved | 7.8, 11; 2.7% | together: the sources ran 8 and 1 s late, so the waits say little |
| `blackout`, 600 sessions | 7405 | 15.4, 21 | 15.4, 19 | together; nearly all is the desks' start |

So `flapping-site` still misses its p99. Its slow replies are mostly bursts that are written as a cut begins, before a view shows it. Nothing was run at full size.
The short forms of the attacks `outage`, `hoard` and `readers` held, and so did `casting-vote`. `flicker` named 13 gateways of 96, where chance is 16.

## What can be deleted

Each was switched off on top of the landed rules, or of all. These shapes do not have every fault that a rule was made for, so the tests of that fault must be run too.

| without | effect | |
| --- | --- | --- |
| a source's `doubtedLoss` | none in `site-and-authority` | delete with `tell` |
| a source's insisting | 6.9, 33 for 7.0, 33 there | keep: [see below](#the-measured-loss) |
| the reserve's three states of contact | 6.7, 18 there, and none in `unseen-gateway-outage` | keep: they carry the outages that the authorities miss |
| the lookout's *lossy* state | 9.4, 66 there: lifting the reserve still matters | let the measured loss lift it, and delete the deficit |
| the worth below which a block is not spent | a little better in `flapping-site` | delete for relays; gateways that are absent were not tried |
| a paused conversation counting as quiet | `site-lost` as fast, with a peak of 210 blocks for 118 | keep |
| backdating inherited blocks | `site-lost` 3.33, 23 for 2.92, 6 | keep |
| halving the reserve | `site-lost` 3.21, 12 | keep |
| the grace period | faster, at nearly three times the peak | keep |

## 5. The rest of the rules, as they landed

Each has a seeded test that failed on the code before it. The simulated figures have 1,000 seeds.

### The measured loss

The trial sent 16 loops a second for ever, and judged by a fading count. The landed meter (`loops.go`) numbers each loop, and differs in three ways.

- It sends two a second while a reply is unanswered, and 16 only while it suspects a loss.
- A loss must show in three round trips running, so the seconds before a view shows a lost site add no copies. An outage, in which none returns, is no loss.
- If a quarter of the loops that return are late, there is a queue, and it adds no copies. That is the guard against [the collapse](long-tail.md#first-aid). An overload that drops with no queue would get past it. The quiet, who are the crowd, still send nothing more.

A service can tell any loss. So a source's messages count against the service's budget of racing slots while it goes by one. The lookout's deficit, `seenLoss` and `doubtedLoss` are gone.

**Wrong guess: that insisting could go too.** The shapes said so, since their sources had all opened before the fault. On real processes, a newcomer of `site-and-authority` (seed 7431) fell quiet with seven blocks, and lost them all to two replies, which never came.
A source that nothing reaches is never told. So insisting is back, and a conversation under a told loss lasts until its stock is two thirds full. At a loss of 92%, these newcomers' first replies took over 40 s:

| | of 1,000 |
| --- | --- |
| with neither | 7 |
| with insisting | 4.7 |
| with both | 1.7, and the slowest of 3,000 took 22 minutes |

Smaller receipts from a short stock did not help.

| p99, slowest | before (600 seeds) | after | packets | blocks | commits |
| --- | --- | --- | --- | --- | --- |
| `lossy-relays`, with no eviction | 6.1, 15 | 2.6, 6.1 | 44 to 62 | 70 to 128 | 4.8 to 5.4 |
| `loss-step` | 6.8, 11 | 4.1, 9.4 | 49 to 65 | 87 to 150 | 5.0 to 5.3 |
| `site-and-authority` | 13.9, 35 | 6.8, 21 | 59 to 81 | 103 to 228 | 5.2 to 5.7 |
| `site-lost` | 2.7, 5.3 | 2.9, 5.3 | 24 to 23 | 40 to 40 | 2.5 to 2.4 |

### Openings

**The planned rule could not land.** If only a late answer shows a jam, an opening behind six seconds of queue sends 2.9 times the packets of a calm one, and `TestOpeningInAJamIsFrugal` allows 1.5.
For its first 13 s a newcomer cannot tell that queue from loss, so the copies must come later.

| p99 of 400 to 600 openings | `lossy-relays` | `loss-step` | `site-and-authority` | the crowd: last in, and packets each |
| --- | --- | --- | --- | --- |
| with the measured loss alone | 28 | 47 | 74 | 92, 80 |
| only a late answer shows a jam | 13 | 18 | 21 | 118, 127 |
| a prompt answer or a told loss ends a jam of silence, and rounds are doubled from 4 R to 12 R | 24 | 30 | 38 | 95, 82 |
| and silence shows a jam of at most 1.7 R | 20 | 24 | 34 | 97, 85 |
| **and those rounds race,** as landed | **19** | **25** | **31** | 98, 86 |
| not racing, but the jam ends at 4 R, and no round is doubled | 19 | 24 | 38 | 99, 87 |

### The last try

No loss of relays forbids a block, unless a whole layer has gone. In `flapping-site` the starved fell from 6.0% to 3.2%, and the slowest from 8.7 s to 7.1. Nothing else moved.

### Poor nodes

The first design compared each node with a running figure for its tier, on random paths. So a general change, or hostile neighbours, could convict. The landed one (`internal/hop/authority/poor.go`) sends pairs of probes,
through the suspect and a control, on paths on which the suspect has lately passed one. A path on which a neighbour drops them does not come back into that set. The verdict outlasts the generation, so probation is a second trial.

| 8 seeds of 100 s, nine relays a layer | the first design | landed | probes a second, for each authority |
| --- | --- | --- | --- |
| calm | | none left | 26, as before |
| a third drop 70% | 72 left 124 times; median 22 s, last 44 | 72 left **once each;** 28 s, and 43 | 114 |
| a third drop 30% | none left | none | 49 |
| all go to 30% at once | 3 sound nodes left | **none** | 200, for 150 before |
| three hostile in each outer layer frame four | 6 of 32 left | **none** | 69 |

Mended relays are back in 30 to 42 s. The floor is each authority's own, so with most of a layer poor their charges can differ: in one seed of 30 a fourth of nine left, until its first probation was over.

**What failed on the way.** A cumulative sum over the survey alone took 38 s to open a trial. Weighing a pair only once both were overdue made every false trial cost 240 probes.
Lost probes of a trial first counted towards silence, and a 4 s stall of two layers then evicted gateways (`TestOverloadEvictsNobody`). With controls that were poor themselves, trials were acquitted early.

### On real processes

These are all the runs, on five threads of a busy host. *Beside* marks those that shared them with other runs or tests. Those up to 7417 lack the racing rounds, and those before 7441 lack insisting and the longer conversation. 7411 lacks eviction.

| p99, slowest; opening | target | seed | | |
| --- | --- | --- | --- | --- |
| `after-the-flap` | 6, 15 | 7416 | 5.7, 7.6 | |
| | | 7433 | **9.6**, 12 | beside |
| | | 7443 | 5.1, 7.4 | |
| `flapping-site` | 6, 20 | 7412 | 5.6, 8.5 | |
| | | 7432 | **7.0**, 9.5 | beside |
| | | 7442 | **7.8**, 10.6 | |
| `unseen-gateway-outage`, the slowest beyond its 70 s | 20 | 7417 | 2.9 | |
| | | 7435 | 2.8 | beside |
| `lossy-relays` | 4 | 7411 | 3.2 | |
| | | 7413 | 2.3 | with 31% fewer replies |
| | | 7445 | 2.1 | beside |
| `site-and-authority` | 15, 60; 40 | 7414 | 8.0, 28; **44** | |
| | | 7431 | 8.7, **never**; 33 | beside |
| | | 7441 | 13.0, **74**; **70** | |
| | | 7444 | 11.3, **never**; 35 | |
| `loss-step`, the opening | 40 | 7415 | 25 | |
| | | 7434 | 21 | beside |

`heavy-loss`, `bursty-loss`, `crash-looping-relays` and `rolling-restart` met their limits, each once. `bufferbloat` missed as before, with 16 s. `overload` and `newsday` were not run; the simulated calm day has 18.8 packets for 18.9.

**`site-and-authority` still misses its slowest (2180).** In 7441 both slow sessions spent 45 to 55 blocks within ten seconds, all on dead paths, and then had none for a minute. A quiet source is never told of the loss, so its aid is sized for 40% where 74% is lost.
[Section 6](#6-a-source-that-has-lost-both-gateways) has the cause.

### Not landed

Keeping a relay's key through a short cut was to land if `flapping-site` still missed 6 s. It does, and its slowest replies went on dead blocks, so that is the next rule (2181). The counter, `fastloss`, `skipfirst`, `tries` and `ration` lost above.
A budget for refills is the grace period, as section 3 found. For 1981, saving aid at once is a commit for every session at the worst moment, and a notice before a withdrawal would keep a sick desk's sessions longer. Neither was built.

## 6. A source that has lost both gateways

`site-and-authority` names no sites, so one source in 15 loses both first choices, and with them every block. It moves to its standby, and sent a quiet source's first aid, sized for a loss of 40% where 81% is lost.
In the records, several sessions that lost a whole stock then skip some 70 block numbers, which would be that aid. The records do not name a source's gateways, so this is inferred. The shapes had always left a source one gateway.

Such a source now counts as in conversation, so it insists until it is answered, and is told the loss. A crowd does not: the rule needs a move to the standby, and a view in which no gateway has gone.
A cut of all the gateways that no view shows would still wake those whose standby is back first. That was not measured, and no attack was run against the rule.

| 1,000 such sources, four replies within 90 s | p99 | slowest | over 60 s | packets before the replies |
| --- | --- | --- | --- | --- |
| 163ed53c, before the measured loss | 198 | 416 | 41 | 25 |
| with the measured loss | 221 | 474 | 35 | 26 |
| **in conversation** | **7.7** | **19** | **0** | 73 |

So it was no regression. Nor is lifting the reserve to blame: of 3,000 sources that keep a gateway, six waited over a minute at 163ed53c, and one with the measured loss.

**That one is what is left of 2180.** With one gateway dead, 62 blocks are all lost twice in 1,000 times. The source knows which blocks are dead, but replacing them would tell the service its gateway.
Openings are as they were: the slowest sent no hello that arrived from its 17th second to its 75th.

| on real processes, beside other work | p99, slowest; opening | |
| --- | --- | --- |
| 7444 | 8.5, 19; **77** | |
| 7441 | 7.0, **71**; 31 | 62 blocks lost in a row, and no sign of aid |
| 7431 | 7.0, 16; 33 | |
| 8101 | 8.8, 19; 28 | a fresh seed |

**`overload` meets its limits with the measured loss.** The slowest reply took 54 s on five threads, and 122 s on two. No node was evicted, and a message took 2.1 and 1.35 blocks.
In both runs relays queued and dropped nothing, so an overload that drops is still untried.

**The new signals, by reading alone.** The outage and an eviction each take a majority. A told loss is capped, and has a source send nothing that the service's own bytes could not.
Relays that delay a quarter of the loops that return can switch the measured loss off, which leaves the view's figure. In a layer of three, one relay is enough.
