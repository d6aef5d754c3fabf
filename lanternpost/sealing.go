package lanternpost

// What joins the device's sealing to the network's view, and to a goroutine that opens.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/sealing"
)

// listPatience is how long a run waits for a list that is in date, before it seals to the safe alone. A view can lack one for a moment.
var listPatience = time.Minute

// Readers says who can read what a source writes to a newsroom that seals.
type Readers struct {
	// Teams are those that the newsroom offers. The first is all its editors.
	Teams []Team
	// Team is the conversation's. It has no Name if it is gone. Fixed says that [Conversation.ChooseTeam] can no longer change it.
	Team  Team
	Fixed bool
	// Undecided says that writing would give [ErrChooseTeam]. If the team is Fixed too, that is the only answer.
	Undecided bool
	// Restricted says that editors have kept the conversation to some of that team.
	Restricted bool
	// HandedOver says that whoever last let an editor in had left by the time that this device heard of it.
	HandedOver bool
	// Missing says that editors have changed who may read, and that the newsroom has not passed that on.
	Missing bool
	// OnlyRecovery says that no editor's key is at hand, so that only the key in the newsroom's safe opens what is written now.
	OnlyRecovery bool
	// Expired says that the newsroom has no key list in date. No new reply can be verified until it has.
	Expired bool
}

// A Team is some editors, or one journalist, whom a source may choose. Number 0 is all editors.
type Team struct {
	Number uint16
	Name   string
}

// ChooseTeam says which of [Readers.Teams] is to read the conversation. Without it, all editors do.
// It gives [ErrNoSuchTeam], or after the first message or document [ErrTeamFixed].
func (c *Conversation) ChooseTeam(ctx context.Context, team uint16) error {
	return c.update(ctx, func(s *step) error { return s.ChooseTeam(team) })
}

func readersOf(d *device.Device, trust *sealing.Trust) *Readers {
	if trust == nil {
		return nil
	}
	thread, asks := d.NextReaders(trust)
	r := &Readers{Team: Team{Number: thread.Team}, Fixed: thread.Fixed, Missing: thread.AudienceMissing() || d.MissedAudience()}
	r.Undecided = asks
	r.Expired = !trust.InDate()
	r.HandedOver = thread.Audience.HandedOver
	thread.Fixed = true // as the next message will make it
	r.Restricted = thread.Restricted() || thread.RestrictedByDesk()
	r.OnlyRecovery = thread.OnlyRecovery(trust)
	for _, team := range trust.Teams() {
		r.Teams = append(r.Teams, Team{team.Number, team.Name})
		if team.Number == thread.Team {
			r.Team.Name = team.Name
		}
	}
	return r
}

// A reading is what a card comes to.
type reading struct {
	text  []byte
	keys  device.Keys
	trust *sealing.Trust // nil if the newsroom does not seal
	err   error

	masthead  Masthead
	documents map[uint16][]string // as in [Sealing]
}

// lastReading spares each step the parsing, and is shared by the conversations of a process.
var lastReading atomic.Pointer[reading]

func readCard(address wick.Address, card wick.Card) *reading {
	r := lastReading.Load()
	if r != nil && r.keys.Address == device.Hash(address) && bytes.Equal(r.text, card.Text) && bytes.Equal(r.keys.List, card.Delegated) {
		return r
	}
	m, err := ParseMasthead(card.Text)
	digest := sha256.Sum256(slices.Concat(card.Text, card.Delegated))
	r = &reading{text: card.Text, masthead: m, err: err}
	r.keys = device.Keys{Digest: binary.BigEndian.Uint64(digest[:]), Address: device.Hash(address), List: card.Delegated}
	if err == nil && m.Sealing != nil {
		r.keys.Recovery = m.Sealing.Recovery
		r.keys.Converted = m.Sealing.Converted
		r.trust = r.keys.Trust()
		r.documents = m.Sealing.Documents
	}
	lastReading.Store(r)
	return r
}

// dress tells the device whether the newsroom seals, and returns what it is to trust if so. Until this run has had a view,
// and a card that it can read, no entry leaves. Nor is any sealed while there is no gateway, since an editor may be removed meanwhile.
func (c *Conversation) dress(d *device.Device, card wick.Card, linked bool) *sealing.Trust {
	r := readCard(c.address, card)
	current := r.err == nil && !card.Began.IsZero()
	if errors.Is(r.err, wick.ErrNewer) {
		c.outdated.Store(true)
	}
	if r.trust == nil && d.Sealing == nil {
		if current {
			d.MaySendPlain()
		}
		return nil
	}
	keys, trust := r.at(card.Began, d)
	d.Believe(keys, trust, c.thread().Anchor)
	d.KnowDocumentKeys(r.documents)
	if current && linked && (trust.InDate() || c.waitedForList()) {
		d.MaySeal(c.thread())
	}
	return trust
}

// trustNow is dress for what changes nothing.
func (c *Conversation) trustNow(d *device.Device, card wick.Card) *sealing.Trust {
	r := readCard(c.address, card)
	if r.trust == nil && d.Sealing == nil {
		return nil
	}
	_, trust := r.at(card.Began, d)
	return trust
}

