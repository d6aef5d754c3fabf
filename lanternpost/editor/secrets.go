package editor

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/editor/internal/folder"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

// secrets are the file of keys. Its slices are replaced, and never changed.
type secrets struct {
	Seed, IndexKey sealing.Seed
	// Enrolment is the seed of the enrolment key, in the one folder that has it.
	Enrolment sealing.Seed `json:",omitzero"`

	Address  wick.Address `json:",omitzero"`
	Settings Settings
	// Account is the ID of the first that signed in.
	Account string
	// Device is that of its latest [screens.Login].
	Device string `json:",omitempty"`

	// Card is the latest, so that no view can take a removal back.
	Card wick.Card
	// Verified is the latest list whose personnel the program has seen. It outlasts a change of the enrolment key.
	Verified edition
	// Own is the latest list that this folder's enrolment key has signed, whether or not that was published.
	Own edition

	Teams []teamSeed
	// Wraps are everybody's, to put back after a restore.
	Wraps []filing.Wrap
	// Vouched are the keys that this editor has given the past, by their codes.
	Vouched []sealing.Fingerprint `json:",omitempty"`
	// News tells of those who have joined this editor's teams.
	News []news

	SavedReplies []screens.SavedReply `json:",omitempty"`
	BulkReplies  []bulkReply          `json:",omitempty"`
	Outgoing     []outgoing           `json:",omitempty"`
}

// An edition is a key list with its personnel.
type edition struct {
	Serial                  uint64
	List, Signed, Personnel []byte
	// Recovery is the key to which its teams' seeds are wrapped.
	Recovery sealing.Identity `json:",omitzero"`
}

// newTeamSeed draws a seed that begins with its team's number. So no later personnel can have it given to another team.
func newTeamSeed(team uint16) sealing.Seed {
	seed := sealing.NewSeed()
	binary.BigEndian.PutUint16(seed[:], team)
	return seed
}

func teamOf(seed sealing.Seed) uint16 { return binary.BigEndian.Uint16(seed[:]) }

type teamSeed struct {
	Key  sealing.KeyID
	Seed sealing.Seed
}

type news struct {
	Day  time.Time
	Text string
	// Acknowledged is the Text as it was when the editor took it off the inbox.
	Acknowledged string `json:",omitempty"`
}

// Settings are what the command remembers from one run to the next.
type Settings struct {
	Desks              []string
	Network, CA, Proxy string
}

// A Folder is an editor's folder, unlocked.
type Folder struct {
	disk   *folder.Folder
	saving sync.Mutex
	saved  atomic.Pointer[secrets]
}

// Create makes a folder, with a new key.
func Create(dir, passphrase string) error {
	return folder.Create(dir, passphrase, secrets{Seed: sealing.NewSeed(), IndexKey: sealing.NewSeed()})
}

// Unlock opens a folder, unless another program has it.
func Unlock(dir, passphrase string) (*Folder, error) {
	s := new(secrets)
	disk, err := folder.Unlock(dir, passphrase, s)
	if err != nil {
		return nil, err
	}
	f := &Folder{disk: disk}
	f.saved.Store(s)
	return f, nil
}

// Close lets another program open the folder.
func (f *Folder) Close() error { return f.disk.Close() }

func (f *Folder) secrets() *secrets { return f.saved.Load() }

// update edits the secrets. Nothing sees an edit before the disk has it.
func (f *Folder) update(edit func(*secrets)) error {
	f.saving.Lock()
	defer f.saving.Unlock()
	next := new(*f.secrets())
	edit(next)
	if reflect.DeepEqual(next, f.secrets()) {
		return nil
	}
	if err := f.disk.Save(next); err != nil {
		return err
	}
	f.saved.Store(next)
	return nil
}

// Settings returns those that were remembered, and the newsroom's address, which is zero before the first run.
func (f *Folder) Settings() (Settings, wick.Address) {
	return f.secrets().Settings, f.secrets().Address
}

// Remember saves both, unless the folder belongs to another newsroom.
func (f *Folder) Remember(settings Settings, address wick.Address) error {
	if s := f.secrets(); s.Card.Serial > 0 && s.Address != address {
		return fmt.Errorf("this folder belongs to the newsroom %s: use another folder for another newsroom", s.Address)
	}
	return f.update(func(s *secrets) {
		s.Settings = settings
		s.Address = address
	})
}

// EnrolmentKey returns the public half of the folder's enrolment key. It first makes one if there is none, or a fresh one is asked for.
func (f *Folder) EnrolmentKey(fresh bool) ([32]byte, error) {
	err := f.update(func(s *secrets) {
		if fresh || s.Enrolment == (sealing.Seed{}) {
			s.Enrolment = sealing.NewSeed()
			s.Own = edition{}
		}
	})
	return f.secrets().delegate(), err
}

func (s *secrets) signer() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(s.Enrolment[:]) }
func (s *secrets) delegate() [32]byte         { return [32]byte(s.signer().Public().(ed25519.PublicKey)) }

// enrols reports whether the root names this folder's enrolment key.
func (s *secrets) enrols() bool {
	return s.Enrolment != sealing.Seed{} && s.Card.Delegate == s.delegate()
}
