package main

import (
	"math/rand/v2"
	"strings"
)

// asSeen looks at an event's conversation, and returns its address with the version that it was given. If the look
// is refused there is none, and the act is sent all the same, for the judge to see what comes of it.
func asSeen(e Event, desks []*node) string {
	path := "/api/conversations/" + e.Conv
	var shown struct{ Version string }
	for tries := 1; ; tries++ {
		look := Event{Op: "read", Who: e.Who}
		ask(&look, desks[rand.IntN(len(desks))], "GET", path+"?from=999999999", nil, into(&shown))
		if !look.open() || triedEnough(tries) {
			return path + "?version=" + shown.Version
		}
		sleep(0.2 + rand.Float64())
	}
}

func triedEnough(tries int) bool { return tries == 200 || quiet.Load() && tries == 3 }

// insistAsSeen is insist, for an act that must name a version. It looks again while something comes in between.
func insistAsSeen(r *rand.Rand, desks []*node, e Event, method string, body any) *Event {
	for tries := 1; ; tries++ {
		done := insist(r, desks, e, method, asSeen(e, desks), body)
		if !strings.Contains(done.Err, "since you were shown it") || triedEnough(tries) {
			return done
		}
	}
}
