package screens

// A source may write first, and note the codename afterwards. The conversation then opens under a codename that
// only these screens know. One message can go. After it, or before any document, they show nothing but the codename
// until it has been typed back.

import (
	"context"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

// unnoted is the codename of a conversation that began before the source had typed it.
type unnoted struct {
	Codename lanternpost.Codename
	Sent     bool // a message has gone under it
}

// codenameIsDue reports that the open conversation goes no further until its codename has been typed.
func (s *Screens) codenameIsDue(st state) bool {
	return st.Unnoted.Codename != "" && (st.Unnoted.Sent || len(st.Review.Waiting) > 0) && s.client.Unlocked()
}

// newCodename is the one that the source has yet to type.
func (st state) newCodename() lanternpost.Codename {
	if st.Entrance != nil && st.Unnoted.Codename == "" {
		return st.Entrance.Codename
	}
	return st.Unnoted.Codename
}

func (s *Screens) check(ctx context.Context, f Form) (string, error) {
	codename := s.now().newCodename()
	if codename == "" {
		return "", nil
	}
	if err := source.CheckNoted(codename, f.Get("codename")); err != nil {
		return "check", s.blame(f, "codename", err)
	}
	if s.client.Unlocked() {
		s.change(func(st *state) { st.Unnoted = unnoted{} })
		return "", nil
	}
	s.change(func(st *state) { st.Noted = true })
	return s.retry(ctx, f)
}

var (
	errDiscarded = words.New("The page was reloaded before your conversation began. Throw away the codename that you were given, and begin again for a new one.")
	errUntyped   = words.New("The page was reloaded. If you have written down your codename, it still works. If you have none, erase this conversation below, and begin again. Anything that you sent may not have arrived.")
)

// reloaded is called by the WebAssembly page, if its last run had a codename that was [content.Untyped].
func (s *Screens) reloaded(context.Context, Form) (string, error) {
	if s.client.Stored() {
		return "", errUntyped
	}
	return "", errDiscarded
}
