package mobile

import (
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source/timeline"
	"example.org/wick/lanternpost/words"
)

// A view is all that a listener is told.
type view struct {
	messages      []Message
	state, reason string
	connected     time.Time // since when
}

// watch tells the listener what differs from what it has been told.
func (c *Conversation) watch(listener Listener) {
	told := map[int]Message{}
	var last view
	for {
		session := c.conversation.Session()
		changed := session.Changed()
		v := c.look(last)
		for _, m := range v.messages {
			if m != told[m.Position] && c.life.Err() == nil {
				told[m.Position] = m
				listener.OnMessage(&m)
			}
		}
		// The state is told last, so that Connected follows the replies that it vouches for.
		if (v.state != last.state || v.reason != last.reason) && c.life.Err() == nil {
			listener.OnState(v.state, v.reason)
		}
		last = v

		var later <-chan time.Time // time alone can end a wait, or explain it
		if v.state == Connecting || v.state == Connected && slices.ContainsFunc(v.messages, func(m Message) bool { return m.State == Sending }) {
			later = time.After(time.Second)
		}
		select {
		case <-changed:
		case <-later:
		case <-c.reconnected:
		case <-c.life.Done():
			return
		}
	}
}

func (c *Conversation) look(last view) (v view) {
	before := c.conversation.Status(c.life)
	history, err := c.conversation.History(c.life)
	masthead, _ := c.conversation.Masthead(c.life) // without it there are only fewer cautions
	status := timeline.Across(before, c.conversation.Status(c.life))
	if err != nil {
		return view{state: Over, reason: err.Error()}
	}
	v.state, v.reason = stateOf(status, c.conversation.Outdated())
	now := time.Now()
	v.connected = now
	if v.state == Connected && last.state == Connected {
		v.connected = last.connected
	}
	var notices []string
	v.messages, notices = draw(timeline.Facts{History: history, Status: status, Masthead: masthead, Now: now, Connected: v.connected, CannotFetch: cannotFetch})
	warnings := timeline.DescribeReaders(words.English, status.Readers).Warnings
	v.reason = sentences(slices.Concat([]string{v.reason}, notices, warnings)...)
	return v
}

func stateOf(s lanternpost.Status, outdated bool) (state, reason string) {
	switch session := s.Session; {
	case s.Unknown != nil:
		return Over, denial(s.Unknown)
	case timeline.Over(session, s.Err):
		return Over, text(s.Err)
	case outdated:
		return Connecting, wick.ErrOutdated.Error()
	case s.Ready && s.CaughtUp && session.State == wick.Open && session.Gateways > 0 && !session.Away && session.Trouble == nil:
		return Connected, ""
	}
	return Connecting, text(s.Session.Trouble)
}

// denial says why the newsroom has no conversation under the codename.
func denial(unknown *lanternpost.UnknownError) string {
	if unknown.Voided {
		return sentences(timeline.Void.In(words.English), timeline.VoidElsewhere.In(words.English))
	}
	return sentences(unknown.Error(), timeline.WhyUnknown(words.English, unknown))
}
