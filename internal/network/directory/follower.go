package directory

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/network/link"
)

const (
	// beaconEvery is the longest that a gateway goes without an update to its
	// sources. It is long because each one wakes every source twice.
	beaconEvery = 5 * time.Minute
	// staleAfter is the age at which a view is no longer taken for current: two
	// beacons, and some slack for clocks.
	staleAfter = 12 * time.Minute
	// witnesses is how many gateways must have spoken before a source starts from such a view.
	witnesses = 2
)

// ErrClock means that an update has the keys of another epoch than the present.
var ErrClock = errors.New("directory: the network's keys are for another time; check this computer's clock")

// A Follower keeps the newest opinion of each authority, from whatever Stream
// it came, and the View that they add up to. One honest Stream is so enough to
// keep it up to date. It is safe for concurrent use.
type Follower struct {
	mu       sync.Mutex
	network  *Network // with every replacement that has been heard of
	opinions []*opinion
	tally    *tally     // the last that had a majority
	notices  []*notice  // certified, and later than the tally: one for a node, in the order of their identities
	amended  *View      // the tally's, with those
	spoken   []link.Key // the first gateways whose Streams have delivered
	released bool
}

// NewFollower returns a Follower that has no View yet.
func NewFollower(n *Network) *Follower {
	return &Follower{network: n, opinions: make([]*opinion, len(n.Authorities))}
}

// Network returns the network with every replacement that has been heard of.
func (f *Follower) Network() *Network {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.network
}

// Learn takes those of replacements that are new, if they are approved and follow those that it has.
func (f *Follower) Learn(replacements []Replacement) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.learn(replacements)
}

func (f *Follower) learn(replacements []Replacement) error {
	n, err := f.network.Updated(replacements)
	if err != nil {
		return err
	}
	f.network = n
	for seat, o := range f.opinions {
		if o != nil && !o.seated(n) {
			f.opinions[seat] = nil
		}
	}
	return nil
}

// View returns the latest View, or nil if there is none yet.
func (f *Follower) View() *View {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.view()
}

func (f *Follower) view() *View {
	if !f.released {
		return nil
	}
	return f.amended
}

// SignedView is View as the authorities have signed it, with no gateways' amendments.
func (f *Follower) SignedView() *View {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.released {
		return nil
	}
	return f.tally.view
}

// Said returns each authority's own assessments, by seat, or nil where it has none. They are shared.
func (f *Follower) Said() [][]Entry {
	f.mu.Lock()
	defer f.mu.Unlock()
	said := make([][]Entry, len(f.opinions))
	for seat, o := range f.opinions {
		if o != nil {
			said[seat] = o.entries
		}
	}
	return said
}

// Current reports whether a majority has stood by the View of late. If not, the
// authorities are down or every Stream is withholding their word.
func (f *Follower) Current(now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.current(now)
}

func (f *Follower) current(now time.Time) bool {
	return f.tally != nil && now.Sub(f.tally.signed) < staleAfter
}

// Signed returns the time that an authority's next opinion must be later than.
func (f *Follower) Signed(now time.Time, authority int) time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	if o := f.standing(now, authority); o != nil {
		return time.UnixMicro(o.signed)
	}
	return time.Time{}
}

// standing returns the authority's newest opinion, unless that has keys of the future. It was then
// taken while a clock was ahead, and must not keep out all that is signed until its time has come.
func (f *Follower) standing(now time.Time, authority int) *opinion {
	o := f.opinions[authority]
	if _, last := f.network.timely(now); o == nil || o.epoch > last {
		return nil
	}
	return o
}

// Add takes the opinion in b, and reports whether the View changed.
func (f *Follower) Add(now time.Time, b *Book) (changed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.learn(b.replacements) != nil {
		return false
	}
	changed, _ = f.merge(now, []*opinion{b.opinion}, true)
	return changed
}

