package newsroom

import (
	"context"

	"example.org/wick/lanternpost"
)

// CheckShownDuringAnUpgrade is CheckShown, as it is while the spool has no versions.
func (n *Newsroom) CheckShownDuringAnUpgrade(ctx context.Context, id lanternpost.ID) error {
	return n.checkShown(ctx, id, versionLevel-1)
}
