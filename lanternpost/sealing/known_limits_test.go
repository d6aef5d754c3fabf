package sealing

import (
	"testing"

	"example.org/wick/internal/rigs/known"
)

func TestAReplayOfACodenamesEarlierConversationIsNoticed(t *testing.T) {
	if known.Bug(t, "K71", "passes in the later conversation") {
		return
	}
	o := newOffice(t)
	tip := o.write(o.thread(source), KindMessage, "an old tip")
	earlier := o.threadOf(ana, 1)
	o.want(Verified, tip, earlier)
	reply := o.write(earlier, KindReply, "meet me on Friday")

	later := o.threadOf(bo, 2)
	o.want(Verified, o.write(o.thread(source), KindMessage, "a new tip"), later)
	for _, e := range []Entry{tip, reply} {
		if opened := later.Open(o.Trust, e); opened.Verdict == Verified {
			t.Errorf("%q passes in the later conversation", opened.Text)
		}
	}
}

func TestASourceCannotTellWhichEditorSignedAReply(t *testing.T) {
	if known.Bug(t, "K80", "the source learns who signed") {
		return
	}
	o := newOffice(t)
	s, a, b, _ := o.begun()
	for name, editor := range map[string]*Thread{"ana": a, "bo": b} {
		if o.want(Verified, o.write(editor, KindReply, "go on"), s).Signer == editor.me.Identity() {
			t.Errorf("the source learns who signed %s's reply", name)
		}
	}
}

func TestTheRecoveryKeyAloneOpensNoRestrictedMessage(t *testing.T) {
	if known.Bug(t, "K51", `the recovery key opens "my name"`) {
		return
	}
	o := newOffice(t)
	s, a, b, _ := o.begun()
	o.want(Verified, o.write(a, KindAudience, naming(ana)), s)
	message := o.write(s, KindMessage, "my name")
	o.want(Verified, message, a)
	o.want(NoKey, message, b)
	if text := o.thread(safe).Open(o.Trust, message).Text; text != nil {
		t.Errorf("the recovery key opens %q", text)
	}
}

func TestKeysThatAreStolenLaterOpenNoRecordedMessage(t *testing.T) {
	if known.Bug(t, "K76", `the codename opens "my name"`) {
		return
	}
	o := newOffice(t)
	s, a, _, _ := o.begun()
	recorded := o.write(s, KindMessage, "my name")
	o.want(Verified, recorded, a)
	for range 3 {
		o.publish(map[uint16][]*Keys{0: {ana, bo, cy}})
		o.want(Verified, o.write(a, KindReply, "go on"), s)
		o.want(Verified, o.write(s, KindMessage, "more"), a)
	}
	if text := o.thread(source).Open(o.Trust, recorded).Text; text != nil {
		t.Errorf("the codename opens %q", text)
	}
}
