package sealing

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/internal/format"
)

func TestEachEntryOpensByItselfForItsReadersAlone(t *testing.T) {
	o := newOffice(t)
	s := o.thread(source)
	a := o.thread(ana)
	o.want(Verified, o.write(s, KindIntroduction, ""), a)
	for _, c := range []struct {
		by       *Thread
		kind     Kind
		atSource Verdict
	}{{a, KindReply, Verified}, {s, KindMessage, Verified}, {s, KindDocument, Verified}, {a, KindNote, NoKey}} {
		const text = "the planted phrase"
		e := o.write(c.by, c.kind, text)
		opened := o.want(Verified, e, o.thread(safe), o.thread(bo))
		if string(opened.Text) != text || opened.Signer != c.by.me.Identity() {
			t.Errorf("kind %d opens as %+v", c.kind, opened)
		}
		for _, secret := range [][]byte{[]byte(text), opened.Signer[:16], opened.Anchor[:]} {
			if bytes.Contains(e.Body, secret) {
				t.Errorf("kind %d shows %x", c.kind, secret)
			}
		}
		o.want(c.atSource, e, o.thread(source))
		o.want(NoKey, e, o.thread(desk))
		if o.thread(other).Open(o.Trust, e).Verdict.Good() {
			t.Errorf("another source opens kind %d", c.kind)
		}
	}
}

func TestNoChangeToAnEntryPasses(t *testing.T) {
	o := newOffice(t)
	s, a, _, _ := o.begun()
	o.want(Verified, o.write(a, KindAudience, naming(ana, bo)), s)
	for _, e := range []Entry{o.write(s, KindDocument, "ledger.xlsx"), o.write(a, KindReply, "yes")} {
		wrap, _ := format.SourceWrap(e.Body)
		for i := range e.Body {
			changed := e
			changed.Body = bytes.Clone(e.Body)
			changed.Body[i] ^= 1
			unsigned := i >= 1 && i <= len(wrap)
			if s.Unseal(o.Trust, changed).Verdict.Good() || a.Unseal(o.Trust, changed).Verdict.Good() != unsigned {
				t.Fatalf("a change to byte %d of kind %d is misjudged", i, e.Kind)
			}
		}
	}
	document := o.write(s, KindDocument, "ledger.xlsx")
	for name, change := range map[string]func(*Entry){
		"ID":      func(e *Entry) { e.ID++ },
		"kind":    func(e *Entry) { e.Kind = KindMessage },
		"refers":  func(e *Entry) { e.Refers++ },
		"size":    func(e *Entry) { e.File.Size++ },
		"hash":    func(e *Entry) { e.File.Hash[0]++ },
		"sealed":  func(e *Entry) { e.File.Sealed = false },
		"no file": func(e *Entry) { e.File = nil },
		"plain":   func(e *Entry) { e.Format = FormatPlain },
		"stored":  func(e *Entry) { e.Format = FormatStored },
		"cut":     func(e *Entry) { e.Body = e.Body[:len(e.Body)-1] },
	} {
		changed := document
		changed.File = new(*document.File)
		change(&changed)
		if s.Open(o.Trust, changed).Verdict != Forged || a.Open(o.Trust, changed).Verdict != Forged {
			t.Errorf("a change of %s passes", name)
		}
	}
	o.Address[0]++
	o.want(Forged, document, s, a)
}

