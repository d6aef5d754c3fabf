package update

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"math"
	"slices"
	"time"

	"example.org/wick/internal/base/intern"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
	"example.org/wick/sphinx"
)

// A Reader takes the updates of one link, each of which builds on the last.
type Reader struct {
	network  *directory.Network // as the sender knows it
	opinions directory.Opinions
	last     *contents // held so that the process's other Readers find it
}

// The contents of an update are any new replacements, the opinions that have changed, and any new notices.
type contents struct {
	network  *directory.Network
	opinions directory.Opinions
	notices  []*directory.Notice
}

var decoded intern.Table[contents]

// NewReader returns the Reader for a new link. That starts from the founding network,
// because its sender may know of more replacements than its receiver, or of fewer.
func NewReader(n *directory.Network) *Reader { return &Reader{network: n.Founding()} }

// Read takes the link's next update, which it does not keep. It returns all the replacements and
// opinions that stand on the link, and the update's own notices. After an error, close the link.
func (r *Reader) Read(update []byte) (directory.Bulletin, error) {
	// An opinion proves itself, so an update that has been decoded once means
	// the same on any link that has had the same replacements.
	news, err := decoded.Get(directory.Chain(r.network.History(), sha256.Sum256(update)), func() (*contents, error) {
		rest := &reader{rest: update}
		news, err := rest.opinions(r.network, r.opinions)
		if err == nil {
			news.notices, err = rest.notices(news.network)
		}
		return news, err
	})
	if err != nil {
		return directory.Bulletin{}, err
	}
	r.last = news
	r.network = news.network
	for seat, o := range news.opinions {
		r.opinions[seat] = cmp.Or(o, r.opinions[seat])
	}
	return directory.Bulletin{Replacements: r.network.Replacements, Opinions: r.opinions, Notices: news.notices}, nil
}

// ParseOpinions reads a whole update, but for its notices, which could be made to cost ten thousand signatures.
func ParseOpinions(n *directory.Network, update []byte) (directory.Bulletin, error) {
	news, err := (&reader{rest: update}).opinions(n.Founding(), directory.Opinions{})
	if err != nil {
		return directory.Bulletin{}, err
	}
	return directory.Bulletin{Replacements: news.network.Replacements, Opinions: news.opinions}, nil
}

// ParseDescriptor does not check the signature.
func ParseDescriptor(b []byte) (*directory.Descriptor, error) {
	r := reader{rest: b}
	d := &directory.Descriptor{
		Identity:   link.Key(r.hash()),
		Made:       time.UnixMicro(r.int63()),
		Generation: directory.Generation(r.count(directory.Generations - 1)),
		First:      directory.Epoch(r.int63()),
		Keys:       r.hashes(directory.MaxKeys),
		Signature:  r.signature(),
	}
	return d, r.end()
}

// ParseReport reads the body of a node's heartbeat, which is empty if it has nothing to report.
func ParseReport(body []byte) (directory.Report, error) {
	if len(body) == 0 {
		return directory.Report{}, nil
	}
	r := reader{rest: body}
	report := r.report()
	return report, r.end()
}

// opinions reads any replacements, and then the opinions. n and last are as the link's earlier updates have left them.
func (r *reader) opinions(n *directory.Network, last directory.Opinions) (*contents, error) {
	n, err := r.replacements(n)
	if err != nil {
		return nil, err
	}
	news := &contents{network: n}
	var previous *directory.Opinion
	for len(r.rest) > 0 && r.rest[0] != noticeMark {
		c := directory.Claim{
			Seat:      int(r.byte(len(n.Authorities) - 1)),
			Survey:    directory.ParseSurvey(r.byte(100)),
			Signed:    r.int63(),
			Epoch:     directory.Epoch(r.int63()),
			Earlier:   r.hashes(n.Span() - 1),
			Later:     r.hash(),
			Signature: r.signature(),
		}
		from := r.byte(fromPrevious)
		base := []*directory.Opinion{fromNothing: {}, fromOwnLast: last[c.Seat], fromPrevious: previous}[from]
		if base == nil || previous != nil && previous.Seat >= c.Seat {
			return nil, ErrMalformed
		}
		c.Entries = r.entries(base.Entries)
		c.Charters, err = r.charters(base.Charters)
		if err != nil || r.bad || len(c.Entries) > limits.Nodes {
			return nil, errors.Join(ErrMalformed, err)
		}
		previous, err = n.Verify(c)
		if err != nil {
			return nil, err
		}
		news.opinions[c.Seat] = previous
	}
	return news, nil
}

