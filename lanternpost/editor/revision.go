package editor

// A revision is the next key list, while it is being made. This file has no I/O.

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

type revision struct {
	serial    uint64 // of the list that it follows
	list      *sealing.List
	personnel *sealing.Personnel
	seats     int // in the list that it follows
	// rekey gives every team a new key, and not only those whose members have changed.
	rekey bool
	// wraps are to be stored before it is published, and seeds are those of this editor's own teams.
	wraps []filing.Wrap
	seeds []teamSeed
}

// firstRevision has team 0, with no key and no members.
func firstRevision() *revision {
	return &revision{list: &sealing.List{Teams: []sealing.Team{{}}}, personnel: new(sealing.Personnel), rekey: true}
}

// following returns a revision that changes nothing yet.
func following(e edition) (*revision, error) {
	list, err := sealing.ParseList(e.List)
	if err != nil {
		return nil, err
	}
	personnel, err := sealing.ParsePersonnel(e.Personnel, list)
	return &revision{serial: e.Serial, list: list, personnel: personnel, seats: seats(list)}, err
}

// seats counts each editor once for each of their teams.
func seats(list *sealing.List) (n int) {
	for _, editor := range list.Editors {
		n += len(editor.Teams)
	}
	return n
}

// roomToRemove is kept free in the personnel. It has a key of under 100 bytes for each seat that a list can have.
const roomToRemove = 100 * sealing.MaxTeams * sealing.MaxEditors

var errHistoryFull = errors.New("the newsroom's record of its editors is full, so editors can now only be removed")

func (r *revision) present() []sealing.Person { return present(r.list, r.personnel) }

// setTeams lists a key with these teams, or with none as former.
func (r *revision) setTeams(key sealing.Identity, teams []uint16) {
	listed := sealing.Listed{Fingerprint: key.Fingerprint(), Teams: teams}
	r.list.Editors = slices.DeleteFunc(r.list.Editors, func(e sealing.Listed) bool { return e.Fingerprint == listed.Fingerprint })
	r.list.Editors = append(r.list.Editors, listed)
}

func (r *revision) teamsOf(key sealing.Identity) []uint16 {
	listed, _ := r.list.Editor(key.Fingerprint())
	return slices.Clone(listed.Teams)
}

// add enrols an editor in some teams, and in those that their account had when its last key was removed.
func (r *revision) add(editor sealing.Person, teams []uint16) {
	r.personnel.Editors = slices.DeleteFunc(r.personnel.Editors, func(e sealing.Person) bool { return e.Identity == editor.Identity })
	r.personnel.Editors = append(r.personnel.Editors, editor)
	r.setTeams(editor.Identity, slices.Concat(teams, r.endAbsence(editor.Account)))
}

// teamCalled returns the index of a team that sources can choose, or -1.
func (r *revision) teamCalled(name string) int {
	return slices.IndexFunc(r.list.Teams, func(t sealing.Team) bool { return t.Name == name && t.Number != 0 })
}

// setTeam makes a team or changes its members. With none it ends the team, whose number is never used again.
func (r *revision) setTeam(name string, members []sealing.Person) {
	i := r.teamCalled(name)
	if i < 0 {
		i = len(r.list.Teams)
		team := sealing.Team{Number: r.personnel.LastTeam() + 1, Name: name}
		r.list.Teams = append(r.list.Teams, team)
	}
	number := r.list.Teams[i].Number
	r.dismissAbsent(r.list.Teams[i])
	for _, editor := range r.present() {
		teams := slices.DeleteFunc(r.teamsOf(editor.Identity), func(t uint16) bool { return t == number })
		if slices.Contains(members, editor) {
			teams = append(teams, number)
		}
		r.setTeams(editor.Identity, teams)
	}
	if len(members) == 0 {
		r.list.Teams = slices.Delete(r.list.Teams, i, i+1)
	}
}

// remove makes an editor former, and takes off the list the teams that had no other member: sources must not be offered those.
func (r *revision) remove(editor sealing.Person) {
	teams := r.teamsOf(editor.Identity)
	r.setTeams(editor.Identity, nil)
	r.beginAbsence(editor.Account, teams)
}

func (r *revision) members(team uint16) []sealing.Person {
	return slices.DeleteFunc(r.present(), func(e sealing.Person) bool { return !r.list.Member(e.Identity.Fingerprint(), team) })
}

func (r *revision) wrap(address wick.Address, seed sealing.Seed, to sealing.Identity) error {
	w, err := wrapTo(address, seed, to)
	r.wraps = append(r.wraps, w)
	return err
}

func wrapTo(address [32]byte, seed sealing.Seed, to sealing.Identity) (filing.Wrap, error) {
	sealed, err := sealing.WrapTeam(address, seed, to)
	return filing.Wrap{Key: seed.Keys().Identity().Key().ID(), To: to.Fingerprint(), Sealed: sealed}, err
}