func TestWhoMayWriteWhat(t *testing.T) {
	o := newOffice(t)
	s, a, _, _ := o.begun()
	o.want(Verified, o.forge(bo, KindReply, "the control", nil), s, a)
	o.want(Forged, o.forge(desk, KindReply, "from the desk", nil), s, a)
	o.want(Forged, o.forge(desk, KindReply, "as bo", func(l *Letter) { l.Signer = bo.Identity() }), s, a)
	o.want(Forged, o.forge(desk, KindAudience, "", func(l *Letter) { l.Serial = 1 }), s, a)
	o.want(Forged, o.forge(source, KindReply, "a source as an editor", nil), s, a)
	o.want(Forged, o.forge(bo, KindMessage, "an editor as the source", nil), s, a)
	o.want(Forged, o.forge(safe, KindReply, "from the safe", nil), s, a)
	o.want(Forged, o.forge(bo, KindReply, "to another source", func(l *Letter) { l.Anchor = other.Identity().Fingerprint() }), s, a)
	o.want(Forged, o.forge(bo, KindReply, "only a source says so", func(l *Letter) { l.origin = beganSealed }), s, a)
	o.want(Forged, o.forge(bo, KindReply, "", nil), s, a)
	o.want(Forged, o.write(o.thread(other), KindMessage, "moved here"), a)

	elsewhere := o.thread(bo)
	o.want(Verified, o.write(a, KindReply, "a colleague's reply pins the source"), elsewhere)
	o.want(Forged, o.write(o.thread(other), KindIntroduction, ""), elsewhere)
	if _, err := elsewhere.Seal(o.Trust, o.plain(KindReply, "to whom?")); err != ErrNoSource {
		t.Errorf("with no key of the source's: %v", err)
	}
	for _, e := range []Entry{o.plain(KindMessage, "x"), o.plain(KindReply, ""), o.plain(KindAudience, "x"), o.plain(99, "x")} {
		if _, err := a.Seal(o.Trust, e); err != ErrBadEntry {
			t.Errorf("%+v gives %v", e, err)
		}
	}
}

func TestARemovalChangesTheKeyAtOnce(t *testing.T) {
	o := newOffice(t)
	s, a, b, _ := o.begun()
	late := o.write(b, KindReply, "written as bo left")
	o.publish(map[uint16][]*Keys{0: {ana, cy}})
	if opened := o.want(Former, late, s, a); string(opened.Text) != "written as bo left" {
		t.Errorf("its text is %q", opened.Text)
	}
	e := o.write(s, KindMessage, "later")
	o.want(Verified, e, a)
	o.want(NoKey, e, b)
	if _, err := b.Seal(o.Trust, o.plain(KindReply, "x")); err != ErrNotAdmitted {
		t.Errorf("a former editor's sealing gives %v", err)
	}
}

func TestANewEditorsReplyMayOutrunTheList(t *testing.T) {
	o := newOffice(t)
	s, _, _, _ := o.begun()
	e := o.forge(dee, KindReply, "hello", nil)
	o.want(Forged, e, s)
	o.publish(map[uint16][]*Keys{0: {ana, dee}})
	if got := s.Reopen(o.Trust, e, Forged); got.Verdict != Verified {
		t.Errorf("it is still %v", got.Verdict)
	}
}

func TestWithNoListInDateOnlyTheSafeReads(t *testing.T) {
	for name, spoil := range map[string]func(*office){
		"expired":            func(o *office) { o.Began = o.List.Expires },
		"too long a life":    func(o *office) { o.Began = epoch.Add(-25 * time.Hour) },
		"none":               func(o *office) { o.List = nil },
		"another newsroom's": func(o *office) { o.List.Address[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t)
			s, a, _, _ := o.begun()
			reply := o.write(a, KindReply, "held back")
			spoil(o)
			e := o.write(s, KindMessage, "still a tip")
			o.want(NoKey, e, a)
			o.want(Verified, e, o.thread(safe), o.thread(source))
			_, err := a.Seal(o.Trust, o.plain(KindReply, "x"))
			if err != ErrNoList || !s.OnlyRecovery(o.Trust) || s.Open(o.Trust, reply).Verdict.Good() {
				t.Errorf("editors can still write: %v", err)
			}
		})
	}
}

