package session

// This file is the service's end of a reader: an Intake whose batches go to no disk. See reader.go.

import (
	"crypto/hpke"
	"iter"
	"slices"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/protocol/supply"
)

const (
	// openingStock is the most blocks that are kept for a reader while it opens. Later it is readerSupply, and only while an answer is due.
	openingStock = 24
	// readerSize is about the memory of a Reader that has no block and no stream, and greetingSize that of its stream.
	readerSize   = 1888
	greetingSize = 1000
	// greetingSaves is how many saves a service is taken to make before it answers a source's first bytes. A newsroom makes two.
	greetingSaves = 2
)

// ReaderConfig is the same for all of a node's readers.
type ReaderConfig struct {
	intake   IntakeConfig
	saveTime func() time.Duration
}

// NewReaderConfig returns that of readers which are to look like the sessions of config. saveTime says how long a save now takes.
func NewReaderConfig(config IntakeConfig, saveTime func() time.Duration) *ReaderConfig {
	config.Trace = false
	config.Fleeting = false
	config.Shelf = func(ID, int, int) iter.Seq[Row] { return slices.Values([]Row(nil)) }
	return &ReaderConfig{config, saveTime}
}

// A Reader is the service's end of one reader. It may be dropped at any time: [OpenReader] makes another from the next packet.
type Reader struct {
	config   *ReaderConfig
	intake   *Intake
	resumed  bool      // it was made from a ticket
	greeted  bool      // the greeting is over, and its stream forgotten
	answerAt time.Time // when to send the greeting back
}

// OpenReader takes a packet that has no Reader, or that [Reader.Receive] would not take. It returns the Reader
// that now serves the session, which may be known. It takes public-key work.
func OpenReader(now time.Time, net supply.Network, config *ReaderConfig, service hpke.PrivateKey, p *ReaderPacket, known *Reader) (*Reader, error) {
	if p.message[0] == kindForward {
		r, err := resumeReader(now, net, config, service, p)
		if err != nil || !r.Receive(now, net, p) {
			return nil, ErrForged
		}
		return r, nil
	}
	hello, err := ParseHello(service, p.message)
	switch {
	case err != nil || !hello.Spoken():
		return nil, ErrForged
	case known == nil && !hello.Knock:
		s, err := Accept(now, net, &config.intake, hello)
		if err != nil {
			return nil, err
		}
		return newReader(config, s), nil
	case known == nil:
		known, err = resumeReader(now, net, config, service, p)
		if err != nil {
			return nil, err
		}
	}
	known.intake.Hello(now, net, hello)
	return known, nil
}

func newReader(config *ReaderConfig, s *Intake) *Reader {
	s.reader = true
	s.stock.SetReader()
	return &Reader{config: config, intake: s}
}

// resumeReader does for a reader what [RestoreIntake] does for a source.
func resumeReader(now time.Time, net supply.Network, config *ReaderConfig, service hpke.PrivateKey, p *ReaderPacket) (*Reader, error) {
	var t ticket
	if err := t.open(service, p.ID, p.ticket); err != nil {
		return nil, err
	}
	s := newIntake(now, &config.intake, p.ID)
	s.keys = t.keys
	s.bond = t.bond
	s.life = t.life
	s.rekey = intakeKeys{signer: t.signer, revocations: config.intake.Revocations}
	s.sent = max(p.newest, config.intake.clock(now))
	s.stock.Assume(&p.snapshot, net)
	if config.intake.Views != nil {
		s.stock.Backdate(config.intake.Views.oldest(now))
	}
	if t.revoked {
		s.revoke()
	}
	r := newReader(config, s)
	r.resumed = true
	return r, nil
}

// Receive takes a forward packet, and reports whether it could. If not, another node may have served the session meanwhile.
func (r *Reader) Receive(now time.Time, net supply.Network, p *ReaderPacket) bool {
	s := r.intake
	kind, _, sealed, _ := unwrap(p.message)
	if kind != kindForward || p.newest > s.sent {
		return false
	}
	room := scratches.Get().(*scratch)
	defer scratches.Put(room)
	b, err := s.openForward(now, sealed, room)
	if err != nil {
		return false
	}
	if r.resumed && p.greeted {
		r.forgetGreeting()
	}
	if r.greeted || !b.frames.Within(greetingStream, MaxGreeting) {
		b.frames = stream.Frames{}
	}
	omitted := pad(b.supply, p.omitted)
	s.hear(now, net, b)
	s.stock.Park(omitted)
	return true
}

// pad puts stand-ins before a supply's blocks, for those that were left out, and returns their numbers.
func pad(fresh *supply.Supply, count int) (numbers []supply.Number) {
	// The last pair may be spent before the stand-ins are parked.
	if fresh == nil || len(fresh.Blocks) < minCopies || fresh.First < supply.Number(count) {
		return nil
	}
	fresh.First -= supply.Number(count)
	fresh.Blocks = append(slices.Repeat(fresh.Blocks[:1], count), fresh.Blocks...)
	for i := range supply.Number(count) {
		numbers = append(numbers, fresh.First+i)
	}
	return numbers
}

func (r *Reader) forgetGreeting() {
	if !r.greeted {
		r.greeted = true
		r.answerAt = time.Time{}
		r.intake.Streams = stream.New(stream.Intake, pieceRoom-reportRoom)
	}
}

// Flush returns the replies that are due, and for how long to hold them back: as long as a source's would wait for the disk.
func (r *Reader) Flush(now time.Time, net supply.Network) (replies []Reply, hold time.Duration) {
	s := r.intake
	saveTime := r.config.saveTime()
	r.answerGreeting(now, saveTime)
	b := s.Flush(now, net)
	b.Saved()
	switch {
	case !s.atRest(now):
		s.stock.ParkAllBut(openingStock)
	case !s.receiptAt.IsZero():
		s.stock.ParkAllBut(readerSupply)
	default:
		s.stock.ParkAllBut(0)
		if s.Streams.Used() {
			r.forgetGreeting()
		}
	}
	if !s.Confirmed() { // a source's seat takes a save of its own
		return b.Replies, 2 * saveTime
	}
	return b.Replies, saveTime + b.Wait
}

func (r *Reader) answerGreeting(now time.Time, saveTime time.Duration) {
	greeting := r.intake.Streams.Stream(greetingStream)
	if greeting == nil || greeting.Status().Received == 0 || greeting.Status().Written > 0 {
		r.answerAt = time.Time{}
		return
	}
	if r.answerAt.IsZero() {
		r.answerAt = now.Add(greetingSaves * saveTime)
	}
	if when.Due(r.answerAt, now) {
		r.answerAt = time.Time{}
		if greeting.Write([]byte(Greeting)) != nil {
			r.forgetGreeting()
		}
	}
}

// Deadline returns when Flush next has something to do, or zero.
func (r *Reader) Deadline(now time.Time, net supply.Network) time.Time {
	return when.Earliest(r.intake.Deadline(now, net), r.answerAt)
}

// Finished reports that the opening was given up, or that the other end has ended the session.
func (r *Reader) Finished(now time.Time) bool {
	return r.intake.cause != Running || r.intake.Finished(now)
}

// Memory returns about how many bytes the Reader takes.
func (r *Reader) Memory() int {
	s := r.intake
	size := readerSize + s.stock.Memory() + len(s.welcome) + greetingSize*len(s.Streams.Streams())
	if s.rekey.next != nil {
		size += welcomeEncSize
	}
	return size
}
