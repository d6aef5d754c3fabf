package sealing

import (
	"math"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/must"
)

func TestARestrictionShutsOutTheRestOfTheTeam(t *testing.T) {
	o := newOffice(t)
	s, a, b, c := o.begun()
	restriction := o.write(a, KindAudience, naming(ana, bo))
	if !o.want(Verified, restriction, b, c).Applied || !o.want(Verified, o.write(s, KindMessage, "before it has heard"), c, a).Wider {
		t.Error("editors are not told that the source has yet to hear")
	}
	o.want(Verified, restriction, s)
	for _, e := range []Entry{o.write(s, KindMessage, "after"), o.write(a, KindReply, "yes"), o.write(a, KindNote, "good")} {
		o.want(NoKey, e, c)
		if o.want(Verified, e, o.thread(safe), b).Wider {
			t.Errorf("kind %d is called wider", e.Kind)
		}
	}
	o.want(Former, o.forge(cy, KindReply, "from outside", nil), s, a)
	o.want(Former, o.forge(cy, KindAudience, "", func(l *Letter) { l.Serial = 2 }), s, a)
	o.want(NoKey, o.write(s, KindMessage, "cy has not lifted it"), c)

	o.publish(map[uint16][]*Keys{0: {ana, cy}})
	o.want(NoKey, o.write(s, KindMessage, "bo has left"), b, c)
	o.publish(map[uint16][]*Keys{0: {cy}})
	o.want(NoKey, o.write(s, KindMessage, "so has ana"), a, b, c)
	if !s.OnlyRecovery(o.Trust) {
		t.Error("the source is not told that nobody is left")
	}
}

func TestAnEarlierAudienceCannotBeReplayed(t *testing.T) {
	o := newOffice(t)
	s, a, _, c := o.begun()
	open := o.write(a, KindAudience, "")
	o.want(Verified, o.write(a, KindAudience, naming(ana)), s)
	if o.want(Verified, open, s).Applied {
		t.Error("it was applied")
	}
	o.want(NoKey, o.write(s, KindMessage, "still restricted"), c)
}

func TestAHiddenRestrictionIsNoticed(t *testing.T) {
	o := newOffice(t)
	s, a, b, _ := o.begun()
	o.write(a, KindAudience, naming(ana, bo))
	o.want(Verified, o.write(a, KindReply, "between us"), s, b)
	if _, err := b.Seal(o.Trust, o.plain(KindNote, "x")); err != ErrAudienceMissing || !s.AudienceMissing() {
		t.Errorf("bo's note gives %v", err)
	}
	if !o.want(Verified, o.write(b, KindAudience, naming(ana, bo)), s, a).Applied || s.AudienceMissing() || b.AudienceMissing() {
		t.Error("setting it again has not mended that")
	}
}

func TestAnEditorWhoGetsToTheSourceFirstIsNoticedAndCanBeShutOut(t *testing.T) {
	o := newOffice(t)
	s, a, _, c := o.begun()
	if o.want(Verified, o.forge(cy, KindAudience, naming(cy), func(l *Letter) { l.Serial = math.MaxUint32 }), s).Applied {
		t.Error("an editor has taken the last serial")
	}
	o.want(Verified, o.forge(cy, KindAudience, naming(ana, cy), func(l *Letter) { l.Serial = editorStep }), s)
	o.want(Verified, o.write(a, KindAudience, naming(ana)), s)
	if !o.want(Verified, o.write(s, KindMessage, "cy reads this"), a).Wider || !a.AudienceMissing() {
		t.Error("ana is not told")
	}
	o.want(Verified, o.write(a, KindAudience, naming(ana)), s)
	o.want(NoKey, o.write(s, KindMessage, "but not this"), c)
}

