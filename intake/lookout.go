package intake

// This file runs the node's [session.Lookout].

// lookOut sends a loop, while replies go unanswered.
func (n *Node) lookOut() {
	if n.protocol.Lookout.Beat() {
		n.port.Loop()
	}
}

// loopBack has every session that is owed an answer try again, if an outage has just ended.
func (n *Node) loopBack() {
	if n.protocol.Lookout.Back() {
		n.wg.Go(n.rouseOwing)
	}
}

// rouseOwing gives a pass to every session that waits for an answer or for blocks. A new view may have lost the paths
// of its replies, or made some of its stock usable again.
func (n *Node) rouseOwing() {
	for sh := range n.owned() {
		for _, r := range sh.all() {
			if r.owing.Load() || r.starved.Load() {
				r.driver.KickInTurn()
			}
		}
	}
}
