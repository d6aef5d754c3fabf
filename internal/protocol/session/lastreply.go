package session

import (
	"time"

	"example.org/wick/internal/base/wire"
)

// maxLastReply leaves room in a packet for the verdict around it.
const maxLastReply = bodyRoom - 64

// A LastReply tells a source that its session was closed, once the intake has deleted that. It is an ordinary reply,
// sealed while there were still keys. So only the source can read it, and it checks the reports against its own disk.
// It does not name the session. It rides at the end of the verdict [Unknown], which stands for a source that cannot use it.
type LastReply struct {
	check  [16]byte // of the keys that open it
	life   life
	sealed []byte
}

// LastReplies returns those of a session that was closed, unless the reports do not fit one packet. There is a second
// if new keys have been offered and never shown, since the source may have taken them.
func (s *Intake) LastReplies() (replies []LastReply) {
	if s.cause != Closed || !s.Confirmed() {
		return nil
	}
	held := []keys{s.keys}
	if next := s.rekey.next; next != nil {
		held = append(held, next.keys)
	}
	p := body{ask: !s.peerEnded, cause: Closed, number: s.sent + 1, snapshot: s.stock.Snapshot(), unread: s.unreadNow()}
	for _, k := range held {
		message := k.reply.seal(kindReply, s.id, nil, p.appendHeader(nil, true), s.Streams.Reports())
		if len(message) > maxLastReply {
			return nil
		}
		replies = append(replies, LastReply{k.check(), s.life, message[envelopeSize:]})
	}
	return replies
}

// Hash is random, and the same as that of each knock that l answers.
func (l *LastReply) Hash() byte { return l.check[0] }

// Hash says where to look for a knock's [LastReply].
func (h *Hello) Hash() byte { return h.check[0] }

// Answer returns the replies to a knock, or nil unless that has the session's last keys, and is from no earlier life.
func (l *LastReply) Answer(h *Hello) []Reply {
	if h.check != l.check || h.life < l.life {
		return nil
	}
	return h.verdict(Unknown, Puzzle{}, l.sealed...)
}

// takeLastReply takes the end of the verdict [Unknown], and reports whether that has told how the session ended.
func (s *Source) takeLastReply(now time.Time, sealed []byte) bool {
	p, err := s.openReply(now, sealed)
	if err != nil || p.cause != Closed {
		return false
	}
	// An intake finds out from the source's packets that it has gone back to a backup. One that still asks may have had none.
	if p.ask && s.Streams.Lacks(&p.frames) {
		return false
	}
	p.ask = false // nobody is left to answer
	s.reply(now, p)
	return true
}

// Append appends l as it is saved.
func (l *LastReply) Append(b []byte) []byte {
	b = wire.AppendUints(append(b, l.check[:]...), uint64(l.life))
	return wire.AppendBlob(b, l.sealed)
}

// Parse is the reverse of Append.
func (l *LastReply) Parse(r *wire.Reader) {
	r.Fill(l.check[:])
	l.life = life(r.Uint32())
	l.sealed = r.Blob()
}
