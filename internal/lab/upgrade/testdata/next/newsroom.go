package newsroom

import (
	"example.org/wick/intake"
	"example.org/wick/internal/service/store/replica"
)

// The next release serves two versions of a method, and asks the later one only at its new level.
const nextSubmitMethod intake.SessionMethod[submission, submitted] = "newsroom.submit/next"

func (n *Newsroom) submitMethod() intake.SessionMethod[submission, submitted] {
	if n.node.Level() == replica.SpoolFormat.Newest {
		return nextSubmitMethod
	}
	return submitMethod
}
