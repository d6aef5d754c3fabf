package sealing

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"example.org/wick/internal/base/version"
)

// The limits of a list. They keep it within a card, but for the keys that follow others.
const (
	MaxTeams    = 16
	MaxEditors  = 144
	MaxTeamName = 48
)

// MaxPersonnel is the most bytes of [Personnel] that desks take.
const MaxPersonnel = 1 << 20

// ListLife is how long a list is made to last. One that claims over a day more is not in date.
const ListLife = 30 * 24 * time.Hour

var (
	listFormat      = version.Format{Name: "key list", Newest: 2}
	personnelFormat = version.Format{Name: "personnel", Newest: 1}
)

var (
	// ErrBadList means that a list breaks its format or its limits.
	ErrBadList = fmt.Errorf("the key list is not sound: it needs team 0, and takes up to %d teams, with names of up to %d bytes, and %d editors",
		MaxTeams, MaxTeamName, MaxEditors)
	// ErrOtherPersonnel means that a list names other personnel, so these may be earlier, later or forged.
	ErrOtherPersonnel = errors.New("the desk's record of the editors is not the one that the key list names: try again in a minute")
)

// A List has the keys to which sources seal, and the editors who may answer. The enrolment key signs it, and it comes with
// the network's view. One that is in a [Trust] must not be changed.
type List struct {
	Address   [32]byte
	Expires   time.Time
	Personnel [32]byte // the SHA-256 of what [Personnel.Marshal] gave
	Teams     []Team   // by number
	Editors   []Listed // by fingerprint
}

// A Team is some editors whom a source may choose. Team 0 is all of them.
type Team struct {
	Number uint16 // never used for another
	Key    PublicKey
	Name   string
}

// Listed is an editor in a list. One who is in no team is former, for good.
type Listed struct {
	Fingerprint Fingerprint
	Teams       []uint16
	// Next, unless it is zero, is the key that a former one's account had after it.
	Next Fingerprint
	// Key is set if the editor is in a team, and is another's Next.
	Key PublicKey
}

// Team returns the team that has a number, unless it is gone.
func (l *List) Team(number uint16) (Team, bool) {
	i := slices.IndexFunc(l.Teams, func(t Team) bool { return t.Number == number })
	if i < 0 {
		return Team{}, false
	}
	return l.Teams[i], true
}

// HasKey reports whether a key is that of one of its teams.
func (l *List) HasKey(id KeyID) bool {
	return slices.ContainsFunc(l.Teams, func(t Team) bool { return t.Key.ID() == id })
}

// Editor returns the editor, present or former, who has a fingerprint.
func (l *List) Editor(f Fingerprint) (Listed, bool) {
	i := slices.IndexFunc(l.Editors, func(e Listed) bool { return e.Fingerprint == f })
	if i < 0 {
		return Listed{}, false
	}
	return l.Editors[i], true
}

// Member reports whether an editor is in a team.
func (l *List) Member(f Fingerprint, team uint16) bool {
	editor, _ := l.Editor(f)
	return slices.Contains(editor.Teams, team)
}

// Members returns the teams of each account in the personnel. One whose key is removed has none. A nil list has no members.
func (l *List) Members(p *Personnel) map[string][]uint16 {
	if l == nil || p == nil {
		return nil
	}
	members := map[string][]uint16{}
	for _, person := range p.Editors {
		listed, _ := l.Editor(person.Identity.Fingerprint())
		members[person.Account] = append(members[person.Account], listed.Teams...)
	}
	return members
}

// Marshal returns the list as a card's text. Its teams and editors may be in any order.
func (l *List) Marshal() ([]byte, error) {
	tooLong := func(t Team) bool { return len(t.Name) > MaxTeamName }
	if len(l.Teams) > MaxTeams || len(l.Editors) > MaxEditors || slices.ContainsFunc(l.Teams, tooLong) {
		return nil, ErrBadList
	}
	teams := slices.SortedFunc(slices.Values(l.Teams), func(a, b Team) int { return cmp.Compare(a.Number, b.Number) })
	b := append(listFormat.Append(nil), l.Address[:]...)
	b = append(order.AppendUint64(b, uint64(l.Expires.Unix())), l.Personnel[:]...)
	b = append(b, byte(len(teams)))
	for _, t := range teams {
		b = append(order.AppendUint16(b, t.Number), t.Key[:]...)
		b = append(append(b, byte(len(t.Name))), t.Name...)
	}
	b = append(b, byte(len(l.Editors)))
	editors := slices.SortedFunc(slices.Values(l.Editors), compareListed)
	for _, e := range editors {
		var bits uint16
		for _, number := range e.Teams {
			i := slices.IndexFunc(teams, func(t Team) bool { return t.Number == number })
			if i < 0 {
				return nil, ErrBadList
			}
			bits |= 1 << i
		}
		b = order.AppendUint16(append(b, e.Fingerprint[:]...), bits)
	}
	b, linked := appendLinks(b, editors)
	if !linked {
		return nil, ErrBadList
	}
	_, err := ParseList(b)
	return b, err
}

func compareListed(a, b Listed) int { return bytes.Compare(a.Fingerprint[:], b.Fingerprint[:]) }