func TestAChosenTeamReadsAlone(t *testing.T) {
	o := newOffice(t)
	s := o.thread(source)
	a := o.thread(ana)
	c := o.thread(cy)
	o.want(Verified, o.write(s, KindIntroduction, ""), a, c)
	o.want(Verified, o.write(a, KindAudience, naming(ana)), s, c) // which does not bind the team that is chosen next
	s.Team = 5
	e := o.write(s, KindMessage, "for cy")
	o.want(Verified, e, c)
	if opened := o.want(NoKey, e, a); opened.Team != 5 || format.Team(e.Body) != 5 {
		t.Errorf("it shows team %d", opened.Team)
	}
	reply := o.write(c, KindReply, "thank you")
	o.want(Verified, reply, s)
	o.want(NoKey, reply, a)
	o.want(Former, o.write(a, KindReply, "and me"), s)
	if s.AudienceMissing() {
		t.Error("the source is told of a missing audience")
	}

	o.publish(map[uint16][]*Keys{0: {ana}})
	e = o.write(s, KindMessage, "after cy has left")
	r := o.thread(safe)
	o.want(Verified, e, r)
	r.Team = 0
	o.want(Verified, o.write(r, KindAudience, ""), s, a)
	o.want(Verified, o.write(s, KindMessage, "handed over"), a)
}

func TestASecondDevicesChoiceNarrowsTheReplies(t *testing.T) {
	o := newOffice(t)
	s, a, _, c := o.begun()
	second := o.thread(source)
	second.Team = 5
	o.want(Verified, o.write(second, KindMessage, "for cy"), c)
	o.want(Verified, o.write(s, KindMessage, "for all"), c)
	o.want(NoKey, o.write(c, KindNote, "about the one for cy"), a)
}

func TestErasingTheSourcesWrapShutsOutOnlyTheSource(t *testing.T) {
	o := newOffice(t)
	s, a, _, _ := o.begun()
	for _, e := range []Entry{o.write(s, KindMessage, "mine"), o.write(a, KindReply, "theirs")} {
		wrap, _ := format.SourceWrap(e.Body)
		clear(wrap)
		o.want(NoKey, e, o.thread(source))
		o.want(Verified, e, o.thread(bo))
	}
}

func TestWhenAPlainEntryIsShown(t *testing.T) {
	o := newOffice(t)
	stored := o.plain(KindMessage, "old")
	stored.Body = must.Get(new(Storer).Store(o.Trust, false, nil, stored))(t)
	stored.Format = FormatStored
	o.want(Forged, o.plain(KindReply, "stripped"), o.thread(source), o.thread(ana))
	o.want(Forged, stored, o.thread(ana))

	o.Converted = epoch
	s := o.thread(source)
	a := o.thread(ana)
	o.want(Plain, o.plain(KindMessage, "old"), a)
	if opened := o.want(Stored, stored, a); string(opened.Text) != "old" {
		t.Errorf("the stored text is %q", opened.Text)
	}
	o.want(NoKey, stored, s, o.thread(desk))
	o.want(Forged, o.plain(KindAudience, ""), a)
	o.want(Verified, o.write(s, KindMessage, "new"), a)
	o.want(Forged, o.plain(KindMessage, "stripped"), a)
	o.want(Forged, stored, a)
	o.want(Plain, o.plain(KindDocument, "overtaken"), a)
	o.want(Plain, o.plain(KindReply, "was on its way"), s)
	o.want(Verified, o.write(a, KindReply, "new"), s)
	o.want(Forged, o.plain(KindReply, "stripped"), s)
	if a.Reopen(o.Trust, stored, NoKey).Verdict != Stored || a.Reopen(o.Trust, stored, Forged).Verdict != Forged {
		t.Error("a second opening does not go by the first's place")
	}

	s = o.thread(source)
	s.BeganSealed = true
	a = o.thread(ana)
	o.want(Verified, o.write(s, KindIntroduction, ""), a)
	o.want(Forged, o.plain(KindDocument, "stripped"), s, a)
	if a.Revise(Plain) != Forged || a.Revise(Verified) != Verified {
		t.Error("what came before the introduction is still believed")
	}
}

