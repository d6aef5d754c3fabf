package mobile

import (
	"context"
	"errors"
	"math"
	"strings"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

// A Listener is called on a thread of the library's, one call at a time. It may use the conversation.
type Listener interface {
	// OnMessage is given the whole history at first, and then each message that is new or has changed.
	OnMessage(message *Message)
	// OnState is given Connecting, Connected or Over, and any reason, in English.
	OnState(state, reason string)
}

// The states of a conversation.
const (
	Connecting = "connecting"
	Connected  = "connected" // the newsroom answers, and has said that no reply is waiting
	Over       = "over"      // its session has ended: see [Conversation.Reconnect]
)

// The states of a message.
const (
	Sending  = "sending"  // it is on this device's disk, and goes by itself
	Saved    = "saved"    // the newsroom has it
	Missing  = "missing"  // the newsroom lacks it, or may: see [Conversation.Resend]
	Received = "received" // it is an editor's, and verified if the newsroom seals
	Withheld = "withheld" // it cannot be read or verified, perhaps not yet, and has no text
)

// A Message is one item of the history.
type Message struct {
	// Position names it in this folder. Show messages in that order.
	Position int
	Mine     bool
	// Text is as its writer gave it, so show it as plain text. For a document that another program has sent, it is the name.
	Text     string
	Document bool
	// Time is when this device first had it, in Unix seconds, or zero if that is unknown.
	Time  int64
	State string
	// Flaw is "missing", "moved" or "repeated" if the newsroom has tampered with the order here. Otherwise it is empty.
	Flaw string
	// Doubted is the text of a Withheld reply whose editor has left the conversation, or has a new key. Show it only on request, with a warning.
	Doubted string
}

// A Conversation is a source's side of the tip line.
type Conversation struct {
	conversation *lanternpost.Conversation
	codename     lanternpost.Codename
	life         context.Context
	end          context.CancelFunc
	release      func() // lets its folder be erased
	closing      sync.Once
}

// Send returns a message's position once it is on this device's disk, and never waits for the network.
// An id that is not empty makes a retry safe: a second message with the same is not sent.
func (c *Conversation) Send(id, text string) (int, error) {
	if c.codename.RevealedBy(text) {
		return 0, errors.New("the message has the codename in it, and was not sent: take that out")
	}
	entry, err := c.conversation.Send(c.life, id, []byte(text))
	return entry.Position, err
}

// Resend sends a Missing message again. Leave that to the person.
func (c *Conversation) Resend(position int) error { return c.conversation.Resend(c.life, position) }

// Reconnect replaces a session that is Over, and does not wait. It ends the session of any other device, so leave it to the person.
func (c *Conversation) Reconnect() error { return c.conversation.Reconnect(c.life) }

// Close lets go of the conversation, and the reader goes on. A call of the listener may still be under way.
func (c *Conversation) Close() (err error) {
	c.closing.Do(func() {
		c.end()
		err = c.conversation.Close()
		c.release()
	})
	return err
}

// watch tells the listener what differs from what it has been told.
func (c *Conversation) watch(listener Listener) {
	told := map[int]Message{}
	var toldState, toldReason string
	unseen := 0 // no reply before this will change
	for {
		changed := c.conversation.Session().Changed()
		// The state is read first and told last, so that Connected follows the replies that it vouches for.
		state, reason := stateOf(c.conversation.Status(c.life))
		entries, _, err := c.conversation.Recent(c.life, unseen)
		if err != nil {
			state = Over
			reason = err.Error()
		}
		for _, entry := range entries {
			if m := messageOf(entry); m != told[m.Position] && c.life.Err() == nil {
				told[m.Position] = m
				listener.OnMessage(&m)
			}
		}
		unseen = firstUnsettled(entries, unseen)
		if (state != toldState || reason != toldReason) && c.life.Err() == nil {
			toldState = state
			toldReason = reason
			listener.OnState(state, reason)
		}

		var later <-chan time.Time
		if state == Connecting { // time alone can end that
			later = time.After(time.Second)
		}
		select {
		case <-changed:
		case <-later:
		case <-c.life.Done():
			return
		}
	}
}

// firstUnsettled returns the position of the first entry that may yet be verified, or else the one after them all.
func firstUnsettled(entries []lanternpost.Entry, from int) int {
	after := from
	first := math.MaxInt
	for _, e := range entries {
		after = max(after, e.Position+1)
		if !e.Seal.Good() {
			first = min(first, e.Position)
		}
	}
	return min(first, after)
}

func stateOf(s lanternpost.Status) (state, reason string) {
	switch session := s.Session; {
	case s.Unknown != nil:
		return Over, s.Unknown.Error()
	case s.Err != nil:
		return Over, s.Err.Error()
	case s.Ready && s.CaughtUp && session.State == wick.Open && session.Gateways > 0 && !session.Away && session.Trouble == nil:
		return Connected, ""
	}
	return Connecting, text(s.Session.Trouble)
}

func messageOf(e lanternpost.Entry) Message {
	m := Message{Position: e.Position, Mine: e.Kind == lanternpost.FromSource || e.Kind == lanternpost.Upload, Time: max(e.Time.Unix(), 0)}
	m.Text = string(e.Text)
	if e.Document != nil {
		m.Document = true
		m.Text = e.Document.Name
	}
	m.Text = strings.ToValidUTF8(m.Text, "\uFFFD") // Objective-C makes nil of any other string
	m.Doubted = strings.ToValidUTF8(string(e.Doubted), "\uFFFD")
	m.Flaw = e.Order.String()
	switch {
	case !e.Seal.Good() || !m.Mine && e.Kind != lanternpost.FromEditor:
		m.State = Withheld
	case !m.Mine:
		m.State = Received
	case e.Standing == lanternpost.Waiting:
		m.State = Sending
	case e.Standing == lanternpost.Arrived || e.Standing == lanternpost.Unconfirmed:
		m.State = Saved
	default:
		m.State = Missing
	}
	return m
}
