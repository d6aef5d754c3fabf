package newsroom

import (
	"example.org/wick/intake"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost/internal/conversation"
)

// The next release serves two versions of a method, and asks the later one only at its new level.
const nextSubmitMethod intake.SessionMethod[conversation.Submission, conversation.Submitted] = "newsroom.submit/next"

func (n *Newsroom) submitMethod() intake.SessionMethod[conversation.Submission, conversation.Submitted] {
	if n.node.Level() == replica.SpoolFormat.Newest {
		return nextSubmitMethod
	}
	return submitMethod
}
