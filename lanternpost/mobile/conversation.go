package mobile

import (
	"context"
	"errors"
	"sync"

	"example.org/wick/lanternpost"
)

// A Listener is called on a thread of the library's, one call at a time. It may use the conversation.
type Listener interface {
	// OnMessage is given the whole history at first, and then each message that is new or has changed.
	OnMessage(message *Message)
	// OnState is given Connecting, Connected or Over, and any reason, in English. Show that even when it is Connected:
	// it then says what the history lacks, or who may read.
	OnState(state, reason string)
}

// The states of a conversation.
const (
	Connecting = "connecting"
	Connected  = "connected" // the newsroom answers, and has said that no reply is waiting
	Over       = "over"      // its session has ended: see [Conversation.Reconnect]
)

// A Conversation is a source's side of the tip line.
type Conversation struct {
	conversation *lanternpost.Conversation
	codename     lanternpost.Codename
	life         context.Context
	end          context.CancelFunc
	reconnected  chan struct{} // wakes the watch, whose session may have stopped telling news
	release      func()        // lets its folder be erased
	closing      sync.Once
}

// Send returns a message's position once it is on this device's disk, and never waits for the network.
// An id that is not empty makes a retry safe: a second message with the same is not sent.
func (c *Conversation) Send(id, text string) (int, error) {
	if c.codename.RevealedBy(text) {
		return 0, errors.New("the message has the codename in it, and was not sent: take that out")
	}
	var entry lanternpost.Entry
	err := c.write(func() (err error) {
		entry, err = c.conversation.Send(c.life, id, []byte(text))
		return err
	})
	return entry.Position, err
}

// Resend sends a Missing message again. Leave that to the person.
func (c *Conversation) Resend(position int) error {
	return c.write(func() error { return c.conversation.Resend(c.life, position) })
}

// Cancel gives up a message that is Cancellable.
func (c *Conversation) Cancel(position int) error { return c.conversation.Cancel(c.life, position) }

// Reconnect replaces a session that is Over, or asks again for history that the newsroom could not reach, and does not wait.
// It ends the session of any other device, so leave it to the person.
func (c *Conversation) Reconnect() error {
	err := c.conversation.Reconnect(c.life)
	select {
	case c.reconnected <- struct{}{}:
	default:
	}
	return err
}

// Close lets go of the conversation, and the reader goes on. A call of the listener may still be under way.
func (c *Conversation) Close() (err error) {
	c.closing.Do(func() {
		c.end()
		err = c.conversation.Close()
		c.release()
	})
	return err
}
