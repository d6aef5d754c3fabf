package editor

// A model of who may read. It draws acts, does them with the real key list, threads and safe, and
// tries every message with every key that there has been. It has no desk and no device.

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

var stories = flag.Int("stories", 12, "how many sequences of acts TestWhoMayRead draws")

type deed struct {
	do, who string
	some    []string
	team    string
}

func drawDeed(r *rand.Rand) deed {
	pick := func(among ...string) string { return among[r.IntN(len(among))] }
	staff := []string{"kim", "lena", "omar"}
	d := deed{who: pick(staff...), team: pick("Courts", "Sport")}
	d.do = pick("enrol", "enrol", "enrol", "remove", "staff", "staff", "restrict", "restrict", "write", "write", "write", "return", "hand over", "new enrolment key", "new recovery key", "lapse")
	d.some = slices.DeleteFunc(staff, func(string) bool { return r.IntN(2) == 0 })
	return d
}

// rules say who may read, by account. They share no code with the product.
type rules struct {
	keyed map[string]bool
	teams map[string]*[]string // by name
	// chosen is the conversation's team, or nil for all editors. named is nil unless it is restricted.
	chosen *[]string
	named  map[string]bool
}

func (m *rules) staffed(team *[]string) bool {
	return team != nil && slices.ContainsFunc(*team, func(account string) bool { return m.keyed[account] })
}

func (m *rules) member(account string) bool {
	return m.keyed[account] && (m.chosen == nil || slices.Contains(*m.chosen, account))
}

