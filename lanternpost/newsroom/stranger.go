package newsroom

import (
	"time"

	"example.org/wick/intake"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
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

// A quota for each conversation means little to a flood, which has tens of thousands. So a stranger's
// quota for chat shrinks as the node fills: those that have sent the most wait first, and there is
// still room for a newcomer's first words.
const (
	// From this load on, the quota is halved for each further loadStep.
	shrinkFrom = 0.75
	loadStep   = 1.0 / 16
	// leastChat is four pages, or twenty short messages.
	leastChat = 8 << 10
)

// chatQuota returns how many bytes of the spool a stranger's messages may take at a load.
func chatQuota(load float64) int64 {
	halvings := int(max(load-shrinkFrom, 0) / loadStep)
	return max(int64(format.StrangerChat)>>halvings, leastChat)
}

// HeldBack reports that the source has used up its quota for chat, and so waits for an answer.
func (s *Summary) HeldBack() bool {
	return !s.Answered() && s.Filed+format.MaxText > format.StrangerChat
}

// quota returns the session's quota as the head stands, or nil if it has none.
func (h *head) quota(now func() time.Time) intake.Quota {
	if h.Stage == stranger {
		return func(float64) intake.Allowance { return intake.Allowance{Chat: -1} } // nothing of it would be read
	}
	if h.Answered() {
		return nil
	}
	filed, opened, received := h.Filed, h.Opened, h.Stored
	for _, u := range h.Uploads {
		received -= u.Left
	}
	return func(load float64) intake.Allowance {
		allowed := intake.Allowance{Chat: chatQuota(load) - filed, Bulk: true}
		if received > format.StrangerDocuments {
			earned := now().Sub(opened).Seconds() * format.StrangerRate
			allowed.Bulk = float64(received-format.StrangerDocuments) < earned
		}
		return allowed
	}
}
