package rig

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/sealing"
)

// An Office has every key of a sealed newsroom, and stands in for the safe and for the editors' programs.
type Office struct {
	Enrolment ed25519.PrivateKey
	Recovery  sealing.Seed
	// Trust is replaced by each [Office.Publish].
	Trust *sealing.Trust

	rig     *Rig
	serial  uint64
	editors map[string]*Editor
}

// SealMessages signs a masthead under which messages are sealed, restarts a node, and waits until sources see that.
// There is no key list yet. A newsroom that is converted has run unsealed until today.
func (r *Rig) SealMessages(converted bool) *Office {
	r.t.Helper()
	public, private, _ := ed25519.GenerateKey(nil)
	o := &Office{Enrolment: private, Recovery: sealing.NewSeed(), rig: r, editors: map[string]*Editor{}}
	o.Trust = &sealing.Trust{Address: r.Address, Recovery: o.Recovery.Keys().Identity(), Personnel: new(sealing.Personnel), Began: time.Now()}
	if converted {
		o.Trust.Converted = newsroom.DayOf(time.Now())
	}
	masthead := lanternpost.Masthead{Name: "The Daily Example", Sealing: &lanternpost.Sealing{Recovery: o.Trust.Recovery, Converted: o.Trust.Converted}}
	card := must.Get(masthead.Marshal())(r.t)
	must.Succeed(r.t, intake.SignCardAndDelegate(r.KeyFile(), card, [32]byte(public)))
	r.Restart(0)
	r.awaitCard(r.Address, card)
	r.awaitRooms((*newsroom.Newsroom).Sealed)
	return o
}

func (r *Rig) awaitRooms(ready func(*newsroom.Newsroom) bool) {
	testnet.Eventually(r.t, "each node has what was published", func() bool {
		return !slices.ContainsFunc(r.Rooms, func(room *newsroom.Newsroom) bool { return room != nil && !ready(room) })
	})
}

// Publish gives new keys to some teams, of which 0 must be one, and waits until sources see the list. It names the members by account.
func (o *Office) Publish(teams map[uint16][]string) {
	r := o.rig
	r.t.Helper()
	signed, personnel, wraps := o.NextList(teams)
	must.Succeed(r.t, r.Rooms[0].AddToKeyStore(r.t.Context(), filing.KeyStore{Wraps: wraps}))
	must.Succeed(r.t, r.Rooms[0].PublishList(r.t.Context(), signed, personnel))
	r.awaitCard([32]byte(o.Enrolment[ed25519.SeedSize:]), must.Get(o.Trust.List.Marshal())(r.t))
	r.awaitRooms(func(room *newsroom.Newsroom) bool {
		store, _ := room.KeyStore(r.t.Context())
		return room.Node().Card().DelegatedSerial == o.serial && slices.Equal(store.List, signed)
	})
}

// NextList is Publish, but gives nothing to the newsroom.
func (o *Office) NextList(teams map[uint16][]string) (signed, personnel []byte, wraps []filing.Wrap) {
	t := o.rig.t
	list := &sealing.List{Address: o.rig.Address, Expires: time.Now().Add(sealing.ListLife)}
	people := &sealing.Personnel{Keys: slices.Clone(o.Trust.Personnel.Keys)}
	joined := map[string][]uint16{}
	for _, number := range slices.Sorted(maps.Keys(teams)) {
		seed := sealing.NewSeed()
		keys := seed.Keys()
		key := sealing.TeamKey{Team: number, Key: keys.Identity().Key()}
		for _, account := range teams[number] {
			member := o.Editor(account)
			member.teams[key.Key.ID()] = keys
			to := member.Keys.Identity()
			joined[account] = append(joined[account], number)
			key.Members = append(key.Members, to.Fingerprint())
			wraps = append(wraps, filing.Wrap{Key: key.Key.ID(), To: to.Fingerprint(), Sealed: must.Get(sealing.WrapTeam(o.rig.Address, seed, to))(t)})
		}
		list.Teams = append(list.Teams, sealing.Team{Number: number, Key: key.Key, Name: fmt.Sprint("team ", number)})
		people.Keys = append(people.Keys, key)
	}
	for account, e := range o.editors {
		list.Editors = append(list.Editors, sealing.Listed{Fingerprint: e.Keys.Identity().Fingerprint(), Teams: joined[account]})
		people.Editors = append(people.Editors, sealing.Person{Account: account, Name: account, Identity: e.Keys.Identity()})
	}
	personnel = people.Marshal()
	list.Personnel = sha256.Sum256(personnel)
	text := must.Get(list.Marshal())(t)
	trust := *o.Trust
	trust.List = must.Get(sealing.ParseList(text))(t)
	trust.Personnel = people
	o.Trust = &trust
	o.serial++
	return wick.SignDelegated(o.Enrolment, o.serial, text), personnel, wraps
}

