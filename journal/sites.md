# Sites and operators

## The problem

On nine machines, at 085e5acd, `newsday` lost one site of three for 100 s. The desks took over in seconds, yet the p99 was 79.5 s, and the slowest replies waited until the site was back.
Samples were drawn with no regard to place, so 1.8% of sources had all three gateways there, and 7% more both first choices. And one path in nine had all its relays in one site, which can follow it.

## The lab first

`sites`, `site_round_trips`, `slow` and the targets `site` and `leader`. Three things were not obvious.

- **Who leads is not in the plan.** The first district's editors ask each cell as `wick cluster status` does, and every host asks them. A later fault that might meet the leader is settled then too, so that no node has two at once.
- **A slow disk needs no hook.** A seccomp filter stops each `fsync`, and the process lets it go on later. That reaches etcd's own, and is not installed until the fault begins.
- **Distance is added by whoever dials,** both ways, through a pipe. Its copying counts as the intake's CPU, so compare cores only between runs that both have sites.

## A source's gateways

| draw | one site of three is lost | a gateway that stands alone, among 12 |
| --- | --- | --- |
| uniform, as before | 1.8% cut off, 7% wait for the standby | is in 25% of samples |
| one from each site (on paper) | nobody | is in **every** sample, if there are two other sites |
| **three points on a circle** | nobody | is in 25% |

The third is systematic sampling. Gateways stand round a circle with each site's together, and a source takes three points a third apart. Each gateway's share is exactly what it was, whatever anyone claims,
so a small site has no more sources or load than its machines. The price is that a site with over a third of the gateways is taken twice by some, of which `status` warns.
A point names a site and operator, and the source's best gateway there is taken, by the old ranking. So with no names the draw is the old one, and a new gateway changes few draws.
Naming sites does change the draw of a codename that returns on a new device, once. A saved sample is never changed, since that would show the source to more gateways; 1.8% of those stay in one site.

`herd` now runs on three sites too. Its short form gained 0 sources, and its control all.

**What the service learns from a site's loss** (argued, not measured). Before, a session that fell silent had both first choices in that site, which set 9% apart: 3.5 bits. Now none falls silent.
Two sources in three lose one first choice, and a service that could tell those from the rest would learn 0.6 bits of them and 1.6 of the others. It is told nothing directly, and seven blocks in ten die with their relays in either case.

## Paths

The obvious rule, three relays from three sites, is a trap: with three sites, every block dies with any one of them. By counting:

| rule, with three equal sites | paths that one site can follow | blocks that outlast a site |
| --- | --- | --- |
| none | 11% | 30% |
| no two in one site | 0 | **0** |
| **not all three in one site** | 0 | 25% |

Refusing paths gives their traffic to the rest, so a rule helps whoever stands alone. With nine relays of ten in one site, the tenth would carry 37% of its layer. So a rule applies only if it refuses at most 30% of paths.
With sites of six, three and one, the lone relay carries 13% of its layer in place of 10. `TestPathsSpreadOverSitesWhereThereAreEnough` measures that.
Probes and loops keep the rule, or a middle relay could pass only what came from and went to its own site, and be found working.

## The format

A relay's names travel in its entry's report, which only intake nodes had used. As part of the node they would have needed a new link, and worse: an authority whose roster differs from the majority's takes each
such node for another, and ends its generation. Naming the sites of a running network would have killed every block.

## Measured

`site-lost` at a twentieth (2,000 sessions, nine relays a layer, three threads, seed 11), with the rules: p99 3.47 s, slowest 13.5, exit 0. One run.
The slowest had spent 32 blocks in its first second, 27 of them dead, and then waited 11 s for a supply.
A run at a tenth without the rules gave 54.8 s, but builds shared its three threads, so it shows nothing.

At full size, on 32 AMD EPYC threads. Every promise held in all three.

| | seed | p99 | slowest | starved | the mean at each relay |
| --- | --- | --- | --- | --- | --- |
| a523ff25, without the rules | 61001 | 45.3 s | one never came | 3.9% | 0.83 s |
| 50b9a410, with them, on a busy host | 61001 | 25.9 s | 35.8 s | 5.1% | 1.57 s |
| the same | 61002 | 21.9 s | 51.9 s | 5.2% | 1.18 s |

So nobody now waits for the site to come back, and the limit of 6 s is still far off. What is left is a crowd: 40,000 sources replace three quarters of their stocks at once, in the surge.
A hold is 0.45 s, and the slowest replies spent up to 22 s crossing. The small run has the processors for that, and so hides it.

## On separate machines

One machine leaves two questions. Its sources share their processors with the nodes, and its partition is a hook in each process: what is the wait when sources have machines of their own, and the kernel's connections really go silent?
And SIGKILL keeps the page cache: does a whole cell keep its blocks, and every confirmed write, through a real power cut?
Nine machines are the fewest that answer at full size: three for the sources, and for each site one with its desk and one with its other nodes.

Both ran on 68d5824b, with the mends of the lab's sources up to 82e0de93. The machines had 8 EPYC cores with IFMA, and the desks 6. Every promise held in both, and everything arrived.

| | seed | p99 | slowest | the desk's p99 | |
| --- | --- | --- | --- | --- | --- |
| `site-lost` with 51 relays a layer; one site's two machines are cut off | 73001 | 3.52 s | **50.6 s** | 0.60 s | meets its other 14 limits |
| `blackout`; the three desks' machines lose power | 73002 | **8.98 s** | **45.1 s** | 7.8 s | the cell kept its blocks, and opened in 3.6 s |

So the sources' processors were most of the wait on one machine. The slowest replies have one shape in both runs, in two sessions each. A burst spends a whole stock in about a second, and none of it arrives.
The source is quiet and believes its stock sound, so the next block comes 18 to 48 s later. In `blackout` the gateways died with those replies. In `site-lost` we did not find why all 45 blocks were lost.
