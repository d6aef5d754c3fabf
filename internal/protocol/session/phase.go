package session

// A phase is how far a source's handshake has come.
//
//	           welcome               first reply
//	offering ───────────▶ confirming ───────────▶ established
//
// Until it is established a source may start again, under another ID. While it offers, it may have to stop and
// solve a puzzle. Once it has keys they may be revoked, and it then sends only knocks until it has new ones.
// Whether the session is over is a separate matter too, which its [Cause] tells.
type phase uint8

const (
	phaseOffering    phase = iota // it sends hellos, which offer a one-time key
	phaseConfirming               // it has keys, and the intake has yet to say that it has heard them used
	phaseEstablished              // both ends have the session
)

// Established reports whether both ends have the session. Until then its ID may change.
func (s *Source) Established() bool { return s.phase == phaseEstablished }

// Welcomed reports whether the service has answered, and the session has its keys. Bytes written
// from now on ride with the packets that confirm it. But until it is Established the service may
// forget it, and they are then sent again in a session with another ID.
func (s *Source) Welcomed() bool { return s.phase != phaseOffering }

// hasKeys reports whether the session has keys that it may use.
func (s *Source) hasKeys() bool { return s.Welcomed() && !s.rekey.revoked }
