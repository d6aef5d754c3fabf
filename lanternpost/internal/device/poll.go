package device

// Silence does not show that no reply is waiting. So each run of the program asks, unless its own hello has.

import "example.org/wick/lanternpost/internal/format"

// Start begins each step of a run of the program.
func (d *Device) Start(run string, session SessionID) {
	d.session = session
	if d.Stage == Ready {
		d.Session = session // a folder of version 5 has none
	}
	if d.Polls.Run != run {
		d.Polls.Run = run
		d.pollAfresh()
	}
}

func (d *Device) pollAfresh() { d.Polls.First = d.Poll() }

// Poll has the newsroom asked for the replies that it has now, and returns the number by which [Device.Answered] knows that.
func (d *Device) Poll() uint32 {
	d.Polls.Wanted++
	return d.Polls.Wanted
}

func (d *Device) sendPoll(chat Chat) {
	p := &d.Polls
	if d.Stage == Ready && p.Written < p.Wanted && chat.Write(format.Poll{Number: p.Wanted}) != 0 {
		p.Written = p.Wanted
	}
}

func (d *Device) answered(poll uint32) {
	d.Polls.Answered = max(d.Polls.Answered, poll)
	d.Polls.Entries = d.Entries
}

// Answered reports that the replies for which a poll asked are here, and are open.
func (d *Device) Answered(poll uint32) bool {
	opened := d.Sealing == nil || d.Unopened == 0 || d.Sealing.Reached >= d.Polls.Entries
	return d.Stage == Ready && d.Polls.Answered >= poll && opened
}

// CaughtUp reports that the device has every reply that was filed when this run, or this session, began.
func (d *Device) CaughtUp() bool { return d.Answered(d.Polls.First) }