func TestAHandOverHoldsAfterItsSignerHasLeft(t *testing.T) {
	o := newOffice(t)
	s, a, b, c := o.begun()
	o.want(Verified, o.write(a, KindAudience, naming(ana)), s, b, c)
	secret := o.write(s, KindMessage, "only ana could read this")
	key := o.want(Verified, secret, a).Shared
	o.want(NoKey, secret, b)
	handOver := o.write(a, KindAudience, naming(ana, bo))
	o.want(Verified, handOver, b, c)
	o.want(Former, o.forge(cy, KindShare, string(ShareText([]Shared{{Salt: key.Salt}})), nil), b)
	share := o.write(a, KindShare, string(ShareText([]Shared{key})))
	o.want(Verified, share, b)
	o.want(NoKey, share, c, s)
	if got := b.Reopen(o.Trust, secret, NoKey); got.Verdict != Verified || b.Audience.HandedOver {
		t.Errorf("with the share it is %v, under %+v", got.Verdict, b.Audience)
	}

	o.publish(map[uint16][]*Keys{0: {bo, cy}})
	o.want(Verified, handOver, s)
	o.want(Verified, o.write(b, KindReply, "bo here"), s)
	e := o.write(s, KindMessage, "hello bo")
	o.want(Verified, e, b)
	o.want(NoKey, e, a, c)
	if !s.Audience.HandedOver {
		t.Error("the source is not told who chose")
	}
}

// replace has each of some keys lead to the next in the list, and the last take the place of the first.
func (o *office) replace(teams map[uint16][]*Keys, keys ...*Keys) {
	o.publish(teams)
	for i, k := range keys {
		at := slices.IndexFunc(o.List.Editors, func(e Listed) bool { return e.Fingerprint == k.Identity().Fingerprint() })
		if at < 0 {
			at = len(o.List.Editors)
			o.List.Editors = append(o.List.Editors, Listed{Fingerprint: k.Identity().Fingerprint()})
		}
		o.List.Editors[at].Key = k.Identity().Key()
		if i+1 < len(keys) {
			o.List.Editors[at].Next = keys[i+1].Identity().Fingerprint()
		}
	}
	o.List = must.Get(ParseList(must.Get(o.List.Marshal())(o.t)))(o.t)
}

func TestAnAudienceFollowsAnAccountToItsNextKey(t *testing.T) {
	o := newOffice(t)
	s, a, b, _ := o.begun()
	o.want(Verified, o.write(a, KindAudience, naming(ana)), s, b)
	o.replace(map[uint16][]*Keys{0: {dee, bo, cy}}, ana, other, dee)
	d := o.thread(dee).With(a.State)
	e := o.write(s, KindMessage, "for her third laptop")
	o.want(Verified, e, d)
	o.want(NoKey, e, a, b)
	o.want(Former, o.forge(ana, KindReply, "from the lost one", nil), s, d)

	lifting := func(k *Keys) Entry { return o.forge(k, KindAudience, "", func(l *Letter) { l.Serial = 2 }) }
	o.want(Verified, lifting(other), s.With(s.State))
	o.want(Verified, o.write(d, KindReply, "I am back"), s)
	o.want(Former, lifting(ana), s)
	o.want(Former, lifting(other), s)
	if !o.want(Verified, lifting(dee), s).Applied {
		t.Error("the present key changes nothing")
	}
}

func TestTwoAudiencesOfOneSerialAreToldApart(t *testing.T) {
	o := newOffice(t)
	s, a, b, _ := o.begun()
	o.want(Verified, o.write(b, KindAudience, naming(ana, bo)), s) // which a restore then loses
	o.want(Verified, o.write(a, KindAudience, naming(ana)), s)
	o.want(Verified, o.write(s, KindMessage, "bo reads this"), a)
	if !a.AudienceMissing() {
		t.Fatal("ana is not told that the source has another audience")
	}
	o.want(Verified, o.write(a, KindAudience, naming(ana)), s)
	o.want(NoKey, o.write(s, KindMessage, "but not this"), b)
}

func TestAReplacedRecoveryKeyTakesNothingFromAReader(t *testing.T) {
	o := newOffice(t)
	s, a, _, _ := o.begun()
	o.want(Verified, o.write(a, KindAudience, naming(ana)), s)
	o.Recovery = desk.Identity()
	o.replace(map[uint16][]*Keys{0: {dee, bo, cy}}, ana, dee)
	stolen := safe.Identity().Fingerprint()
	o.List.Editors = append(o.List.Editors, Listed{Fingerprint: stolen}, Listed{Fingerprint: RecoveryMark(stolen)})
	o.want(Verified, o.write(o.thread(dee).With(a.State), KindReply, "from my new laptop"), s)
	o.want(Former, o.forge(safe, KindAudience, naming(cy), func(l *Letter) { l.Serial = recoveryStep }), s)
}
