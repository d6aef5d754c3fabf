package sealing

import (
	"crypto/sha256"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
)

func keysOf(name string) *Keys { return Seed(sha256.Sum256([]byte(name))).Keys() }

var (
	ana    = keysOf("ana")
	bo     = keysOf("bo")
	cy     = keysOf("cy")
	dee    = keysOf("dee")
	safe   = keysOf("safe")
	desk   = keysOf("desk")
	source = keysOf("source")
	other  = keysOf("another source")
	epoch  = time.Unix(1_800_000_000, 0).UTC()
)

// An office is a newsroom's keys. Team 0 starts as ana, bo and cy, and team 5 as cy.
type office struct {
	*Trust
	t     testing.TB
	held  map[*Keys]map[KeyID]*Keys
	lists int
	ids   EntryID
}

func newOffice(t testing.TB) *office {
	o := &office{t: t, held: map[*Keys]map[KeyID]*Keys{}}
	o.Trust = &Trust{Address: [32]byte{1}, Recovery: safe.Identity(), Began: epoch}
	o.publish(map[uint16][]*Keys{0: {ana, bo, cy}, 5: {cy}})
	return o
}

// publish gives each team a new key. Whoever is in none is former, but for dee, who is unknown until enrolled.
func (o *office) publish(teams map[uint16][]*Keys) {
	o.lists++
	list := &List{Address: o.Address, Expires: o.Began.Add(ListLife)}
	joined := map[*Keys][]uint16{ana: nil, bo: nil, cy: nil}
	for number, members := range teams {
		key := Seed{byte(o.lists), byte(number)}.Keys()
		list.Teams = append(list.Teams, Team{number, key.Identity().Key(), "a team"})
		o.give(safe, key)
		for _, member := range members {
			joined[member] = append(joined[member], number)
			o.give(member, key)
		}
	}
	for editor, numbers := range joined {
		list.Editors = append(list.Editors, Listed{Fingerprint: editor.Identity().Fingerprint(), Teams: numbers})
	}
	o.List = must.Get(ParseList(must.Get(list.Marshal())(o.t)))(o.t)
}

func (o *office) give(to, key *Keys) {
	if o.held[to] == nil {
		o.held[to] = map[KeyID]*Keys{}
	}
	o.held[to][key.id] = key
}

func (o *office) thread(k *Keys) *Thread { return o.threadOf(k, 1) }

func (o *office) threadOf(k *Keys, conversation byte) *Thread {
	role := Editor
	switch k {
	case source, other:
		return NewThread(k, Source, [16]byte{}, nil)
	case safe:
		role = Recovery
	}
	return NewThread(k, role, [16]byte{conversation}, func(id KeyID) *Keys { return o.held[k][id] })
}

func (o *office) plain(kind Kind, text string) Entry {
	o.ids++
	e := Entry{ID: o.ids, Kind: kind, Body: []byte(text)}
	if kind == KindDocument {
		e.File = &File{Size: 1000, Hash: [32]byte{7}, Sealed: true}
	}
	return e
}

// write seals an entry, which the desk then files.
func (o *office) write(th *Thread, kind Kind, text string) Entry {
	o.t.Helper()
	sealed := must.Get(th.Seal(o.Trust, o.plain(kind, text)))(o.t)[0]
	th.Take(o.Trust, sealed.Letter)
	return sealed.Entry
}

// forge seals whatever a key's holder likes, past the checks of Seal.
func (o *office) forge(k *Keys, kind Kind, text string, change func(*Letter)) Entry {
	th := NewThread(k, Editor, [16]byte{1}, nil)
	th.Source = source.Identity()
	l := Letter{kind: kind, contents: contents{Text: []byte(text), Signer: k.Identity(), Anchor: source.Identity().Fingerprint()}}
	if change != nil {
		change(&l)
	}
	return must.Get(th.seal(o.Trust, o.plain(kind, text), l))(o.t).Entry
}

func naming(editors ...*Keys) string {
	var named []Identity
	for _, k := range editors {
		named = append(named, k.Identity())
	}
	return string(AudienceText(named))
}

// want has each thread open an entry, and returns what the last made of it.
func (o *office) want(verdict Verdict, e Entry, threads ...*Thread) (opened Opened) {
	o.t.Helper()
	for i, th := range threads {
		opened = th.Open(o.Trust, e)
		if opened.Verdict != verdict {
			o.t.Errorf("reader %d finds it %v, and not %v", i, opened.Verdict, verdict)
		}
		if (verdict == Forged || verdict == NoKey) && (opened.Text != nil || opened.Name != Name{} || opened.Key != EntryKey{}) {
			o.t.Errorf("reader %d is given %+v", i, opened)
		}
	}
	return opened
}

// begun returns the threads of a conversation whose source has sent one message to all editors.
func (o *office) begun() (s, a, b, c *Thread) {
	s = o.thread(source)
	a = o.thread(ana)
	b = o.thread(bo)
	c = o.thread(cy)
	o.want(Verified, o.write(s, KindMessage, "a tip"), a, b, c)
	return s, a, b, c
}