// An Editor remembers no conversation, and reads each afresh.
type Editor struct {
	Account string
	Keys    *sealing.Keys
	// Node is the one that it asks.
	Node int

	office *Office
	teams  map[sealing.KeyID]*sealing.Keys
}

// Editor returns an account's, which is enrolled by the next list that has it in a team.
func (o *Office) Editor(account string) *Editor {
	if o.editors[account] == nil {
		o.editors[account] = &Editor{Account: account, Keys: sealing.NewSeed().Keys(), office: o, teams: map[sealing.KeyID]*sealing.Keys{}}
	}
	return o.editors[account]
}

// Context returns one in which requests are the editor's.
func (e *Editor) Context() context.Context { return newsroom.As(e.office.rig.t.Context(), e.Account) }

// Read opens a conversation's entries, and returns each as "verdict: text".
func (e *Editor) Read(id lanternpost.ID) []string {
	_, opened := e.open(id)
	return opened
}

func (e *Editor) open(id lanternpost.ID) (th *sealing.Thread, opened []string) {
	r := e.office.rig
	r.t.Helper()
	th = sealing.NewThread(e.Keys, sealing.Editor, id, func(key sealing.KeyID) *sealing.Keys { return e.teams[key] })
	if hello := must.Get(r.Rooms[e.Node].Look(e.Context(), id))(r.t).Introduction; hello.ID != 0 {
		th.Open(e.office.Trust, sealing.Entry{ID: sealing.EntryID(hello.ID), Kind: sealing.KindIntroduction, Format: sealing.FormatSealed, Body: hello.Body})
	}
	for _, entry := range must.Get(r.Rooms[e.Node].History(e.Context(), id))(r.t) {
		if o := th.Open(e.office.Trust, entry.Travelled()); entry.Kind != lanternpost.Audience && entry.Kind != lanternpost.Share {
			opened = append(opened, fmt.Sprintf("%v: %s", o.Verdict, o.Text))
		}
	}
	return th, opened
}

// Write files a reply or a note.
func (e *Editor) Write(id lanternpost.ID, kind lanternpost.Kind, text string) {
	e.office.rig.t.Helper()
	must.Get(e.office.rig.Rooms[e.Node].Send(e.Context(), id, e.Seal(id, kind, []byte(text))))(e.office.rig.t)
}

// Restrict files an audience entry, with the desk's own restriction.
func (e *Editor) Restrict(id lanternpost.ID, accounts ...string) {
	e.office.rig.t.Helper()
	var named []sealing.Identity
	for _, account := range accounts {
		named = append(named, e.office.Editor(account).Keys.Identity())
	}
	m := e.Seal(id, lanternpost.Audience, sealing.AudienceText(named))
	m.Editors = &accounts
	must.Get(e.office.rig.Rooms[e.Node].Send(e.Context(), id, m))(e.office.rig.t)
}

// Seal returns the editor's next message in a conversation.
func (e *Editor) Seal(id lanternpost.ID, kind lanternpost.Kind, text []byte) newsroom.Message {
	e.office.rig.t.Helper()
	th, _ := e.open(id)
	m := newsroom.Message{ID: rand.Text(), Author: e.Account, Note: kind == lanternpost.Note}
	if kind == lanternpost.Audience || kind == lanternpost.Share {
		m.Kind = kind
	}
	plain := sealing.Entry{ID: e.Keys.EntryID(id, kind.Sealed(), m.ID, text), Kind: kind.Sealed(), Body: text}
	m.Entry = lanternpost.EntryID(plain.ID)
	m.Text = must.Get(th.Seal(e.office.Trust, plain))(e.office.rig.t)[0].Entry.Body
	return m
}
