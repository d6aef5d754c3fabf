package lanternpost

// A browser's storage can vanish at any time. So a device whose folder is [wick.Config.Volatile] files a reply, but leaves its bytes
// on the chat until the person has been shown it. Only their release acknowledges them, and until then the newsroom keeps the reply
// for the next return.

import (
	"context"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
)

// Showing is for a program whose folder is [wick.Config.Volatile]. Call it before reading the history, and call shown once
// the person has that in front of them. Only then is the newsroom told that its replies have arrived.
func (c *Conversation) Showing(ctx context.Context) (shown func()) {
	var session wick.SessionID
	var end int64 // on the chat
	if c.cfg.Wick.Volatile {
		c.update(ctx, func(s *step) error {
			if s.Unreleased > 0 && s.Unopened == 0 {
				session = s.tx.Session().ID()
				end = s.released() + int64(s.Unreleased)
			}
			return nil
		})
	}
	return func() {
		if end == 0 {
			return
		}
		c.update(c.life, func(s *step) error { // if this fails, the replies only stay unconfirmed
			if s.tx.Session().ID() != session {
				return nil
			}
			return s.acknowledge(int(min(end-s.released(), int64(s.Unreleased))))
		})
	}
}

func (s *step) released() int64 {
	chat, _ := s.tx.Stream(wick.StreamID(s.Chat))
	return chat.Released
}

// acknowledge releases the first n of the bytes that are filed.
func (s *step) acknowledge(n int) error {
	if n <= 0 {
		return nil
	}
	s.Unreleased -= n
	return s.tx.Release(wick.StreamID(s.Chat), n)
}

// holdsBack reports whether acknowledgements wait for the person. One who voids the codename wants no more replies.
func (s *step) holdsBack() bool { return s.c.cfg.Wick.Volatile && !s.Choices[format.Void].Wanted }

// confirmsReplies reports whether the newsroom takes a frame's acknowledgement for that of replies. Ask before the frame is filed.
// A history's replies count only with its welcome, and so a history may be longer than the chat's window.
func (s *step) confirmsReplies(frame format.Frame) bool {
	switch f := frame.(type) {
	case format.Entry:
		return f.Kind == format.Reply && s.Stage == device.Ready
	case format.Welcome:
		return s.Stage == device.Returning && s.Count[format.Reply] > 0
	}
	return false
}