// ParseList reads a card's text, whose signature the caller has checked.
func ParseList(card []byte) (*List, error) {
	rest, err := listFormat.Cut(card)
	if err != nil {
		return nil, err
	}
	r := newReader(rest)
	l := new(List)
	r.Fill(l.Address[:])
	expires := r.number(8)
	r.Require(expires < 1<<40)
	l.Expires = time.Unix(int64(expires), 0).UTC()
	r.Fill(l.Personnel[:])
	for i := range r.count(1, MaxTeams) {
		t := Team{Number: uint16(r.number(2))}
		r.Fill(t.Key[:])
		t.Name = string(r.Bytes(r.count(0, MaxTeamName)))
		r.Require(utf8.ValidString(t.Name))
		r.Require(i == 0 && t.Number == 0 || i > 0 && t.Number > l.Teams[i-1].Number)
		l.Teams = append(l.Teams, t)
	}
	for i := range r.count(0, MaxEditors) {
		e := readListed(r, l.Teams)
		r.Require(i == 0 || compareListed(l.Editors[i-1], e) < 0)
		l.Editors = append(l.Editors, e)
	}
	if version := card[0]; version >= 2 {
		readLinks(r, l.Editors)
	}
	if r.Err() != nil || r.More() {
		return nil, ErrBadList
	}
	return l, nil
}

func readListed(r reader, teams []Team) (e Listed) {
	r.Fill(e.Fingerprint[:])
	bits := r.number(2)
	r.Require(bits>>len(teams) == 0)
	for i, t := range teams {
		if bits&(1<<i) != 0 {
			e.Teams = append(e.Teams, t.Number)
		}
	}
	return e
}

// Personnel is what editors know beyond the list, which has its hash. Sources never get it.
type Personnel struct {
	Editors []Person  `json:"editors"` // every one there has been
	Keys    []TeamKey `json:"keys"`    // every one that each team has had, oldest first
	// Absent has the teams of each account whose key was removed. Its next key joins them.
	Absent map[string][]uint16 `json:"absent,omitempty"`
	// Dormant has the names of the teams whose members are all absent. Those are not in the list.
	Dormant map[uint16]string `json:"dormant,omitempty"`
	// Reserved is the highest number that a team may have had in a list which is lost.
	Reserved uint16 `json:"reserved,omitempty"`
}

// LastTeam returns the highest number that is not free for a new team.
func (p *Personnel) LastTeam() uint16 {
	last := p.Reserved
	for _, key := range p.Keys {
		last = max(last, key.Team)
	}
	return last
}

// A Person is one enrolment of an editor. An account has several if its laptop was replaced.
type Person struct {
	Account  string   `json:"account"`
	Name     string   `json:"name"`
	Identity Identity `json:"identity"`
}

// A TeamKey is a key that a team has had. Only its latest has Members.
type TeamKey struct {
	Team    uint16        `json:"team"`
	Key     PublicKey     `json:"key"`
	Members []Fingerprint `json:"members,omitempty"`
}

// Person returns the editor, present or former, who has a fingerprint.
func (p *Personnel) Person(f Fingerprint) (Person, bool) {
	i := slices.IndexFunc(p.Editors, func(e Person) bool { return e.Identity.Fingerprint() == f })
	if i < 0 {
		return Person{}, false
	}
	return p.Editors[i], true
}

// Marshal returns the bytes that desks store. Their SHA-256 goes in the list.
func (p *Personnel) Marshal() []byte {
	text, _ := json.Marshal(p) // plain structs always encode
	return append(personnelFormat.Append(nil), text...)
}

// ParsePersonnel reads the personnel that a list names, and gives [ErrOtherPersonnel] for any other bytes.
func ParsePersonnel(b []byte, l *List) (*Personnel, error) {
	if sha256.Sum256(b) != l.Personnel {
		return nil, ErrOtherPersonnel
	}
	text, err := personnelFormat.Cut(b)
	if err != nil {
		return nil, err
	}
	p := new(Personnel)
	if err := json.Unmarshal(text, p); err != nil {
		return nil, err
	}
	return p, nil
}

// Trust is all that a program believes about a sealed newsroom. None of it is a desk's word.
type Trust struct {
	Address [32]byte
	// Recovery and Converted are the masthead's.
	Recovery  Identity
	Converted time.Time
	// List is nil if the program has seen none. Personnel is nil at a source.
	List      *List
	Personnel *Personnel
	// Began is when the epoch of the network's view began. It is never a clock's time, which would tell on its owner.
	Began time.Time
}

// InDate reports whether there is a list, and entries may be sealed by it.
func (t *Trust) InDate() bool {
	if t.List == nil || t.List.Address != t.Address {
		return false
	}
	left := t.List.Expires.Sub(t.Began)
	return left > 0 && left <= ListLife+24*time.Hour
}

// Teams returns those that a source may choose. t may be nil.
func (t *Trust) Teams() []Team {
	if t == nil || t.List == nil {
		return nil
	}
	return t.List.Teams
}

func (t *Trust) present(editor Identity) bool {
	return t.InDate() && t.List.Member(editor.Fingerprint(), 0)
}

// RecoveryMark returns what a list has, as one more former editor, to say that a former fingerprint was the recovery key's.
func RecoveryMark(f Fingerprint) Fingerprint { return Fingerprint(hash("former recovery", f[:])) }

func (t *Trust) wasRecovery(signer Identity) bool {
	mark, listed := t.List.Editor(RecoveryMark(signer.Fingerprint()))
	return listed && len(mark.Teams) == 0
}

// knows reports whether an identity is, or has been, an editor's. A full list may have dropped some, and a source has no
// personnel. It then takes any signer for a former editor, since nobody else has been given the key that it opens by.
func (t *Trust) knows(signer Identity) bool {
	if t.List == nil || t.List.Address != t.Address {
		return false
	}
	_, listed := t.List.Editor(signer.Fingerprint())
	if t.Personnel == nil {
		return listed || len(t.List.Editors) == MaxEditors
	}
	return listed || slices.ContainsFunc(t.Personnel.Editors, func(p Person) bool { return p.Identity == signer })
}
