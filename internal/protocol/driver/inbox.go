package driver

import (
	"sync"
	"time"
)

// maxInbox is five seconds of what arrives from the fastest source, which has slowed down by then.
const maxInbox = 2048

// An inbox holds what waits for the next pass, and sees that only one pass runs at a time. It has
// a lock of its own, because packets arrive on goroutines that must not wait for the session's.
type inbox struct {
	mu      sync.Mutex
	letters letters
	state   inboxState
}

// An inboxState says whether a goroutine is making passes. Only claim, take and shut change it.
//
//	       claim          take
//	idle ────────▶ due ────────▶ passing ────▶ idle, at the next take
//	                ▲    claim      │
//	                └───────────────┘
type inboxState uint8

const (
	inboxIdle    inboxState = iota // no goroutine makes passes
	inboxDue                       // one does, and is to begin another
	inboxPassing                   // one does, and nothing has asked for a pass since this one began
	inboxShut                      // the last pass has been made
)

// A letter is work for the next pass, usually one packet: what [Session.Post] was given.
type letter struct {
	fn      func(now time.Time)
	release func()
}

type letters []letter

func (ls letters) release() {
	for _, l := range ls {
		if l.release != nil {
			l.release()
		}
	}
}

func (in *inbox) put(l letter) (taken bool) {
	in.mu.Lock()
	taken = len(in.letters) < maxInbox && in.state != inboxShut
	if taken {
		in.letters = append(in.letters, l)
	}
	in.mu.Unlock()
	if !taken {
		letters{l}.release()
	}
	return taken
}

// claim makes a pass due, and reports whether it falls to the caller to run it.
func (in *inbox) claim() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.state == inboxShut {
		return false
	}
	idle := in.state == inboxIdle
	in.state = inboxDue
	return idle
}

// take returns the letters for the pass that is due. If none is, the caller's claim ends.
func (in *inbox) take() (taken letters, due bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.state == inboxPassing {
		in.state = inboxIdle
		return nil, false
	}
	taken = in.letters
	in.letters = nil
	in.state = inboxPassing
	return taken, true
}

// shut drops every letter, now and later. No claim succeeds after it, so no pass follows.
func (in *inbox) shut() {
	in.mu.Lock()
	dropped := in.letters
	in.letters = nil
	in.state = inboxShut
	in.mu.Unlock()
	dropped.release()
}
