package editor

import (
	"errors"
	"net/http"
	"strings"

	"example.org/wick/lanternpost/desk/screens"
)

func conflict(text string) error    { return screens.Refusal(http.StatusConflict, text) }
func unavailable(text string) error { return screens.Refusal(http.StatusServiceUnavailable, text) }

const noView = "This program has no word from the network's gateways, which tell it whom to trust. "

var (
	errBusy        = unavailable("An earlier request is still waiting for a desk. It is safe to try again.")
	errSilent      = unavailable("The cell that has this conversation did not answer. It is safe to try again; if this goes on, tell your operator.")
	errNoView      = unavailable(noView + "Check your connection and your network file, and try again.")
	errUnsealed    = conflict("This newsroom does not seal its messages yet. Until it does, read and answer them on the desk's own pages.")
	errNoList      = conflict("The newsroom has published no key list. The administrator who has the enrolment key must sign in through their program, and look under Keys.")
	errExpired     = conflict("The key list has expired, so only the safe can open new tips, and nobody can answer. The administrator who has the enrolment key renews it by signing in through their program.")
	errNotEnrolled = conflict("You are not enrolled yet, and so can read nothing. Show the code under Keys to the administrator who enrols editors.")
	errFormer      = conflict("This computer's key has been removed or replaced. To be enrolled again, make a new folder.")
	errNoTeamKey   = unavailable("Your team's key has not come from the desks yet. Try again in a minute; if this goes on, ask a colleague to share the keys with you.")
	errNoPersonnel = unavailable("The desks have not supplied the record of editors that the key list names. Try again in a minute; if this goes on, tell your operator.")
	errOtherSource = conflict("Nothing was done: this conversation's source does not have the fingerprint that your page or link names. Tell your colleagues, since a desk may be posing as that source.")
)

// worded makes a sentence for an editor of an error that says what to do.
func worded(status int, err error) error {
	if _, already := errors.AsType[screens.Problem](err); already || err == nil {
		return err
	}
	text := err.Error()
	return screens.Refusal(status, strings.ToUpper(text[:1])+text[1:]+".")
}

// local is for a failure of this computer, such as a full disk.
func local(err error) error { return worded(http.StatusInternalServerError, err) }