// merge takes those of opinions that are timely and newer than the ones held.
// A first View that is not current is released only if it is confirmed.
func (f *Follower) merge(now time.Time, opinions []*opinion, confirmed bool) (changed bool, err error) {
	first, last := f.network.timely(now)
	err = ErrClock
	for _, o := range opinions {
		if o == nil || o.epoch < first || o.epoch > last {
			continue
		}
		err = nil
		if !o.seated(f.network) {
			continue // the sender has yet to hear of a replacement
		}
		if held := f.standing(now, o.authority); held == nil || o.newerThan(held) {
			f.opinions[o.authority] = o
		}
	}
	before := f.view()
	if t, err := count(f.network, f.opinions); err == nil {
		if t != f.tally {
			f.tally = t
			f.notices = slices.DeleteFunc(f.notices, func(n *notice) bool { return !n.stands(t) })
			f.amended = t.view.amended(f.notices)
		}
		f.released = f.released || confirmed || f.current(now)
	}
	return f.view() != before, err
}

// amend takes those of notices that are certified, and newer than the ones held.
func (f *Follower) amend(notices []*notice) {
	t := f.tally
	if t == nil {
		return
	}
	taken := false
	for _, n := range notices {
		if !n.after(f.notice(n.Identity)) || !n.stands(t) || n.support(t.view) < t.view.gatewayMajority() {
			continue
		}
		at, found := f.findNotice(n.Identity)
		if found {
			f.notices[at] = n.withoutStrangers(t.view)
		} else {
			f.notices = slices.Insert(f.notices, at, n.withoutStrangers(t.view))
		}
		taken = true
	}
	if taken {
		f.amended = t.view.amended(f.notices)
	}
}

// notice returns a node's certified notice, or nil.
func (f *Follower) notice(node link.Key) *notice {
	if at, found := f.findNotice(node); found {
		return f.notices[at]
	}
	return nil
}

func (f *Follower) findNotice(node link.Key) (at int, found bool) {
	return slices.BinarySearchFunc(f.notices, node, func(n *notice, node link.Key) int {
		return bytes.Compare(n.Identity[:], node[:])
	})
}

// A Stream is the updates that arrive on one link, each building on the last.
type Stream struct {
	follower *Follower
	gateway  link.Key
	network  *Network // as the gateway knows it
	opinions []*opinion
	update   *contents // held so that the process's other Streams find it
}

// NewStream returns the Stream for a new link to a gateway.
func (f *Follower) NewStream(gateway link.Key) *Stream {
	n := f.Network().founding()
	return &Stream{follower: f, gateway: gateway, network: n, opinions: make([]*opinion, len(n.Authorities))}
}

var updates interner[contents]

// Apply takes the link's next update, which it does not keep, and reports
// whether the Follower's View changed. After an error, close the link.
//
// A first View that is not current is held back until a second gateway has had
// its say, so that one cannot pass an old View off as the last there is.
func (s *Stream) Apply(now time.Time, update []byte) (changed bool, err error) {
	f := s.follower
	if len(update) == 0 || len(update) > MaxUpdate {
		return false, errMalformed
	}
	// An opinion proves itself, so an update that has been decoded once means
	// the same on any link that has had the same replacements.
	id := chain(s.network.history(), sha256.Sum256(update))
	f.mu.Lock()
	defer f.mu.Unlock()
	news, err := updates.get(id, func() (*contents, error) {
		return decodeUpdate(s.network, update, s.opinions)
	})
	if err != nil {
		return false, err
	}
	if err := f.learn(news.network.Replacements); err != nil {
		return false, err
	}
	s.network = news.network
	if len(f.spoken) < witnesses && !slices.Contains(f.spoken, s.gateway) {
		f.spoken = append(f.spoken, s.gateway)
	}
	s.update = news
	for _, o := range news.opinions {
		s.opinions[o.authority] = o
	}
	before := f.view()
	_, err = f.merge(now, s.opinions, len(f.spoken) >= min(witnesses, len(f.network.Gateways)))
	f.amend(news.notices)
	return f.view() != before, err
}

// Behind reports whether the link's gateway is withholding updates: it has sent
// some, but another has shown far newer ones.
func (s *Stream) Behind() bool {
	f := s.follower
	f.mu.Lock()
	defer f.mu.Unlock()
	return s.update != nil && f.tally != nil && f.tally.signed.Sub(signedAt(f.network, s.opinions)) > staleAfter
}

// newerThan compares two opinions of one authority: by when they were signed, and then by their epochs.
func (o *opinion) newerThan(other *opinion) bool {
	if o.signed != other.signed {
		return o.signed > other.signed
	}
	return o.epoch > other.epoch
}
