package newsroom

// HasChecked reports that Watch has noted its cluster, by which a restored one knows that it is not new.
func (n *Newsroom) HasChecked() bool {
	checked, err := n.node.Get(n.ctx, checkedKey)
	return err == nil && checked.Value != nil
}

// HasCompared reports that the other cells have been shown all that the last restore brought back.
func (n *Newsroom) HasCompared() bool { return !n.uncompared.Load() }
