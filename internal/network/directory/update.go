package directory

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"example.org/wick/internal/network/link"
	"example.org/wick/sphinx"
)

// MaxUpdate bounds an update. It fits three opinions of the largest roster that
// have nothing in common. For 165 nodes a whole directory takes 15 KB.
const MaxUpdate = 1 << 20

const signatureSize = ed25519.SignatureSize

var (
	errMalformed = errors.New("directory: malformed update")
	// ErrForged means that the update is false, or that the network file names other authorities.
	ErrForged = errors.New("directory: an update is not signed by this network's authorities; check the network file")
)

// An Edition is the replacements, the opinions and any certified notices that one sender has published at one time.
type Edition struct {
	serial uint64
	bulletin
	whole []byte

	mu     sync.Mutex
	deltas map[uint64][]byte // by the serial of the Edition that they start from
}

// maxSkipped is how many Editions a receiver may have missed, and still be sent only what has changed.
// A gateway takes longer to reach all its sources than it leaves between Editions, so they often miss one.
const maxSkipped = 16

// Next returns the Edition after e, which may be nil, with b's opinion in it.
func (e *Edition) Next(n *Network, b *Book) *Edition {
	opinions := make([]*opinion, len(n.Authorities))
	opinions[b.opinion.authority] = b.opinion
	return e.next(n, opinions)
}

func (e *Edition) next(n *Network, opinions []*opinion, notices ...*notice) *Edition {
	next := &Edition{bulletin: bulletin{n.Replacements, slices.Clone(opinions), slices.Clone(notices)}, deltas: map[uint64][]byte{}}
	next.whole = next.since(&bulletin{opinions: make([]*opinion, len(opinions))})
	if e != nil {
		next.serial = e.serial + 1
	}
	return next
}

