package desk

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/sealing"
)

// probe answers with what a check has found, as text.
func (d *Desk) probe(check func(context.Context) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), screens.Patience)
		defer cancel()
		if err := check(ctx); err != nil {
			p := d.explain(err)
			http.Error(w, p.Text, p.Status)
			return
		}
		w.Write([]byte("ok\n"))
		if r.URL.Path == "/healthz" { // a cut is a trouble only once it has lasted
			fmt.Fprintf(w, "The mix network was last heard %.0f s ago.\n", d.node.Silence().Seconds())
		}
	}
}

// health is for the operator's monitor. It fails, and says why, if anything keeps sources or editors waiting.
func (d *Desk) health(ctx context.Context) error {
	troubles := d.room.Troubles()
	if silent := d.round.Load().silent; len(silent) > 0 {
		troubles = append(troubles, silent.Error()+", so this desk lacks the conversations there, and changes to accounts do not pass between them")
	}
	if len(d.otherKeeps()) > 0 {
		troubles = append(troubles, "the cells differ in keep_days, so all go by the longest: set it in each cell's folder, and install that")
	}
	if warning := d.listWarning(); warning != "" {
		troubles = append(troubles, warning)
	}
	if len(troubles) > 0 {
		return screens.Refusal(http.StatusServiceUnavailable, strings.Join(troubles, "\n"))
	}
	return d.ready(ctx)
}

// listWarning says that the key list which sources see is near its end, or past it. Otherwise it is empty.
func (d *Desk) listWarning() string {
	list, err := sealing.ParseList(d.node.Card().Delegated)
	if err != nil || !d.room.Sealed() { // there is no list yet
		return ""
	}
	const remedy = "nobody can answer, and only the safe opens new tips: have the administrator who has the enrolment key sign in through their program"
	day := list.Expires.Format("2 Jan 2006")
	switch left := list.Expires.Sub(d.latest()); {
	case left <= 0:
		return "the editors' key list ended on " + day + ", so " + remedy
	case left < listNotice:
		return "the editors' key list ends on " + day + ", after which " + remedy
	}
	return ""
}

// ready is for a load balancer. It asks whether this node can let editors in, and serve them as well as another
// would. A trouble that every node has does not count, since editors must get in to end it.
func (d *Desk) ready(ctx context.Context) error {
	if err := d.checkNotSuperseded(); err != nil {
		return err
	}
	if why := d.node.Withdrawn(); why != "" {
		return screens.Refusal(http.StatusServiceUnavailable, "another desk is better off, since "+why)
	}
	if err := d.cells.CheckMajority(ctx); err != nil {
		return err
	}
	return d.awaitRound(ctx, staleAfter)
}

// checkNotSuperseded fails at a desk that a restore has replaced. No reply would leave it, and it hears of no editor's removal.
func (d *Desk) checkNotSuperseded() error {
	if why := d.node.Superseded(); why != "" {
		return screens.Refusal(http.StatusServiceUnavailable, "This desk has been replaced. Ask its operator which to use, and tell them that "+why+".")
	}
	if d.node.CutOff() && d.room.Archive().Unreadable() {
		return screens.Refusal(http.StatusServiceUnavailable, "This desk reaches neither the network nor the place where documents are kept, "+
			"so it cannot tell whether it has been replaced. Try another, and tell your operator.")
	}
	return nil
}
