package newsroom

import (
	"example.org/wick/intake"
	"example.org/wick/lanternpost"
)

// Answered reports that an editor has written to the source, and has not since marked it as spam.
// Until then the source is a stranger, who could be anyone's program.
func (s *Summary) Answered() bool { return s.Count[lanternpost.FromEditor] > 0 && !s.Spam }

// standing returns the session's claim to its seat. One that makes way is failed like any other:
// all that it had sent is filed, and its codename brings the conversation back.
func (h *head) standing() intake.Standing {
	switch {
	case h.loitering():
		return intake.Idle
	case h.Stage == joining && h.Return:
		return intake.Known // it is about to learn which it is
	case h.Answered():
		return intake.Known
	}
	return intake.Stranger
}
