package screens

import (
	"slices"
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
	case a.Do == "assign":
	case a.Do != "label" && a.Do != "unlabel":
		return "", nil
	case a.Do == "label" && argument == "":
		return "", BadInput("The label is empty. Go back, and type one.")
	case len(argument) > filing.MaxName:
		return "", BadInput("That label is too long. One holds 64 letters of English, about 32 of Russian or Arabic, or 21 of Chinese.")
	}
	return argument, nil
}

// Check returns why a desk would refuse the change's Acts in a conversation, if it would.
func (c Change) Check(s filing.Summary, r Roster) error {
	for _, act := range c.Acts {
		argument, err := act.PlainArgument()
		switch {
		case err != nil:
		case act.Do == "read" && c.Length != nil && *c.Length < 0:
			err = ErrBadLength
		case act.Do == "label":
			err = checkRoom(s.Labels, argument)
		case act.Do == "assign" && argument != "":
			err = r.checkAssignee(s, argument, c.Script)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func checkRoom(labels []string, label string) error {
	label, _ = Spelling(label, labels)
	if len(labels) >= filing.MaxLabels && !slices.Contains(labels, label) {
		return filing.ErrManyLabels
	}
	return nil
}

func (r Roster) checkAssignee(s filing.Summary, id string, byName bool) error {
	if person, named := r[id]; named && byName {
		id = person.ID
	}
	switch {
	case !r.Has(id):
		return BadInput("There is no editor of that name. Choose another.")
	case !r.Admits(s, id):
		return filing.ErrShutOut
	}
	return nil
}
