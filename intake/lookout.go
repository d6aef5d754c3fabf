package intake

// This file runs the node's [session.Lookout].

// lookOut sends loops, while replies go unanswered.
func (n *Node) lookOut() {
	view := n.port.View()
	if view == nil {
		return
	}
	loops, beat := n.protocol.Lookout.Beat(view.Loss())
	for range loops {
		n.port.Loop(beat)
	}
}

// loopBack has every session that is owed an answer try again, if an outage has just ended.
func (n *Node) loopBack(beat uint32) {
	if n.protocol.Lookout.Back(beat) {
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
