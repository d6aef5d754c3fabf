package screens

import (
	"context"
	"fmt"

	"example.org/wick/lanternpost/invisible"
)

// marked is a message that waits for the source's word on its invisible marks.
type marked struct {
	ID   string
	Text string
}

// A stretch is some of a message, and the names of the marks that follow it.
type stretch struct{ Text, Marks string }

// Stretches shows where the marks are.
func (m marked) Stretches() (all []stretch) {
	shown := 0
	for at, r := range invisible.Marks(m.Text) {
		if at > shown || len(all) == 0 {
			all = append(all, stretch{Text: m.Text[shown:at]})
		}
		all[len(all)-1].Marks += fmt.Sprintf("[%U]", r)
		shown = at + len(string(r))
	}
	return append(all, stretch{Text: m.Text[shown:]})
}

// decideOnMarks acts only on the message that the form's screen showed.
func (s *Screens) decideOnMarks(ctx context.Context, f Form) (string, error) {
	var m marked
	s.change(func(st *state) {
		if st.Marked.ID == f.Get("message") {
			m = st.Marked
			st.Marked = marked{}
		}
	})
	switch choice := f.Get("marks"); {
	case m.Text == "":
	case choice == "keep":
		return "", s.noteSent(m.Text, s.client.SendMarked(ctx, m.ID, m.Text))
	case choice == "remove":
		return "", s.noteSent(m.Text, s.client.Send(ctx, m.ID, tidy(invisible.Remove(m.Text))))
	default:
		s.change(func(st *state) { st.keep(m.Text) })
	}
	return "", nil
}
