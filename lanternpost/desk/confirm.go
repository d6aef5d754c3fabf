package desk

// Whatever takes access away is answered as done only once no restore could undo it.

import (
	"fmt"

	"example.org/wick/lanternpost/desk/screens"
)

var errUnconfirmed = screens.Refusal(screens.StatusUntold, "That is done, but a restore would undo it, until the place where documents are kept works again. "+
	"The desk then saves it there by itself. Tell your operator.")

// unconfirmedAfter is errUnconfirmed for an act on many, since an error takes the place of its counts.
func unconfirmedAfter(counts string, values ...any) error {
	return screens.Refusal(screens.StatusUntold, fmt.Sprintf(counts, values...)+" "+errUnconfirmed.Error())
}

// confirmed makes deletions or restrictions, and returns nil only if no restore could undo them.
func (d *Desk) confirmed(v *visit, act func() error) error {
	outer := v.ctx
	defer func() { v.ctx = outer }()
	var confirm func() error
	v.ctx, confirm = d.room.Confirming(v.ctx)
	err := act()
	if confirm() != nil && err == nil {
		return errUnconfirmed
	}
	return err
}
