package desk

// A change to an account that got no answer may still be on its way, in the store or in a paused desk's socket. No
// reading can rule that out. So its outcome is called unknown, and an administrator can settle the account: each cell
// writes it again, with a new version. A write that is on its way then fails, and so does a form that names the old version.

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/fanout"
)

var (
	errAccountChanged = screens.Refusal(http.StatusConflict, "Nothing was done: this account has been settled, or has passed to someone else, since the page was shown. Look again.")
	errUnsettled      = screens.Refusal(http.StatusServiceUnavailable, "The outcome is unknown: the cluster did not answer, and may still make this change. "+
		"Do it again. Or, to be sure how the account stands, have an administrator settle it under People.")
)

var settleMethod = intake.Method[string, staff]("desk.settle/1")

// Version is what a form names of the account that its page showed.
func (a account) Version() string { return fmt.Sprint(a.ID(), ".", a.Settled) }

// checkVersionOf takes a form that names no version for one from before any settling.
func (v *visit) checkVersionOf(a account) error {
	if v.accountVersion != a.Version() && (v.accountVersion != "" || a.Settled > 0) {
		return errAccountChanged
	}
	return nil
}

// holder is [Desk.account], but also knows an editor from before a revocation.
func (d *Desk) holder(ctx context.Context, name string) (account, intake.Entry, error) {
	a, e, err := d.account(ctx, name)
	if err != nil || e.Value != nil {
		return a, e, err
	}
	r, err := d.roster(ctx)
	a = r[name]
	a.Name = name
	return a, e, err
}

// rewrite saves in this cell what edit makes of a name's account, and returns that.
func (d *Desk) rewrite(ctx context.Context, name string, edit func(*account) error) (account, error) {
	for {
		a, e, err := d.holder(ctx, name)
		if err == nil {
			err = edit(&a)
		}
		if err != nil {
			return a, err
		}
		e.Value = encoded(a)
		switch err := d.node.Swap(ctx, e); {
		case err == nil:
			return a, nil
		case !errors.Is(err, intake.ErrConflict):
			return a, errUnsettled
		}
	}
}

func (d *Desk) settleHere(ctx context.Context, name string) (staff, error) {
	a, err := d.rewrite(ctx, name, func(a *account) error {
		a.Settled++
		return nil
	})
	return staff{d.accountKey(name): encoded(a)}, err
}

// settle returns nil once this cell shows the account as it will stay, whatever was asked before.
func (d *Desk) settle(v *visit, name string) error {
	if !validName.MatchString(name) {
		return errNoEditor
	}
	if err := d.record(v, "settled an account", name); err != nil {
		return err
	}
	copies, silent := fanout.Gather(v.ctx, d.cells.Insisting(), d.cells.All(), settleMethod, name, voidTime)
	for _, theirs := range copies {
		if _, err := d.merge(v.ctx, theirs); err != nil {
			return err
		}
	}
	if len(silent) > 0 {
		return silent
	}
	return nil
}
