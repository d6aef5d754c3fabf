package sealing

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/internal/format"
)

// vectors are a conversation's frames, in order, with all that another implementation needs to judge them.
type vectors struct {
	Source, Editor, Recovery Seed
	Fingerprint              Fingerprint // the source's
	List, Personnel          []byte
	Wrap                     []byte // of team 0's seed, to the editor
	Frames                   []vector
}

type vector struct {
	About              string
	Frame              []byte
	AtSource, AtEditor string
	Text               []byte
	Name               Name
}

func makeVectors(t *testing.T) vectors {
	o := newOffice(t)
	o.Converted = epoch
	v := vectors{Source: source.seed, Editor: bo.seed, Recovery: safe.seed, Fingerprint: source.Identity().Fingerprint()}
	people := Personnel{Editors: []Person{{"bo", "Bo", bo.Identity()}}, Keys: []TeamKey{{0, o.List.Teams[0].Key, []Fingerprint{bo.Identity().Fingerprint()}}}}
	v.Personnel = people.Marshal()
	o.List.Personnel = sha256.Sum256(v.Personnel)
	v.List = must.Get(o.List.Marshal())(t)
	v.Wrap = must.Get(WrapTeam(o.Address, Seed{1, 0}, bo.Identity()))(t)
	s := o.thread(source)
	a := o.thread(ana)
	add := func(about string, atSource, atEditor Verdict, e Entry) {
		opened := a.Open(o.Trust, e)
		s.Open(o.Trust, e)
		v.Frames = append(v.Frames, vector{about, format.Encode(e), atSource.String(), atEditor.String(), opened.Text, opened.Name})
	}
	stored := o.plain(KindMessage, "from before")
	stored.Body = must.Get(new(Storer).Store(o.Trust, false, nil, stored))(t)
	stored.Format = FormatStored
	add("a stored message", NoKey, Stored, stored)
	add("a plain reply", Plain, Plain, o.plain(KindReply, "also from before"))
	add("a note while the source has no key", NoKey, Verified, o.write(a, KindNote, "who?"))
	add("an introduction", NoKey, Verified, o.write(s, KindIntroduction, ""))
	add("a message", Verified, Verified, o.write(s, KindMessage, "a tip"))
	add("a document", Verified, Verified, o.write(s, KindDocument, "ledger.xlsx"))
	reply := o.write(a, KindReply, "thank you")
	add("a reply", Verified, Verified, reply)
	reply.ID += 100
	add("that reply under another ID", Forged, Forged, reply)
	add("a plain reply after a sealed one", Forged, Forged, o.plain(KindReply, "stripped"))
	add("a reply by a stranger", Forged, Forged, o.forge(desk, KindReply, "meet me", nil))
	add("a reply with a bad signature", Forged, Forged, o.forge(desk, KindReply, "meet me", func(l *Letter) { l.Signer = ana.Identity() }))
	add("another source's message", Forged, Forged, o.write(o.thread(other), KindMessage, "moved"))
	add("a restriction", Verified, Verified, o.write(a, KindAudience, naming(ana, bo)))
	add("a message to those named", Verified, Verified, o.write(s, KindMessage, "between us"))
	add("a share", NoKey, Verified, o.write(a, KindShare, string(ShareText([]Shared{{Salt{1}, EntryKey{2}}}))))
	add("a reply by an editor who is shut out", Former, Former, o.forge(cy, KindReply, "and me", nil))
	return v
}

func TestGoldenVectors(t *testing.T) {
	for _, v := range golden.Values(t, "vectors", listFormat, func() vectors { return makeVectors(t) }) {
		list := must.Get(ParseList(v.List))(t)
		people := must.Get(ParsePersonnel(v.Personnel, list))(t)
		trust := &Trust{Address: list.Address, Recovery: v.Recovery.Keys().Identity(), Converted: epoch, List: list, Began: epoch}
		editor := v.Editor.Keys()
		team := must.Get(editor.UnwrapTeam(list.Address, people.Keys[0].Key, v.Wrap))(t).Keys()
		s := NewThread(v.Source.Keys(), Source, [16]byte{}, nil)
		e := NewThread(editor, Editor, [16]byte{1}, func(id KeyID) *Keys { return map[KeyID]*Keys{team.id: team}[id] })
		for _, want := range v.Frames {
			frame, _, err := format.Decode(want.Frame)
			must.Succeed(t, err)
			atSource := s.Open(trust, frame.(Entry))
			got := e.Open(trust, frame.(Entry))
			if atSource.Verdict.String() != want.AtSource || got.Verdict.String() != want.AtEditor || !bytes.Equal(got.Text, want.Text) || got.Name != want.Name {
				t.Errorf("%s is %v at the source, and at the editor %+v", want.About, atSource.Verdict, got)
			}
		}
		if person, _ := people.Person(editor.Identity().Fingerprint()); e.Anchor != v.Fingerprint || person.Name != "Bo" {
			t.Errorf("the source is %v, and the editor %+v", e.Anchor, person)
		}
	}
}