// at returns the keys as of a view's epoch. Those in the folder stand in for what the card or this run lacks.
func (r *reading) at(began time.Time, d *device.Device) (device.Keys, *sealing.Trust) {
	keys := r.keys
	trust := r.trust
	if trust == nil {
		keys = d.SavedKeys()
		trust = keys.Trust()
	}
	if began.IsZero() && d.Sealing != nil {
		began = d.SavedKeys().Began
	}
	trust = new(*trust)
	trust.Began = began
	keys.Began = began
	keys.Digest &^= 1 // the last bit says whether the list is in date
	if trust.InDate() {
		keys.Digest |= 1
	}
	return keys, trust
}

func (c *Conversation) waitedForList() bool {
	c.awaitList.Do(func() {
		time.AfterFunc(listPatience, func() {
			c.listless.Store(true)
			c.update(c.life, func(*step) error { return nil }) // if it fails, the next step does as well
		})
	})
	return c.listless.Load()
}

func (s Secret) thread() *sealing.Thread {
	keys := sealing.Seed(s.derive("seal")).Keys()
	return sealing.NewThread(keys, sealing.Source, [16]byte{}, nil).With(sealing.State{Anchor: keys.Identity().Fingerprint()})
}

// Fingerprint returns what editors know the secret's owner by, in a newsroom that seals.
func (s Secret) Fingerprint() sealing.Fingerprint { return s.thread().Anchor }

// A backlog is what an earlier run had saved, and had yet to open. [Read] shows it, so it is opened by the same keys, and is no event.
type backlog struct {
	end   int
	trust *sealing.Trust
}

func backlogOf(d *device.Device) *backlog {
	if d.Sealing == nil || d.Sealing.Next == d.Entries {
		return nil
	}
	return &backlog{d.Entries, d.SavedKeys().Trust()}
}

// open opens the whole backlog of a device that is only in memory.
func (b *backlog) open(d *device.Device, secret Secret) {
	thread := secret.thread()
	for batch := d.NextBatch(b.end); batch != nil; batch = d.NextBatch(b.end) {
		batch.Unseal(thread, b.trust.Address, func() {})
		d.Judge(batch, thread, b.trust)
	}
}

// openNext has the next batch opened, once this step is saved. The step that saves its verdicts does the same.
func (s *step) openNext() {
	if !s.MayOpen() || s.c.opening.Load() {
		return
	}
	var batch *device.Batch
	left := s.c.backlog.Load()
	if left != nil {
		batch = s.NextBatch(left.end)
	}
	if batch == nil {
		left = nil
		s.c.backlog.Store(nil)
		batch = s.NextBatch(s.Entries)
	}
	if batch == nil {
		s.Reconsider()
		batch = s.NextBatch(s.Entries)
	}
	if c := s.c; batch != nil {
		s.tx.OnSaved(func() { c.startOpening(batch, left) })
	}
}

func (c *Conversation) startOpening(batch *device.Batch, left *backlog) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || c.opening.Load() {
		return
	}
	c.opening.Store(true)
	c.workers.Go(func() { c.open(batch, left) })
}

func (c *Conversation) open(batch *device.Batch, left *backlog) {
	batch.Unseal(c.thread(), c.address, yield)
	judge := func(s *step) error {
		c.opening.Store(false)
		if left != nil {
			s.Judge(batch, c.thread(), left.trust)
		} else {
			replies := s.Judge(batch, c.thread(), s.trust)
			s.News = append(s.News, replies...)
			s.opened = len(replies)
		}
		return nil
	}
	for c.update(c.life, judge) != nil && c.life.Err() == nil {
		time.Sleep(feedRetry) // Session.Err tells the application what is wrong
	}
}

// deferVerdicts spares a reply a second write to the disk. Should they be lost, the next run has it in its backlog.
// A move has no backlog, so none is deferred once the session may be replaced.
func (s *step) deferVerdicts() {
	if s.opened > 0 && s.opened == len(s.News) && len(s.Freed) == 0 && s.Stage == device.Ready && !s.over {
		s.tx.Defer()
	}
}

// yield lets a browser's one thread send what is due.
func yield() {
	if runtime.GOOS == "js" {
		runtime.Gosched()
	}
}

// maxAwaited is the most unopened entries that a look at the history waits for.
const maxAwaited = 256

// lookOpened is look, once what has come so far is opened. So a reply that the newsroom shows as saved is in the history.
func (c *Conversation) lookOpened(ctx context.Context, fn func(*device.Device, *wick.Tx) error) error {
	end := -1
	for {
		changed := c.Session().Changed()
		ready := false
		err := c.look(ctx, func(d *device.Device, tx *wick.Tx) error {
			if end < 0 {
				end = d.Entries
			}
			ready = !d.MayOpen() || d.Unopened == 0 || d.Unopened > maxAwaited || d.Sealing.Reached >= end
			if !ready {
				return nil
			}
			return fn(d, tx)
		})
		if err != nil || ready {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// arrange describes the entries at some positions, but for those that are not shown. None comes before one that it follows.
func arrange(d *device.Device, positions []int, status wick.Status) []Entry {
	var shown []device.Entry
	var placed []sealing.Placed
	for _, position := range positions {
		e := d.Entry(position)
		if !d.Shown(e) {
			continue
		}
		shown = append(shown, e)
		placed = append(placed, d.Placed(e))
	}
	order, flaws := sealing.Arrange(placed)
	entries := make([]Entry, len(order))
	for at, i := range order {
		entries[at] = describe(d, shown[i], status)
		if entries[at].Order == sealing.InOrder && flaws[i] == sealing.Moved {
			entries[at].Order = sealing.Moved
		}
	}
	return entries
}
