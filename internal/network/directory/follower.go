package directory

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
)

// ErrClock means that an update has the keys of another epoch than the present.
var ErrClock = errors.New("directory: the network's keys are for another time; check this computer's clock")

// A Bulletin is what one sender has to tell. All of it proves itself, and none of it changes.
type Bulletin struct {
	Replacements []Replacement
	Opinions     Opinions
	Notices      []*Notice
}

// A Follower keeps the newest opinion of each authority, from whomever it came, and the View that they
// add up to. One honest sender is so enough to keep it up to date. It is safe for concurrent use.
type Follower struct {
	latest atomic.Pointer[belief]

	mu     sync.Mutex // held while that is replaced
	spoken []link.Key // the first gateways that have been heard
}

// A belief is all that a Follower holds at one time. Once it is the latest, it never changes.
type belief struct {
	network  *Network // with every replacement that has been heard of
	opinions Opinions
	tally    *Tally    // the last that had a majority
	notices  []*Notice // certified, and later than the tally: one for a node, in the order of their identities
	amended  *View     // the tally's, with those
	view     *View     // that, once it has been released
}

// NewFollower returns a Follower that has no View yet.
func NewFollower(n *Network) *Follower {
	f := new(Follower)
	f.latest.Store(&belief{network: n})
	return f
}

// Network returns the network with every replacement that has been heard of.
func (f *Follower) Network() *Network { return f.latest.Load().network }

// View returns the latest View, or nil if there is none yet.
func (f *Follower) View() *View { return f.latest.Load().view }

// Tally returns the authorities' last word, or nil if there is none yet.
func (f *Follower) Tally() *Tally { return f.latest.Load().tally }

// Held returns all that the View rests on.
func (f *Follower) Held() Bulletin {
	b := f.latest.Load()
	return Bulletin{b.network.Replacements, b.opinions, slices.Clip(b.notices)}
}

// Notice returns a node's certified notice, or nil.
func (f *Follower) Notice(node link.Key) *Notice {
	b := f.latest.Load()
	if at, found := b.findNotice(node); found {
		return b.notices[at]
	}
	return nil
}

// Current reports whether a majority has stood by the View of late. If not, the
// authorities are down or every gateway is withholding their word.
func (f *Follower) Current(now time.Time) bool { return f.Tally().current(now) }

func (t *Tally) current(now time.Time) bool { return t != nil && now.Sub(t.Signed) < limits.StaleAfter }

// Withheld reports whether a gateway that has told so much has kept far newer opinions back.
func (f *Follower) Withheld(told Bulletin) bool {
	t := f.Tally()
	return t != nil && t.Signed.Sub(signedAt(f.Network(), told.Opinions)) > limits.StaleAfter
}

// Standing returns an authority's newest opinion, unless that has keys of the future. It was then
// taken while a clock was ahead, and must not keep out all that is signed until its time has come.
func (f *Follower) Standing(now time.Time, seat int) *Opinion {
	b := f.latest.Load()
	if _, last := b.network.timely(now); b.opinions[seat] == nil || b.opinions[seat].Epoch > last {
		return nil
	}
	return b.opinions[seat]
}

// Hear takes all that a gateway has told a source on one link, and reports whether the View changed.
// After an error, close the link.
//
// A first View that is not current is held back until a second gateway has had
// its say, so that one cannot pass an old View off as the last there is.
func (f *Follower) Hear(now time.Time, gateway link.Key, told Bulletin) (changed bool, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.spoken) < limits.Witnesses && !slices.Contains(f.spoken, gateway) {
		f.spoken = append(f.spoken, gateway)
	}
	return f.take(now, told, len(f.spoken) >= min(limits.Witnesses, len(f.Network().Gateways)))
}

// Add is Hear for a node, which holds no View back. What is false or untimely changes nothing.
func (f *Follower) Add(now time.Time, told Bulletin) (changed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	changed, _ = f.take(now, told, true)
	return changed
}

func (f *Follower) take(now time.Time, told Bulletin, confirmed bool) (changed bool, err error) {
	before := f.latest.Load()
	b := *before
	b.network, err = b.network.Updated(told.Replacements)
	if err != nil {
		return false, err
	}
	b.notices = slices.Clone(b.notices)
	timely := b.merge(now, told.Opinions)
	if !timely {
		err = ErrClock
	}
	t, noMajority := count(b.network, b.opinions)
	if noMajority == nil && t != b.tally {
		b.tally = t
		b.notices = slices.DeleteFunc(b.notices, func(n *Notice) bool { return !n.Stands(t) })
	}
	certified := b.tally != nil && b.amend(told.Notices)
	if certified || b.tally != before.tally {
		b.amended = b.tally.View.amended(b.notices)
	}
	if b.view != nil || noMajority == nil && (confirmed || t.current(now)) {
		b.view = b.amended
	}
	f.latest.Store(&b)
	return b.view != before.view, err
}

// Lapsed reports whether a source whose clock reads now would take all of these for the keys of a time that is past.
func (n *Network) Lapsed(now time.Time, opinions Opinions) bool {
	first, _ := n.timely(now)
	return !slices.ContainsFunc(opinions[:], func(o *Opinion) bool { return o != nil && o.Epoch >= first })
}

// merge takes those of opinions that are timely and newer than the ones held, and reports whether any was timely.
func (b *belief) merge(now time.Time, opinions Opinions) (timely bool) {
	for seat, o := range b.opinions {
		if o != nil && !o.Seated(b.network) {
			b.opinions[seat] = nil
		}
	}
	first, last := b.network.timely(now)
	for _, o := range opinions {
		if o == nil || o.Epoch < first || o.Epoch > last {
			continue
		}
		timely = true
		if !time.UnixMicro(o.Signed).Before(b.network.Start(o.Epoch + 1)) {
			continue // no honest authority dates one so, and nothing could ever replace it
		}
		held := b.opinions[o.Seat] // which does not count if it is of the future: see Standing
		newer := o.After(held) || held.Epoch > last
		if newer && o.Seated(b.network) { // or the sender has yet to hear of a replacement
			b.opinions[o.Seat] = o
		}
	}
	return timely
}

// amend takes those of notices that are certified and newer than the ones held, and reports whether any was.
func (b *belief) amend(notices []*Notice) (taken bool) {
	signed := b.tally.View
	for _, n := range notices {
		at, found := b.findNotice(n.Identity)
		if found && !n.After(b.notices[at]) || !n.Stands(b.tally) {
			continue
		}
		n = n.Joined(signed, nil)
		if len(n.approvals) < signed.GatewayMajority() {
			continue
		}
		if !found {
			b.notices = slices.Insert(b.notices, at, nil)
		}
		b.notices[at] = n
		taken = true
	}
	return taken
}

func (b *belief) findNotice(node link.Key) (at int, found bool) {
	return slices.BinarySearchFunc(b.notices, node, func(n *Notice, node link.Key) int {
		return bytes.Compare(n.Identity[:], node[:])
	})
}