func TestGoldenState(t *testing.T) { golden.Record[State](t, "state", listFormat) }

func fullList() *List {
	l := &List{Address: [32]byte{1}, Expires: epoch, Personnel: [32]byte{2}}
	for i := range MaxTeams {
		l.Teams = append(l.Teams, Team{uint16(3 * i), PublicKey{byte(i)}, strings.Repeat("é", MaxTeamName/2)})
	}
	for i := range MaxEditors {
		l.Editors = append(l.Editors, Listed{Fingerprint: Fingerprint{byte(i)}, Teams: []uint16{0, 45}})
	}
	return l
}

func TestAFullListFitsACard(t *testing.T) {
	card := must.Get(fullList().Marshal())(t)
	if len(card) > charter.MaxCard || !reflect.DeepEqual(must.Get(ParseList(card))(t), fullList()) {
		t.Errorf("it has %d bytes, or is read as another", len(card))
	}
	card[0]++
	if _, err := ParseList(card); !errors.Is(err, version.ErrNewer) {
		t.Errorf("a later release's gives %v", err)
	}
	if _, err := ParsePersonnel(new(Personnel).Marshal(), fullList()); err != ErrOtherPersonnel {
		t.Errorf("other personnel give %v", err)
	}
	for name, spoil := range map[string]func(*List){
		"no teams":             func(l *List) { *l = List{Expires: epoch} },
		"no team 0":            func(l *List) { *l = List{Expires: epoch, Teams: l.Teams[1:]} },
		"a number twice":       func(l *List) { l.Teams[1].Number = 6 },
		"a long name":          func(l *List) { l.Teams[1].Name += "x" },
		"a name not UTF-8":     func(l *List) { l.Teams[1].Name = "\xff" },
		"an editor twice":      func(l *List) { l.Editors[1] = l.Editors[0] },
		"a strange team":       func(l *List) { l.Editors[1].Teams = []uint16{1} },
		"a link from a member": func(l *List) { l.Editors[1].Next = l.Editors[2].Fingerprint },
		"a link to nobody":     func(l *List) { l.Editors[1] = Listed{Fingerprint: Fingerprint{1}, Next: Fingerprint{255}} },
		"too many editors":     func(l *List) { l.Editors = append(l.Editors, Listed{Fingerprint: Fingerprint{255}}) },
	} {
		l := fullList()
		spoil(l)
		if _, err := l.Marshal(); err != ErrBadList {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func FuzzParseList(f *testing.F) {
	f.Add(must.Get(newOffice(f).List.Marshal())(f))
	f.Fuzz(func(t *testing.T, card []byte) {
		if l, err := ParseList(card); err == nil && int(card[0]) == listFormat.Newest && !bytes.Equal(must.Get(l.Marshal())(t), card) {
			t.Error("it has a second encoding")
		}
	})
}

func FuzzOpen(f *testing.F) {
	o := newOffice(f)
	s, a, _, _ := o.begun()
	o.write(a, KindAudience, naming(ana))
	f.Add(o.write(a, KindReply, "a reply").Body)
	f.Add(o.write(s, KindMessage, "a message").Body)
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, th := range []*Thread{s, a} {
			if th.Unseal(o.Trust, Entry{ID: 99, Kind: KindReply, Format: FormatSealed, Body: body}).Verdict.Good() {
				t.Error("it opens under an ID that nobody has sealed")
			}
		}
		wrap, salt := format.SourceWrap(body)
		v, ok := parseEnvelope(body)
		if ok && !(bytes.Equal(v.encode(), body) && bytes.Equal(wrap, v.sourceWrap) && Salt(salt) == v.salt && format.Team(body) == v.team) {
			t.Error("a desk reads it otherwise")
		}
	})
}

// Anyone can encrypt to a team, so the plaintext is a stranger's too.
func FuzzPlaintext(f *testing.F) {
	l := Letter{contents: contents{Text: []byte(naming(ana)), Parents: []Name{{1}}}}
	f.Add(pad(append(l.inner(), make([]byte, 64)...)), uint8(KindAudience))
	o := newOffice(f)
	f.Fuzz(func(t *testing.T, plaintext []byte, kind uint8) {
		l := Letter{kind: Kind(kind), format: FormatStored}
		l.read(1, nil, plaintext)
		signature, ok := l.parseInner(plaintext)
		if !ok || !fits(l.kind, len(l.Text)) {
			return
		}
		if !bytes.Equal(pad(slices.Concat(l.inner(), signature)), plaintext) {
			t.Error("it has a second encoding")
		}
		l.format = FormatSealed
		l.Verdict = Verified
		l.Signer = ana.Identity()
		o.thread(bo).Take(o.Trust, l)
	})
}