func TestWhatIsStoredKeepsItsRestriction(t *testing.T) {
	o := newOffice(t)
	o.Converted = epoch
	for _, named := range [][]Identity{nil, {dee.Identity()}, {dee.Identity(), ana.Identity()}} {
		e := o.plain(KindNote, "old")
		e.Body = must.Get(new(Storer).Store(o.Trust, true, named, e))(t)
		e.Format = FormatStored
		o.want(Stored, e, o.thread(safe))
		o.want(NoKey, e, o.thread(bo), o.thread(dee))
		if o.thread(ana).Open(o.Trust, e).Verdict.Good() != (len(named) == 2) {
			t.Errorf("ana is misjudged among %d", len(named))
		}
	}
}

func TestNotesOnASourceWithNoKeyStayInTheirConversation(t *testing.T) {
	o := newOffice(t)
	note := o.write(o.thread(ana), KindNote, "who is this?")
	moved := o.threadOf(bo, 2)
	o.want(Forged, note, moved)
	b := o.thread(bo)
	o.want(Verified, note, b)
	o.want(Verified, o.write(o.thread(source), KindMessage, "back, with a key"), b, moved)
	o.want(Verified, note, b)
}

func TestTheLargestWrappingFits(t *testing.T) {
	o := newOffice(t)
	editors := []*Keys{ana}
	for len(editors) < MaxNamed {
		editors = append(editors, NewSeed().Keys())
	}
	o.publish(map[uint16][]*Keys{0: editors})
	a := o.thread(ana)
	for range 2 * maxParents {
		o.want(Verified, o.write(o.thread(source), KindMessage, "from another device"), a)
	}
	o.write(a, KindAudience, naming(editors...))
	for n := format.MaxText - padding; n <= format.MaxText; n++ {
		sealed := must.Get(a.Seal(o.Trust, o.plain(KindReply, strings.Repeat("x", n))))(t)[0]
		if len(sealed.Letter.Parents) != maxParents || len(sealed.Letter.Recipients) != MaxNamed+1 || len(sealed.Entry.Body) > n+format.MaxWrapping {
			t.Fatalf("%d bytes come to %d", n, len(sealed.Entry.Body))
		}
	}
	o.write(a, KindReply, "one")
	o.write(a, KindReply, "two")
	o.write(a, KindReply, "three")
	if len(a.Heads) != 1 {
		t.Errorf("%d entries are still to be named", len(a.Heads))
	}
}

func TestSealingABatchChangesNothingAndChainsIt(t *testing.T) {
	o := newOffice(t)
	_, a, b, _ := o.begun()
	before := must.Get(a.MarshalBinary())(t)
	batch := must.Get(a.Seal(o.Trust, o.plain(KindNote, "1"), o.plain(KindAudience, naming(ana)), o.plain(KindReply, "2"), o.plain(KindReply, "3")))(t)
	if !bytes.Equal(before, must.Get(a.MarshalBinary())(t)) {
		t.Error("the state has changed")
	}
	if !slices.Equal(batch[2].Letter.Parents, a.Heads) || !slices.Equal(batch[3].Letter.Parents, []Name{batch[2].Letter.Name}) {
		t.Error("the replies do not follow each other, and only what the source has")
	}
	o.want(NoKey, batch[2].Entry, b)
	again := o.thread(ana)
	must.Succeed(t, again.UnmarshalBinary(before))
	for _, sealed := range batch {
		taken := a.Take(o.Trust, sealed.Letter)
		if opened := again.Open(o.Trust, sealed.Entry); !reflect.DeepEqual(taken, opened) {
			t.Errorf("its writer has %+v, and a reader %+v", taken, opened)
		}
	}
}

