package screens

import (
	"strings"

	"example.org/wick/lanternpost/filing"
)

// ErrBadLength refuses a [Change] whose Length no conversation can have had.
var ErrBadLength = BadInput("Set length to the conversation's, as you were given it.")

// PlainArgument returns the act's label or editor as it is filed, or why no conversation would take it.
func (a Act) PlainArgument() (string, error) {
	argument := strings.TrimSpace(a.Argument)
	if a.Do == "label" {
		argument = PlainLabel(argument)
	}
	switch {
	case a.Do == "assign", a.Do == "spam" && argument == Unseen:
	case a.Do != "label" && a.Do != "unlabel":
		return "", nil
	case a.Do == "label" && argument == "":
		return "", BadInput("The label is empty. Go back, and type one.")
	case len(argument) > filing.MaxName:
		return "", BadInput("That label is too long. One holds 64 letters of English, about 32 of Russian or Arabic, or 21 of Chinese.")
	}
	return argument, nil
}