// rotate gives a team a new key, unless it has one that was made for these very members.
func (r *revision) rotate(t *sealing.Trust, team *sealing.Team, me sealing.Identity) error {
	recipients := []sealing.Identity{t.Recovery}
	var members []sealing.Fingerprint
	for _, editor := range r.members(team.Number) {
		recipients = append(recipients, editor.Identity)
		members = append(members, editor.Identity.Fingerprint())
	}
	fits := func(k sealing.TeamKey) bool { return k.Key == team.Key && slices.Equal(k.Members, members) }
	if !r.rekey && slices.ContainsFunc(r.personnel.Keys, fits) {
		return nil
	}
	for i, old := range r.personnel.Keys {
		if old.Team == team.Number {
			r.personnel.Keys[i].Members = nil
		}
	}
	seed := newTeamSeed(team.Number)
	team.Key = seed.Keys().Identity().Key()
	r.personnel.Keys = append(r.personnel.Keys, sealing.TeamKey{Team: team.Number, Key: team.Key, Members: members})
	if slices.Contains(recipients, me) {
		r.seeds = append(r.seeds, teamSeed{team.Key.ID(), seed})
	}
	for _, to := range recipients {
		if err := r.wrap(t.Address, seed, to); err != nil {
			return err
		}
	}
	return nil
}

// fitFormer marks the former recovery keys, which are those that the personnel lack. If the list is then
// too long, the oldest keys of editors who have left make way, then those of the others, and then the recovery keys.
func (r *revision) fitFormer() {
	var editors, others, marks []sealing.Fingerprint
	for _, editor := range r.personnel.Editors {
		editors = append(editors, editor.Identity.Fingerprint())
	}
	for _, e := range r.list.Editors {
		if !slices.Contains(editors, e.Fingerprint) {
			others = append(others, e.Fingerprint)
			marks = append(marks, sealing.RecoveryMark(e.Fingerprint))
		}
	}
	for i, mark := range marks {
		if !slices.Contains(marks, others[i]) && !slices.Contains(others, mark) {
			r.list.Editors = append(r.list.Editors, sealing.Listed{Fingerprint: mark})
		}
	}
	keyed := accountsOf(r.present())
	departed := slices.DeleteFunc(slices.Clone(editors), func(f sealing.Fingerprint) bool {
		person, _ := r.personnel.Person(f)
		return slices.Contains(keyed, person.Account)
	})
	for _, f := range slices.Concat(departed, editors, marks, others) {
		if len(r.list.Editors) > sealing.MaxEditors {
			r.list.Editors = slices.DeleteFunc(r.list.Editors, func(e sealing.Listed) bool { return len(e.Teams) == 0 && e.Fingerprint == f })
		}
	}
}

// A link takes so many bytes of a card, and so many more if it leads to a present key.
const (
	linkSize    = 2
	linkKeySize = len(sealing.PublicKey{})
)

// link has each listed key of an account lead to the next, and the last to its present one. If the card has no room for all,
// the latest have it.
func (r *revision) link() {
	listed := map[sealing.Fingerprint]*sealing.Listed{}
	for i, e := range r.list.Editors {
		r.list.Editors[i] = sealing.Listed{Fingerprint: e.Fingerprint, Teams: e.Teams}
		listed[e.Fingerprint] = &r.list.Editors[i]
	}
	unlinked := *r.list
	unlinked.Expires = time.Unix(0, 0)
	card, _ := unlinked.Marshal() // what is wrong with it is told when it is signed
	room := wick.MaxCard - len(card)
	later := map[string]sealing.Person{}
	for _, editor := range r.present() {
		later[editor.Account] = editor
	}
	for _, editor := range slices.Backward(r.personnel.Editors) {
		former := listed[editor.Identity.Fingerprint()]
		if former == nil || len(former.Teams) > 0 {
			continue
		}
		person, followed := later[editor.Account]
		later[editor.Account] = editor
		if !followed {
			continue
		}
		next := listed[person.Identity.Fingerprint()]
		room -= linkSize + min(len(next.Teams), 1)*linkKeySize
		if room < 0 {
			return
		}
		former.Next = next.Fingerprint
		if len(next.Teams) > 0 {
			next.Key = person.Identity.Key()
		}
	}
}

// sign completes the revision.
func (r *revision) sign(t *sealing.Trust, s *secrets, me sealing.Identity) (e edition, err error) {
	keys := len(r.personnel.Keys)
	// The list that it follows may offer a team that has nobody.
	r.list.Teams = slices.DeleteFunc(r.list.Teams, func(t sealing.Team) bool { return t.Number != 0 && len(r.members(t.Number)) == 0 })
	for i := range r.list.Teams {
		if err := r.rotate(t, &r.list.Teams[i], me); err != nil {
			return e, err
		}
	}
	r.fitFormer()
	r.link()

	e = edition{Serial: r.serial + 1, Personnel: r.personnel.Marshal(), Recovery: t.Recovery}
	grows := len(r.personnel.Keys) > keys && seats(r.list) >= r.seats && !r.rekey
	if grows && len(e.Personnel) > sealing.MaxPersonnel-roomToRemove {
		return e, errHistoryFull
	}
	r.list.Address = t.Address
	r.list.Expires = t.Began.Add(sealing.ListLife)
	r.list.Personnel = sha256.Sum256(e.Personnel)
	e.List, err = r.list.Marshal()
	if err == nil {
		e.Signed = wick.SignDelegated(s.signer(), e.Serial, e.List)
	}
	return e, err
}
