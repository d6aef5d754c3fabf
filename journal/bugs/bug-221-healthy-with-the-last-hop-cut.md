# 221: a desk that the last layer could not reach said that all was well

**How it showed.** With the last layer cut off from the desks, nothing was saved for two minutes. Every `/healthz` was 200, and `wick cluster status` exited 0.

**Cause.** A node looked only at the links that it dials, and no probe of the authorities' ends at a desk.

**Fix.** A relay keeps a link to every listed node of the next tier, busy or idle. So a listed node that has links from under half of the last layer, for 20 surveys on end, says so:
in `/healthz`, its log and `wick cluster status`. It keeps its shards, since the other nodes pass packets on. `install.sh` may still restart it.

**Test.** `TestStatusFailsWhileTheLastLayerCannotReachANode` failed without that.

**Cost.** A node's report has one more field. A link that is cut in silence is noticed only by TCP's keepalive, so the alarm can take about 95 s. It ends within a second of the links' return.

**Not built.** An alarm at silence, which an idle desk would raise. [222](bug-222-network-status-and-the-last-hop.md) is what is left.

**Found by** a tester of the operator's tools, on the real programs.

## A silent cut

**Cause.** An idle link was first probed after 60 s, which suits a gateway's thousands, and given up 15 s later. Only then did the 20 surveys begin.

**Fix.** Both ends of a link to an intake node probe it after 4 s, and then each second. So it ends 10 s after a cut, as a busy link does, and the relay dials again.

**Test.** `TestASilentCutFromTheLastLayerShowsSoon` has the kernel drop all that comes for the node. It gave up after a minute before, and now takes 10 s.

**Cost.** A probe every 4 s on each such link that is idle.

**Left.** The checks stay green for 20 to 30 s. That is the time that relays are given to dial a node, so that a restart raises no alarm.

## Saying how old the green is

No wait is short enough, since silence cannot be told from delay. So `/healthz` and `wick cluster status` now say how long ago a node's own probe last came back through the layers. The probes were there already, so this sends nothing more.
`TestStatusSaysHowLongACutHasLastedBeforeItFails` reads that 15 s into a cut, while the status still succeeds. `wick network status` goes by the authorities' view, and does not have the figure.

## Ending the grace

Relays dial five times a second, so 20 s excused nothing but a real cut. It is now 3 s. `TestStatusFailsWhileTheLastLayerCannotReachANode` demands the trouble within 5 s, and failed before.
The 10 s in which a silent cut is not yet known remain. `wick network status` has no desk's own figure, since a report that carried one would be news to every source each time. It says how recent a cut it cannot see.
