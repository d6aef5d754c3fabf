package cloak

import (
	"testing"
	"time"
)

// An epoch is a network whose keys came into use so many days after the start.
type epoch struct {
	network
	days time.Duration
}

func (e *epoch) Began() time.Time  { return start.Add(e.days * 24 * time.Hour) }
func (e *epoch) Expiry() time.Time { return e.Began().Add(48 * time.Hour) }

func TestCredentialsExpireByTheViewAndNotByTheClock(t *testing.T) {
	p := newPair(64)
	p.SetNetwork(p.now, &epoch{days: 0}, p.Blocks.mailboxes)
	p.take(p.issue(8))
	p.report()

	p.now = p.now.Add(1000 * time.Hour)
	p.wait(3 * linger)
	if err := p.open(0); err != nil {
		t.Errorf("with the clock far ahead: %v", err)
	}
	p.SetNetwork(p.now, &epoch{days: 1}, p.Blocks.mailboxes)
	p.wait(3 * linger)
	if err := p.open(1); err != nil {
		t.Errorf("in the next epoch: %v", err)
	}
	p.SetNetwork(p.now, &epoch{days: 2}, p.Blocks.mailboxes)
	p.wait(linger - time.Second)
	if err := p.open(2); err != nil {
		t.Errorf("for a reply that was under way when its keys expired: %v", err)
	}
	p.wait(2 * linger)
	if err := p.open(3); err != ErrNoCredential {
		t.Errorf("long after its keys expired: %v", err)
	}
}
