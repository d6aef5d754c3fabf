package session

// This file is how far a source's handshake has come, and every way in which that can change.
//
//	           welcome               first reply
//	offering ───────────▶ confirming ───────────▶ established
//	  │  ▲                  │  ▲                    │  ▲
//	  │  │ solution         │  │ new keys           │  │ new keys
//	  ▼  │                  ▼  │                    ▼  │
//	solving               revokedEarly            revoked
//
// Until it is established a source may start again, under another ID. Whether the session is over
// is a separate matter, which its [Cause] tells: it can end in any phase.

// A phase is a state of the source's handshake.
type phase uint8

const (
	phaseOffering     phase = iota // it sends hellos, which offer a one-time key
	phaseSolving                   // the service wants a proof of work before the next hello
	phaseConfirming                // it has keys, and the intake has yet to say that it has heard them used
	phaseEstablished               // both ends have the session
	phaseRevokedEarly              // like phaseRevoked, but it was still confirming
	phaseRevoked                   // its keys may have been stolen, so it sends only knocks until it has new ones
)

// A trigger is something that can move the handshake on.
type trigger uint8

const (
	onRestart    trigger = iota // it moves to another cell, or the service has forgotten it
	onPuzzle                    // the service asks for work
	onSolution                  // the work is done
	onWelcome                   // the service answers a hello
	onReply                     // the service answers a packet that was sealed with the session's keys
	onRevocation                // the service's root has revoked its keys
	onNewKeys                   // the service answers a knock
)

// transitions gives the next phase. A trigger that is not listed for a phase leaves it as it is.
var transitions = map[phase]map[trigger]phase{
	phaseOffering:     {onPuzzle: phaseSolving, onWelcome: phaseConfirming},
	phaseSolving:      {onSolution: phaseOffering, onWelcome: phaseConfirming, onRestart: phaseOffering},
	phaseConfirming:   {onReply: phaseEstablished, onRevocation: phaseRevokedEarly, onRestart: phaseOffering},
	phaseEstablished:  {onRevocation: phaseRevoked},
	phaseRevokedEarly: {onNewKeys: phaseConfirming, onRestart: phaseOffering},
	phaseRevoked:      {onNewKeys: phaseEstablished},
}

// advance follows a transition, and drops what the new phase has no use for.
func (s *Source) advance(t trigger) {
	if next, moves := transitions[s.phase][t]; moves {
		s.phase = next
	}
	if s.phase != phaseSolving {
		s.puzzle = nil
	}
	if s.phase.welcomed() {
		s.offer = nil
	}
}

// savedPhase returns the phase of a restored source. Nothing is saved before the welcome.
func savedPhase(confirmed, revoked bool) phase {
	switch {
	case confirmed && revoked:
		return phaseRevoked
	case confirmed:
		return phaseEstablished
	case revoked:
		return phaseRevokedEarly
	}
	return phaseConfirming
}

// welcomed reports whether the service has answered a hello.
func (p phase) welcomed() bool { return p != phaseOffering && p != phaseSolving }

// confirmed reports whether the intake has said that it has heard the session's keys used.
func (p phase) confirmed() bool { return p == phaseEstablished || p == phaseRevoked }

// revoked reports whether the source waits for new keys.
func (p phase) revoked() bool { return p == phaseRevokedEarly || p == phaseRevoked }

// hasKeys reports whether the session has keys that it may use.
func (s *Source) hasKeys() bool { return s.phase == phaseConfirming || s.phase == phaseEstablished }
