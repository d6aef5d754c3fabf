package screens

// A new codename is in memory alone, so nobody is contacted and nothing can be written until the source has typed it back.
// Whatever ends the page before then loses only words that open nothing.

import (
	"context"

	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

func (s *Screens) check(ctx context.Context, f Form) (string, error) {
	e := s.now().Entrance
	if e == nil {
		return "", nil
	}
	if err := source.CheckNoted(e.Codename, f.Get("codename")); err != nil {
		return "check", s.blame(f, "codename", err)
	}
	s.change(func(st *state) { st.Noted = true })
	return s.retry(ctx, f)
}

var (
	errDiscarded      = words.New("This page was reloaded, or used in another tab, before your conversation began. Throw away the codename that you were given, and begin again for a new one.")
	errMayBeDiscarded = words.New("This page was reloaded, or used in another tab. If the codename that you were given does not open this conversation, throw it away: nothing was sent under it.")
)

// reloaded is called by the WebAssembly page, if its last run had a codename that was [content.Unused].
func (s *Screens) reloaded(context.Context, Form) (string, error) {
	if s.client.Stored() {
		return "", errMayBeDiscarded
	}
	return "", errDiscarded
}