// replacements returns the network that they make of n.
func (r *reader) replacements(n *directory.Network) (*directory.Network, error) {
	var all []directory.Replacement
	for len(r.rest) > 0 && r.rest[0] == replacementMark {
		r.bytes(1)
		next := directory.Replacement{Number: int(r.byte(limits.Replacements)), Retired: link.Key(r.hash())}
		next.Successor.Identity = link.Key(r.hash())
		next.Successor.Address = r.text()
		next.Approvals = r.approvals(int(r.byte(limits.Authorities)))
		all = append(all, next)
		if r.bad || len(all) > limits.Replacements {
			return nil, ErrMalformed
		}
	}
	n, err := n.Updated(all)
	if err != nil {
		return nil, directory.ErrForged
	}
	return n, nil
}

func (r *reader) entries(base []directory.Entry) []directory.Entry {
	const removed = -1 // is no tier
	entries := slices.Clone(base)
	places := make(map[sphinx.NodeID]int, len(base)) // of those that have not been removed
	for i := range base {
		places[base[i].ID] = i
	}
	for n := r.count(2 * limits.Nodes); n > 0 && !r.bad; n-- {
		id := sphinx.NodeID(r.count(math.MaxUint16))
		_, known := places[id]
		if !known {
			places[id] = len(entries)
			entries = append(entries, directory.Entry{})
		}
		e := &entries[places[id]]
		parts := r.byte(directory.HasNode | directory.HasAssessment | directory.HasKey | directory.HasReport)
		if parts&directory.HasNode != 0 {
			e.Node = directory.Node{ID: id, Identity: link.Key(r.hash()), Tier: int(r.byte(directory.IntakeTier))}
			e.Address = r.text()
			if e.Tier == directory.IntakeTier {
				e.Service = r.hash()
				e.Cell = r.byte(math.MaxUint8)
			}
		} else if !known {
			r.bad = true
		}
		if parts&directory.HasAssessment != 0 {
			e.Generation = directory.Generation(r.count(directory.Generations - 1))
			e.Status = directory.Status(r.byte(int(directory.Working)))
			e.Strikes = r.byte(math.MaxUint8)
		}
		if parts&directory.HasKey != 0 {
			e.Key = r.hash()
		}
		if parts&directory.HasReport != 0 {
			e.Report = r.report()
		}
		if !e.Status.Listed() {
			e.Key = directory.MixingKey{} // no signature covers it
		}
		if parts == 0 {
			delete(places, id)
			e.Tier = removed
		}
	}
	entries = slices.DeleteFunc(entries, func(e directory.Entry) bool { return e.Tier == removed })
	slices.SortFunc(entries, func(a, b directory.Entry) int { return int(a.ID) - int(b.ID) })
	return entries
}

func (r *reader) report() directory.Report {
	return directory.Report{Admission: directory.Admission(r.byte(int(directory.Retired))), Contact: r.text(), Certificate: r.text(), Era: uint32(r.number(4, math.MaxUint32))}
}

func (r *reader) charters(base directory.Charters) (directory.Charters, error) {
	charters := make(directory.Charters)
	for range r.count(limits.Nodes) {
		text := r.bytes(r.count(charter.MaxSize))
		if len(text) == len(directory.Hash{}) && base[directory.Hash(text)] != nil {
			charters.Keep(base[directory.Hash(text)])
			continue
		}
		c, err := directory.ParseCharter(text)
		if err != nil {
			return nil, err
		}
		charters.Keep(c)
	}
	return charters, nil
}

// notices reads all that is left.
func (r *reader) notices(n *directory.Network) (notices []*directory.Notice, err error) {
	for len(r.rest) > 0 {
		mark := r.bytes(1)[0]
		d, err := ParseDescriptor(r.bytes(r.count(math.MaxUint16)))
		approvals := r.approvals(r.count(limits.Nodes))
		if err != nil || mark != noticeMark || r.bad {
			return nil, ErrMalformed
		}
		notice, err := n.VerifyNotice(d, approvals...)
		if err != nil {
			return nil, err
		}
		notices = append(notices, notice)
	}
	return notices, nil
}

func (r *reader) approvals(count int) (approvals []directory.Approval) {
	for range count {
		approvals = append(approvals, directory.Approval{By: link.Key(r.hash()), Signature: r.signature()})
	}
	return approvals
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

func (r *reader) byte(limit int) byte  { return byte(r.number(1, uint64(limit))) }
func (r *reader) count(limit int) int  { return int(r.number(2, uint64(limit))) }
func (r *reader) int63() int64         { return int64(r.number(8, math.MaxInt64)) }
func (r *reader) hash() directory.Hash { return directory.Hash(r.bytes(len(directory.Hash{}))) }
func (r *reader) text() string         { return string(r.bytes(int(r.byte(math.MaxUint8)))) }
func (r *reader) signature() directory.Signature {
	return directory.Signature(r.bytes(len(directory.Signature{})))
}

func (r *reader) end() error {
	if r.bad || len(r.rest) > 0 {
		return ErrMalformed
	}
	return nil
}

func (r *reader) hashes(limit int) []directory.Hash {
	hashes := make([]directory.Hash, r.count(limit))
	for i := range hashes {
		hashes[i] = r.hash()
	}
	return hashes
}
