package lab

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/sealing"
)

// An office has the keys of a run's editors, who are all in one team. They follow from the plan's token.
type office struct {
	trust     sealing.Trust
	enrolment ed25519.PrivateKey
	team      *sealing.Keys
	editors   [staff]*sealing.Keys
}

// A publication is a key list as the desk takes it.
type publication struct{ Signed, Personnel []byte }

// An acquaintance is what an editor needs to answer a source. A real one's program would take it from the desk's changes.
type acquaintance struct {
	ID    lanternpost.ID // zero until the conversation can be answered
	Entry sealing.Entry  // one that the source has sealed, in a sealed newsroom
}

func (l *Layout) office() *office {
	seed := func(name string) sealing.Seed { return sha256.Sum256([]byte(l.Token + " " + name)) }
	enrolment := seed("enrolment")
	o := &office{enrolment: ed25519.NewKeyFromSeed(enrolment[:]), team: seed("team").Keys()}
	key := sealing.TeamKey{Key: o.team.Identity().Key()}
	list := &sealing.List{Address: l.Service, Expires: time.Now().Add(sealing.ListLife), Teams: []sealing.Team{{Key: key.Key}}}
	personnel := new(sealing.Personnel)
	for i := range o.editors {
		name := "editor-" + strconv.Itoa(i)
		o.editors[i] = seed(name).Keys()
		identity := o.editors[i].Identity()
		key.Members = append(key.Members, identity.Fingerprint())
		list.Editors = append(list.Editors, sealing.Listed{Fingerprint: identity.Fingerprint(), Teams: []uint16{0}})
		personnel.Editors = append(personnel.Editors, sealing.Person{Account: name, Name: name, Identity: identity})
	}
	slices.SortFunc(list.Editors, func(a, b sealing.Listed) int { return slices.Compare(a.Fingerprint[:], b.Fingerprint[:]) })
	personnel.Keys = []sealing.TeamKey{key}
	list.Personnel = sha256.Sum256(personnel.Marshal())
	o.trust = sealing.Trust{Address: l.Service, Recovery: seed("recovery").Keys().Identity(), List: list, Personnel: personnel, Began: time.Now()}
	return o
}

// signMasthead has the root say that messages are sealed.
func (o *office) signMasthead(rootFile string) error {
	card, err := lanternpost.Masthead{Sealing: &lanternpost.Sealing{Recovery: o.trust.Recovery}}.Marshal()
	if err != nil {
		return err
	}
	return intake.SignCardAndDelegate(rootFile, card, [ed25519.PublicKeySize]byte(o.enrolment.Public().(ed25519.PublicKey)))
}

func (o *office) publication() publication {
	text, _ := o.trust.List.Marshal() // it is well within the limits
	return publication{wick.SignDelegated(o.enrolment, 1, text), o.trust.Personnel.Marshal()}
}

// meet begins an editor's side of a conversation, and returns what its source's entry says.
func (o *office) meet(editor int, a acquaintance) (*sealing.Thread, sealing.Opened) {
	thread := sealing.NewThread(o.editors[editor], sealing.Editor, a.ID, func(key sealing.KeyID) *sealing.Keys {
		if key != o.team.Identity().Key().ID() {
			return nil
		}
		return o.team
	})
	return thread, thread.Open(&o.trust, a.Entry)
}

// open is the record's Opener. An intake node cannot read what it records, and must not be charged for that.
func (o *office) open(sealed []byte) (text []byte, ok bool) {
	var a acquaintance
	err := json.Unmarshal(sealed, &a.Entry)
	_, opened := o.meet(0, a)
	return opened.Text, err == nil && opened.Verdict == sealing.Verified
}

// seal replaces the letters' content. The lab never goes on after a refusal, so the thread takes them at once.
func (o *office) seal(editor int, c correspondence, letters []letter) error {
	var plain []sealing.Entry
	for _, l := range letters {
		if l.File != nil {
			plain = append(plain, o.editors[editor].Attach(c.id, strconv.Itoa(l.Number), string(l.Content), l.File))
			continue
		}
		id := o.editors[editor].EntryID(c.id, sealing.KindReply, strconv.Itoa(l.Number), l.Content)
		plain = append(plain, sealing.Entry{ID: id, Kind: sealing.KindReply, Body: l.Content})
	}
	sealed, err := c.thread.Seal(&o.trust, plain...)
	for i, s := range sealed {
		c.thread.Take(&o.trust, s.Letter)
		letters[i].Entry = s.Entry.ID
		letters[i].Content = s.Entry.Body
	}
	return err
}