func (m *rules) readers() (accounts []string) {
	for _, account := range slices.Sorted(maps.Keys(m.keyed)) {
		if m.member(account) && (m.named == nil || m.named[account]) {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// A story is a newsroom with one conversation. mara enrols.
type story struct {
	t *testing.T
	rules
	trust    sealing.Trust
	enroller secrets
	safes    []sealing.Seed
	laptops  map[string]*sealing.Keys                                // each account's latest
	held     map[sealing.Fingerprint]map[sealing.KeyID]*sealing.Keys // the teams' keys that each key has been given
	keys     map[sealing.Fingerprint]*sealing.Keys
	codename *sealing.Keys
	source   *sealing.Thread
	log      []sealing.Entry
}

func newStory(t *testing.T) *story {
	s := &story{
		t: t, rules: rules{keyed: map[string]bool{}, teams: map[string]*[]string{}}, codename: sealing.NewSeed().Keys(),
		laptops: map[string]*sealing.Keys{}, held: map[sealing.Fingerprint]map[sealing.KeyID]*sealing.Keys{}, keys: map[sealing.Fingerprint]*sealing.Keys{},
	}
	s.trust.Began = time.Unix(1_800_000_000, 0)
	s.enroller.Enrolment = sealing.NewSeed()
	s.source = sealing.NewThread(s.codename, sealing.Source, lanternpost.ID{}, nil)
	s.newSafe()
	r := firstRevision()
	s.enrol(r, "mara")
	s.publish(r)
	return s
}

func (s *story) note(seed sealing.Seed) *sealing.Keys {
	keys := seed.Keys()
	s.keys[keys.Identity().Fingerprint()] = keys
	return keys
}

func (s *story) newSafe() {
	seed := sealing.NewSeed()
	s.safes = append(s.safes, seed)
	s.trust.Recovery = s.note(seed).Identity()
}

func (s *story) person(account string) sealing.Person {
	return sealing.Person{Account: account, Name: account, Identity: s.laptops[account].Identity()}
}

func (s *story) enrol(r *revision, account string) {
	if s.keyed[account] {
		r.remove(s.person(account))
	}
	s.laptops[account] = s.note(sealing.NewSeed())
	r.add(s.person(account), []uint16{0})
	s.keyed[account] = true
}

func (s *story) publish(r *revision) {
	e := must.Get(r.sign(&s.trust, &s.enroller, s.laptops["mara"].Identity()))(s.t)
	s.enroller.Verified = e
	s.enroller.Wraps = append(s.enroller.Wraps, r.wraps...)
	published := must.Get(following(e))(s.t)
	s.trust.List = published.list
	s.trust.Personnel = published.personnel
	for _, w := range r.wraps {
		i := slices.IndexFunc(r.list.Teams, func(team sealing.Team) bool { return team.Key.ID() == w.Key })
		seed := must.Get(s.keys[w.To].UnwrapTeam(s.trust.Address, r.list.Teams[i].Key, w.Sealed))(s.t)
		s.held[w.To] = with(s.held[w.To], w.Key, seed.Keys())
	}
}

func (s *story) thread(keys *sealing.Keys) *sealing.Thread {
	held := s.held[keys.Identity().Fingerprint()]
	return sealing.NewThread(keys, sealing.Editor, lanternpost.ID{1}, func(id sealing.KeyID) *sealing.Keys { return held[id] })
}

func (s *story) file(e sealing.Entry) {
	s.log = append(s.log, e)
	s.source.Open(&s.trust, e)
}

func (s *story) seal(thread *sealing.Thread, kind sealing.Kind, text []byte) sealing.Entry {
	e := must.Get(thread.Seal(&s.trust, sealing.Entry{ID: sealing.EntryID(len(s.log) + 1), Kind: kind, Body: text}))(s.t)[0].Entry
	s.file(e)
	return e
}

// revise does the deeds that change the key list.
func (s *story) revise(d deed) {
	r := must.Get(following(s.enroller.Verified))(s.t)
	switch d.do {
	case "enrol":
		s.enrol(r, d.who)
	case "remove":
		if s.keyed[d.who] {
			r.remove(s.person(d.who))
		}
		s.keyed[d.who] = false
	case "staff":
		if old := s.teams[d.team]; !s.staffed(old) {
			s.teams[d.team] = new([]string)
			if old != nil {
				*old = nil
			}
		}
		*s.teams[d.team] = d.some
		var members []sealing.Person
		for _, account := range d.some {
			members = append(members, s.person(account))
		}
		r.setTeam(d.team, members)
	case "new enrolment key":
		s.enroller.Enrolment = sealing.NewSeed()
		r = must.Get(s.enroller.succeeding(filing.KeyStore{}, ""))(s.t)
	case "new recovery key":
		r.setTeams(s.trust.Recovery, nil)
		r.rekey = true
		s.newSafe()
	}
	s.publish(r)
}

// write returns what is wrong with the readers of the source's next message.
func (s *story) write(team string) string {
	if len(s.log) == 0 && s.staffed(s.teams[team]) {
		s.chosen = s.teams[team]
		r := revision{list: s.trust.List}
		s.source.Team = r.list.Teams[r.teamCalled(team)].Number
	}
	e := s.seal(s.source, sealing.KindMessage, []byte("tip"))
	want := s.readers()
	if !s.trust.Began.Before(s.trust.List.Expires) {
		want = nil
	}
	var got []string
	bySafe := false
	for fingerprint, keys := range s.keys {
		person, isEditor := s.trust.Personnel.Person(fingerprint)
		switch {
		case s.thread(keys).Unseal(&s.trust, e).Text == nil:
		case !isEditor:
			bySafe = keys.Identity() == s.trust.Recovery
		case keys == s.laptops[person.Account]:
			got = append(got, person.Account)
		default:
			got = append(got, "a lost laptop")
		}
	}
	slices.Sort(got)
	if !slices.Equal(got, want) || !bySafe {
		return fmt.Sprintf("%v read it, and not %v; the safe does: %t", got, want, bySafe)
	}
	return ""
}

func (s *story) restrict(d deed) {
	if len(s.log) == 0 || !slices.Contains(s.readers(), d.who) {
		return
	}
	var named []sealing.Identity
	s.named = nil
	for _, account := range d.some {
		if s.member(account) {
			s.named = with(s.named, account, true)
			named = append(named, s.laptops[account].Identity())
		}
	}
	state := s.source.State
	state.Source = s.codename.Identity()
	state.Anchor = state.Source.Fingerprint()
	s.seal(s.thread(s.laptops[d.who]).With(state), sealing.KindAudience, sealing.AudienceText(named))
}

func (s *story) handOver(heir string) {
	if len(s.log) == 0 || len(s.readers()) > 0 || !s.keyed[heir] {
		return
	}
	editor := s.laptops[heir].Identity()
	asked := request{Format: requestFormat, Editor: editor, Recovery: s.trust.Recovery, List: s.enroller.Verified.Signed, Personnel: s.enroller.Verified.Personnel}
	asked.Conversations = []requested{{ID: lanternpost.ID{1}, Entries: s.log}}
	asked.Wraps = s.enroller.Wraps
	safe := Safe{Keys: s.safes, Enrolment: s.enroller.delegate(), Code: codeOf(s.trust.Address, editor, heir), HandOver: true, Now: s.trust.Began}
	file, _, err := safe.Answer(encoded(asked))
	var a answer
	must.Succeed(s.t, decode(must.Get(file, err)(s.t), &a, &a.Format, answerFormat))
	for _, m := range a.Conversations[0].Messages {
		if m.Kind == lanternpost.Audience {
			s.file(sealing.Entry{ID: sealing.EntryID(m.Entry), Kind: sealing.KindAudience, Format: sealing.FormatSealed, Body: m.Text})
		}
	}
	if !s.member(heir) {
		s.chosen = nil
	}
	s.named = map[string]bool{heir: true}
}

// tell returns the first thing that goes wrong.
func tell(t *testing.T, deeds []deed) (wrong string) {
	s := newStory(t)
	for _, d := range deeds {
		d.some = slices.DeleteFunc(slices.Clone(d.some), func(account string) bool { return !s.keyed[account] })
		switch d.do {
		case "write":
			wrong = s.write(d.team)
		case "lapse":
			s.trust.Began = s.trust.List.Expires
			wrong = s.write(d.team)
			s.revise(d)
		case "restrict":
			s.restrict(d)
		case "hand over":
			s.handOver(d.who)
		case "return":
			s.source = sealing.NewThread(s.codename, sealing.Source, lanternpost.ID{}, nil)
			for _, e := range s.log {
				s.source.Open(&s.trust, e)
			}
			wrong = s.write(d.team)
		default:
			s.revise(d)
		}
		if wrong != "" {
			break
		}
	}
	return wrong
}

func TestWhoMayRead(t *testing.T) {
	for seed := range *stories {
		r := rand.New(rand.NewPCG(uint64(seed), 0))
		deeds := make([]deed, 60)
		for i := range deeds {
			deeds[i] = drawDeed(r)
		}
		if tell(t, deeds) == "" {
			continue
		}
		for i := len(deeds) - 1; i >= 0; i-- {
			if fewer := slices.Delete(slices.Clone(deeds), i, i+1); tell(t, fewer) != "" {
				deeds = fewer
			}
		}
		t.Fatalf("seed %d: after %v, %s", seed, deeds, tell(t, deeds))
	}
}
