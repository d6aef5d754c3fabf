package desk

import (
	"net/http"
	"strings"
)

// health is for the operator's monitor. It fails, and says why, if anything keeps sources or editors waiting.
func (d *Desk) health(v *visit) error {
	troubles := d.room.Troubles()
	if silent := d.round.Load().silent; len(silent) > 0 {
		troubles = append(troubles, silent.Error()+", so this desk lacks the conversations there, and changes to accounts do not pass between them")
	}
	if len(d.otherKeeps()) > 0 {
		troubles = append(troubles, "the cells differ in keep_days, so all go by the longest: set it in each cell's folder, and install that")
	}
	if len(troubles) > 0 {
		return problem{http.StatusServiceUnavailable, strings.Join(troubles, "\n")}
	}
	return d.ready(v)
}

// ready is for a load balancer. It asks whether this node can let editors in, and serve them as well as another
// would. A trouble that every node has does not count, since editors must get in to end it.
func (d *Desk) ready(v *visit) error {
	if why := d.node.Withdrawn(); why != "" {
		return problem{http.StatusServiceUnavailable, "another desk is better off, since " + why}
	}
	if err := d.cells.CheckMajority(v.ctx); err != nil {
		return err
	}
	if err := d.awaitRound(v.ctx, staleAfter); err != nil {
		return err
	}
	_, err := v.w.Write([]byte("ok\n"))
	return err
}