func TestATeamsSeedOpensOnlyForItsMemberAndKey(t *testing.T) {
	var address [32]byte
	team := NewSeed()
	public := team.Keys().Identity().Key()
	wrap := must.Get(WrapTeam(address, team, ana.Identity()))(t)
	if must.Get(ana.UnwrapTeam(address, public, wrap))(t) != team {
		t.Error("it gives another seed")
	}
	_, byOther := bo.UnwrapTeam(address, public, wrap)
	_, elsewhere := ana.UnwrapTeam([32]byte{1}, public, wrap)
	_, swapped := ana.UnwrapTeam(address, public, must.Get(WrapTeam(address, NewSeed(), ana.Identity()))(t))
	_, cut := ana.UnwrapTeam(address, public, wrap[:9])
	for i, err := range []error{byOther, elsewhere, swapped, cut} {
		if err != ErrBadWrap {
			t.Errorf("case %d gives %v", i, err)
		}
	}
	if _, err := WrapTeam(address, team, Identity{}); !errors.Is(err, ErrBadKey) || (Identity{}).Check() == nil {
		t.Errorf("a key of zeros gives %v", err)
	}
}

func TestAnEntrysIDFollowsFromAllItsPartsAndASecret(t *testing.T) {
	ids := []EntryID{
		ana.EntryID([16]byte{}, KindReply, "a", []byte("bc")), ana.EntryID([16]byte{}, KindReply, "ab", []byte("c")),
		ana.EntryID([16]byte{}, KindNote, "a", []byte("bc")), ana.EntryID([16]byte{1}, KindReply, "a", []byte("bc")),
		bo.EntryID([16]byte{}, KindReply, "a", []byte("bc")), ana.EntryID([16]byte{}, KindReply, "a", []byte("bc")),
	}
	if ids[0] != ids[5] || len(slices.Compact(slices.Sorted(slices.Values(ids)))) != 5 {
		t.Errorf("the IDs are %x", ids)
	}
}

func BenchmarkReply(b *testing.B) {
	o := newOffice(b)
	s, a, _, _ := o.begun()
	for _, size := range []int{200, format.MaxText} {
		plain := o.plain(KindReply, strings.Repeat("x", size))
		e := must.Get(a.Seal(o.Trust, plain))(b)[0].Entry
		for _, c := range []struct {
			name string
			do   func()
		}{
			{"seal", func() { a.Seal(o.Trust, plain) }},
			{"seal first", func() { o.thread(ana).With(a.State).Seal(o.Trust, plain) }},
			{"open", func() { s.Open(o.Trust, e) }},
			{"open first", func() { o.thread(source).Open(o.Trust, e) }},
		} {
			b.Run(fmt.Sprint(c.name, " ", size), func(b *testing.B) {
				for b.Loop() {
					c.do()
				}
				b.ReportMetric(float64(len(e.Body)-size), "bytes-more")
			})
		}
	}
}

func BenchmarkIntroduction(b *testing.B) {
	o := newOffice(b)
	var sealed []Sealed
	for b.Loop() {
		sealed, _ = NewThread(Seed{1}.Keys(), Source, [16]byte{}, nil).Seal(o.Trust, o.plain(KindIntroduction, ""))
	}
	b.ReportMetric(float64(len(sealed[0].Entry.Body)), "bytes-more")
}

// A conversation from before sealing may get another ID when its source voids the codename.
func TestNotesOnASourceWithNoKeyOutlastTheirConversationsID(t *testing.T) {
	o := newOffice(t)
	o.Converted = epoch
	a := o.thread(ana)
	audience := o.write(a, KindAudience, naming(ana))
	note := o.write(a, KindNote, "who is this?")
	key := o.want(Verified, note, a).Shared
	o.write(a, KindAudience, naming())
	share := o.write(a, KindShare, string(ShareText([]Shared{key})))
	moved := o.threadOf(bo, 2)
	o.want(Former, audience, moved)
	o.want(Former, share, moved)
	if got := o.want(Stored, note, moved); string(got.Text) != "who is this?" || moved.Restricted() {
		t.Errorf("the note is %q, and the audience %v", got.Text, moved.Audience)
	}
	moved.BeganSealed = true
	o.want(Forged, note, moved)
}
