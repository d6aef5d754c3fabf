package desk

import (
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
)

func TestOneClockDeletesNothing(t *testing.T) {
	const year = 366 * 24 * time.Hour
	o := open(t)
	c := o.editor("ada", true)
	s := o.Begin()
	d := o.desks[0]
	s.Say("a tip")
	c.await("/", "a tip", true)
	o.pass(2 * year)
	for name, clockError := range map[string]func() (time.Duration, bool){
		"only the authorities say so":    func() (time.Duration, bool) { return -2 * year, true },
		"only this node's clock says so": func() (time.Duration, bool) { return 0, false },
	} {
		d.clockError = clockError
		must.Succeed(t, d.sweep(t.Context()))
		if _, err := o.Rooms[0].Look(t.Context(), s.ID); err != nil {
			t.Fatalf("two years have passed, but %s: %v", name, err)
		}
		if events, _, _ := d.events(t.Context(), ""); len(events) == 0 {
			t.Fatalf("two years have passed, but %s: the audit log is empty", name)
		}
	}
}

func TestATimeThatNoMajorityBearsOutDeletesNothing(t *testing.T) {
	const years = 2 * 366 * 24 * time.Hour
	o := open(t)
	c := o.editor("ada", true)
	s := o.Begin()
	d := o.desks[0]
	s.Say("a tip")
	c.await("/", "a tip", true)
	o.pass(years)
	d.clockDoubt = func() (earlier, later time.Duration) { return years, 0 }
	must.Succeed(t, d.sweep(t.Context()))
	if _, err := o.Rooms[0].Look(t.Context(), s.ID); err != nil {
		t.Error(err)
	}
	if events, _, _ := d.events(t.Context(), ""); len(events) == 0 {
		t.Error("the audit log is empty")
	}
}

func TestALineWrittenWhileTheNetworksTimeIsBehindIsKept(t *testing.T) {
	const years = 2 * 366 * 24 * time.Hour
	o := open(t)
	d := o.desks[0]
	d.clockDoubt = func() (earlier, later time.Duration) { return 0, years }
	must.Succeed(t, d.audit(t.Context(), event{Editor: "ada", Action: "replied"}))
	o.pass(years)
	d.clockDoubt = func() (earlier, later time.Duration) { return 0, 0 }
	d.clockError = func() (time.Duration, bool) { return 0, true }
	must.Succeed(t, d.sweep(t.Context()))
	if events, _, _ := d.events(t.Context(), ""); len(events) == 0 {
		t.Error("the audit log is empty")
	}
}

func TestAnInvitationFromTheFutureIsRefused(t *testing.T) {
	o := open(t)
	path := must.Get(Key{1}.Invite("ada", true, o.now().Add(time.Hour)))(t)
	if _, _, err := o.desks[0].invited(t.Context(), path[len("/join/"):]); err != error(errEarlyInvitation) {
		t.Error(err)
	}
}