// Since returns the update for a receiver that was last sent last, an earlier Edition of the same
// sender, or nil for a new receiver. It is empty if there is nothing to send. The bytes
// are shared.
func (e *Edition) Since(last *Edition) []byte {
	switch {
	case last == e:
		return nil
	case last == nil || last.serial+1+maxSkipped < e.serial:
		return e.whole
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	delta, known := e.deltas[last.serial]
	if !known {
		delta = e.since(&last.bulletin)
		e.deltas[last.serial] = delta
	}
	return delta
}

// An opinion is written as its differences from a base.
const (
	fromNothing  = iota
	fromOwnLast  // its authority's last opinion on this link
	fromPrevious // the one before it in this update: authorities mostly agree
)

// These say which parts of an entry follow. None means that it is removed.
const (
	hasNode = 1 << iota
	hasAssessment
	hasKey
	hasReport
)

func encodeUpdate(opinions, last []*opinion) []byte {
	var update []byte
	var previous *opinion
	for i, o := range opinions {
		if o == nil || last[i] != nil && last[i].id == o.id {
			continue
		}
		best := o.encode(fromNothing, new(opinion))
		for from, base := range []*opinion{fromOwnLast: last[i], fromPrevious: previous} {
			if base == nil {
				continue
			}
			if b := o.encode(byte(from), base); len(b) < len(best) {
				best = b
			}
		}
		update = append(update, best...)
		previous = o
	}
	return update
}

func (o *opinion) encode(from byte, base *opinion) []byte {
	b := []byte{byte(o.authority), o.loss}
	b = binary.BigEndian.AppendUint64(b, uint64(o.signed))
	b = binary.BigEndian.AppendUint64(b, uint64(o.epoch))
	b = binary.BigEndian.AppendUint16(b, uint16(len(o.earlier)))
	for _, h := range o.earlier {
		b = append(b, h[:]...)
	}
	b = append(b, o.later[:]...)
	b = append(b, o.signature...)
	b = append(b, from)

	var changes []byte
	var count uint16
	old := byID(base.entries)
	for _, e := range o.entries {
		was, known := old[e.ID]
		delete(old, e.ID)
		var parts byte
		if !known || e.Node != was.Node {
			parts |= hasNode
		}
		if e.Generation != was.Generation || e.Status != was.Status || e.Strikes != was.Strikes {
			parts |= hasAssessment
		}
		if e.Status.Listed() && e.key != was.key {
			parts |= hasKey
		}
		if e.Report != was.Report {
			parts |= hasReport
		}
		if parts != 0 {
			changes = appendEntry(changes, &e, parts)
			count++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(old)) {
		changes = appendEntry(changes, &Entry{Node: Node{ID: id}}, 0)
		count++
	}
	b = append(binary.BigEndian.AppendUint16(b, count), changes...)
	return appendCharters(b, o.charters, base.charters)
}

// bulk is about what o's entries take in an update, if they have nothing in common with a base.
func (o *opinion) bulk() (size int64) {
	for i := range o.entries {
		size += int64(len(link.Key{}) + len(keyBytes{}) + len(o.entries[i].Address) + len(o.entries[i].Report.Contact))
		size += int64(len(o.entries[i].Report.Certificate))
	}
	for _, c := range o.charters {
		size += int64(len(c.Signed))
	}
	return size
}

func byID(entries []Entry) map[sphinx.NodeID]Entry {
	m := make(map[sphinx.NodeID]Entry, len(entries))
	for _, e := range entries {
		m[e.ID] = e
	}
	return m
}

func appendEntry(b []byte, e *Entry, parts byte) []byte {
	b = append(binary.BigEndian.AppendUint16(b, uint16(e.ID)), parts)
	if parts&hasNode != 0 {
		b = append(b, e.Identity[:]...)
		b = append(b, byte(e.Tier), byte(len(e.Address)))
		b = append(b, e.Address...)
		if e.Tier == IntakeTier {
			b = append(b, e.Service[:]...)
			b = append(b, e.Cell)
		}
	}
	if parts&hasAssessment != 0 {
		b = binary.BigEndian.AppendUint16(b, uint16(e.Generation))
		b = append(b, byte(e.Status), e.Strikes)
	}
	if parts&hasKey != 0 {
		b = append(b, e.key[:]...)
	}
	if parts&hasReport != 0 {
		b = e.Report.append(b)
	}
	return b
}

// The contents of an update are any new replacements, the opinions that have changed, and any new notices.
type contents struct {
	network  *Network // as the sender now knows it
	opinions []*opinion
	notices  []*notice
}

// decodeUpdate returns what is in an update, verified. n and last are the network and the
// opinions as the link's earlier updates have left them. A link starts from the founding network,
// because its sender may know of more replacements than its receiver, or of fewer.
func decodeUpdate(n *Network, update []byte, last []*opinion) (*contents, error) {
	r := reader{rest: update}
	n, err := r.replacements(n)
	if err != nil {
		return nil, err
	}
	opinions, err := r.opinions(n, last)
	if err != nil {
		return nil, err
	}
	c := &contents{network: n, opinions: opinions}
	for len(r.rest) > 0 {
		notice, err := r.notice(n)
		if err != nil {
			return nil, err
		}
		c.notices = append(c.notices, notice)
	}
	return c, nil
}

// ParseOpinions returns the opinions in a whole update, verified, however old they are. It does not read
// the notices after them, which could be made to cost ten thousand signatures.
func ParseOpinions(n *Network, update []byte) (books []*Book, err error) {
	r := reader{rest: update}
	n, err = r.replacements(n.founding())
	if err != nil {
		return nil, err
	}
	opinions, err := r.opinions(n, make([]*opinion, len(n.Authorities)))
	for _, o := range opinions {
		books = append(books, &Book{opinion: o, replacements: n.Replacements})
	}
	return books, err
}

func (r *reader) opinions(n *Network, last []*opinion) ([]*opinion, error) {
	var opinions []*opinion
	var previous *opinion
	for len(r.rest) > 0 && r.rest[0] != noticeMark {
		o := &opinion{
			authority: int(r.byte(len(n.Authorities) - 1)),
			loss:      r.byte(100),
			signed:    r.int63(),
			epoch:     Epoch(r.int63()),
			earlier:   r.hashes(n.span() - 1),
			later:     r.hash(),
			signature: slices.Clone(r.bytes(signatureSize)),
		}
		o.signer = n.Authorities[o.authority].Identity
		from := r.byte(fromPrevious)
		base := []*opinion{fromNothing: {}, fromOwnLast: last[o.authority], fromPrevious: previous}[from]
		if base == nil || previous != nil && previous.authority >= o.authority {
			return nil, errMalformed
		}
		o.entries = r.entries(base.entries)
		if r.bad || len(o.entries) > maxNodes {
			return nil, errMalformed
		}
		var err error
		o.charters, err = r.charters(base.charters)
		if err != nil || r.bad {
			return nil, cmp.Or(err, errMalformed)
		}
		if !o.verify(n) {
			return nil, ErrForged
		}
		opinions = append(opinions, o)
		previous = o
	}
	return opinions, nil
}

func (r *reader) entries(base []Entry) []Entry {
	entries := byID(base)
	for n := r.count(2 * maxNodes); n > 0 && !r.bad; n-- {
		id := sphinx.NodeID(r.count(math.MaxUint16))
		e, known := entries[id]
		parts := r.byte(hasNode | hasAssessment | hasKey | hasReport)
		if parts&hasNode != 0 {
			e.Node = Node{ID: id, Identity: link.Key(r.hash()), Tier: int(r.byte(IntakeTier))}
			e.Address = string(r.bytes(int(r.byte(maxAddress))))
			if e.Tier == IntakeTier {
				e.Service = r.hash()
				e.Cell = r.byte(math.MaxUint8)
			}
		} else if !known {
			r.bad = true
		}
		if parts&hasAssessment != 0 {
			e.Generation = Generation(r.count(generations - 1))
			e.Status = Status(r.byte(int(Working)))
			e.Strikes = r.byte(math.MaxUint8)
		}
		if parts&hasKey != 0 {
			e.key = r.hash()
		}
		if parts&hasReport != 0 {
			e.Report = r.report()
		}
		if !e.Status.Listed() {
			e.key = keyBytes{} // no signature covers it
		}
		entries[id] = e
		if parts == 0 {
			delete(entries, id)
		}
	}
	return slices.SortedFunc(maps.Values(entries), func(a, b Entry) int { return int(a.ID) - int(b.ID) })
}

// A reader yields zeros, and turns bad, at a field that is missing or above its limit.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) bytes(n int) []byte {
	if n > len(r.rest) {
		r.rest = nil
		r.bad = true
		return make([]byte, n)
	}
	b := r.rest[:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) number(size int, limit uint64) (n uint64) {
	for _, b := range r.bytes(size) {
		n = n<<8 | uint64(b)
	}
	if n > limit {
		r.bad = true
		return 0
	}
	return n
}

func (r *reader) byte(limit int) byte { return byte(r.number(1, uint64(limit))) }
func (r *reader) count(limit int) int { return int(r.number(2, uint64(limit))) }
func (r *reader) int63() int64        { return int64(r.number(8, math.MaxInt64)) }
func (r *reader) hash() hash          { return hash(r.bytes(len(hash{}))) }

func (r *reader) hashes(limit int) []hash {
	hashes := make([]hash, r.count(limit))
	for i := range hashes {
		hashes[i] = r.hash()
	}
	return hashes
}
