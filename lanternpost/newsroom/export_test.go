package newsroom

import (
	"context"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

// ReachDuringAnUpgrade is reach, as it is while the spool has no versions.
func (n *Newsroom) ReachDuringAnUpgrade(ctx context.Context, id lanternpost.ID, try func(wick.SessionID) error) error {
	_, err := n.reachBy(ctx, id, n.locate, n.ifShown(ctx, id, func() int { return versionLevel - 1 }, try))
	return err
}

// ErrAbsent is an owner's answer for a conversation that has been deleted.
var ErrAbsent = errAbsent

// CheckShownDuringAnUpgrade is CheckShown, as it is while the spool has no versions.
func (n *Newsroom) CheckShownDuringAnUpgrade(ctx context.Context, id lanternpost.ID) error {
	return n.checkShown(ctx, id, versionLevel-1)
}

// IsEditorKey reports whether a context is being asked whose request it is for.
func IsEditorKey(key any) bool { return key == editorKey{} }

// HasChecked reports that Watch has noted its cluster, by which a restored one knows that it is not new.
func (n *Newsroom) HasChecked() bool {
	checked, err := n.node.Get(n.ctx, checkedKey)
	return err == nil && checked.Value != nil
}
