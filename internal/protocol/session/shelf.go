package session

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/sphinx"
)

// This file is how the intake's blocks look on a shelf. internal/protocol/supply/bequest.go says why they can be kept there.

const (
	// A block is shelved with its number and its expiry.
	shelvedPlainSize = 4 + 8 + sphinx.BlockSize
	// ShelvedSize is the size of a block on a shelf.
	ShelvedSize = chacha20poly1305.NonceSize + shelvedPlainSize + chacha20poly1305.Overhead
	// firstLookGap is a little more than another node's copy of a row takes to come.
	firstLookGap = 250 * time.Millisecond
)

// A Row is some of a session's sealed blocks, by place. The other places are nil.
type Row = [][]byte

// A Shelf yields copies of a session's row, the nearest first, with at least the places from first to before end.
type Shelf func(id ID, first, end int) iter.Seq[Row]

// A shelving is the blocks that one batch puts on the shelf.
type shelving struct {
	intake  *Intake
	life    life
	numbers []supply.Number
}

// park frees their memory, unless the source has since given their numbers to others.
func (p shelving) park() {
	if s := p.intake; s != nil && s.life == p.life && s.config.Shelf != nil {
		s.stock.Shelved(p.numbers)
	}
}

// shelfKey comes from the session's own secret, so deleting the session voids its blocks on every shelf. Each life
// has its own key, since it numbers its blocks afresh. So has each era, since the bequest in a backup may
// have been spent since (promise 2).
func (s *Intake) shelfKey() cipher.AEAD {
	if s.shelfSecret == (key{}) {
		info := binary.BigEndian.AppendUint64([]byte("shelf"), s.config.Era)
		info = binary.BigEndian.AppendUint32(info, uint32(s.life))
		secret, _ := hkdf.Expand(sha256.New, s.bond[:], string(info), chacha20poly1305.KeySize) // the sizes are right
		s.shelfSecret = key(secret)
	}
	aead, _ := chacha20poly1305.New(s.shelfSecret[:])
	return aead
}

// shelve returns the blocks that have yet to go on the shelf.
func (s *Intake) shelve() (Row, shelving) {
	if s.reader {
		return nil, shelving{}
	}
	placed := s.stock.Place()
	if len(placed) == 0 {
		return nil, shelving{}
	}
	aead := s.shelfKey()
	row := make(Row, placed[len(placed)-1].Place+1)
	numbers := make([]supply.Number, len(placed))
	all := make([]byte, len(placed)*ShelvedSize)
	for i, b := range placed {
		nonce := all[i*ShelvedSize:][:aead.NonceSize():ShelvedSize]
		rand.Read(nonce)
		plain := binary.BigEndian.AppendUint32(nonce[len(nonce):], uint32(b.Number))
		plain = append(binary.BigEndian.AppendUint64(plain, uint64(b.Expiry)), b.Block[:]...)
		row[b.Place] = aead.Seal(nonce, nonce, plain, nil) // in place
		numbers[i] = b.Number
	}
	return row, shelving{s, s.life, numbers}
}

// unpark reads the blocks of the drafts from the shelf. A draft whose block is on no copy of that is lost, as
// any reply may be. The stock then gives up whatever else is missing, and the source is sent a snapshot at once.
func (s *Intake) unpark(now time.Time) {
	first := supply.Places(s.config.Capacity)
	end := 0
	for _, d := range s.drafts {
		if d.Parked {
			first = min(first, d.Place)
			end = max(end, d.Place+1)
		}
	}
	if end == 0 {
		return
	}
	aead := s.shelfKey()
	for row := range s.config.Shelf(s.id, first, end) {
		if s.unparkFrom(aead, row) {
			return
		}
	}
	s.drafts = slices.DeleteFunc(s.drafts, func(d *draft) bool { return d.Parked })
	for row := range s.config.Shelf(s.id, 0, supply.Places(s.config.Capacity)) {
		s.discarded(s.stock.Audit(openRow(aead, row)))
		break
	}
	s.reserve.lift()
	s.receiptAt = now
	s.receiptMiss = missUrgent
}

// unparkFrom reports whether every draft now has its block.
func (s *Intake) unparkFrom(aead cipher.AEAD, row Row) (whole bool) {
	whole = true
	buffer := make([]byte, 0, shelvedPlainSize)
	for _, d := range s.drafts {
		if !d.Parked {
			continue
		}
		if b, ok := openPlace(aead, row, d.Place, buffer); ok && b.Number == d.Number {
			d.Block = *b.Block
			d.Parked = false
		} else {
			whole = false
		}
	}
	return whole
}

// inherit looks for the bequest. If some of that is missing, the source is sent a snapshot, and so replaces it.
func (s *Intake) inherit(now time.Time, rows iter.Seq[Row]) {
	s.look(rows)
	s.lookedAt = now
	s.lookGap = firstLookGap
	if !s.stock.Awaits() {
		return
	}
	s.restocked = true
	s.owe(now)
	if s.stock.Len() >= s.stock.Full()/2 {
		s.stock.Forgo()
		return
	}
	s.receiptMiss = missUrgent
	s.reserve.lift()
}

// look goes through copies of the session's row until it has found the whole bequest.
func (s *Intake) look(rows iter.Seq[Row]) {
	if !s.stock.Awaits() {
		return
	}
	aead := s.shelfKey()
	for row := range rows {
		stocked := s.stock.Inherit(openRow(aead, row))
		s.emit(Event{Kind: Stocked}, stocked...)
		shelving{s, s.life, stocked}.park()
		if !s.stock.Awaits() {
			return
		}
	}
}

// lookAt returns when to look again for a row that was late, or zero. Only a session with bytes to send does: a
// whole cell may have lost its rows for good.
func (s *Intake) lookAt() time.Time {
	if !s.stock.Awaits() || s.Streams.Idle() || s.config.Shelf == nil || s.cause != Running {
		return time.Time{}
	}
	return s.lookedAt.Add(s.lookGap)
}

// lookAgain does so, at gaps that grow to a round trip. A flush must not wait for other nodes, so what they have is
// fetched for the next look. It gives up once the blocks have surely expired.
func (s *Intake) lookAgain(now time.Time, net supply.Network) {
	if !when.Due(s.lookAt(), now) {
		return
	}
	// They were made in views that began before this session was loaded.
	if now.Sub(s.since) > net.Expiry().Sub(net.Began()) {
		s.stock.Forgo()
		s.dirty = true // or each later owner would look for as long
		return
	}
	s.review(now, net) // a backdated stock would refuse the blocks of relays that have restarted
	s.lookGap = min(2*s.lookGap, max(unloaded(net), slack))
	had := s.stock.Len()
	for row := range s.config.Shelf(s.id, 0, supply.Places(s.config.Capacity)) {
		s.look(slices.Values([]Row{row}))
		break
	}
	s.lookedAt = now
	if s.stock.Awaits() && s.config.Fetch != nil {
		s.config.Fetch(s.id)
	}
	if s.stock.Len() > had {
		s.reserve = reserve{} // the source may never have heard that they were missing
		s.Streams.Restart()
		s.sentIn = nil
	}
}

// ForHeir returns a packet that brings the session's next owner its newest blocks, or nil. It is for an owner that
// has lost the session with a supply unsaved: no view shows that, so the source would go on counting on the supply.
func (s *Intake) ForHeir() []byte {
	p := body{life: s.life, supply: s.stock.Unsaved(), replies: gentleReplies}
	if p.supply == nil || !s.Confirmed() || s.cause != Running {
		return nil
	}
	return s.keys.forward.seal(kindForward, s.id, nil, p.appendHeader(nil, false))
}

// openRow leaves out what does not open: it is damaged, or from another life or era.
func openRow(aead cipher.AEAD, row Row) []supply.Placed {
	blocks := make([]supply.Placed, 0, len(row))
	buffers := make([][shelvedPlainSize]byte, len(row))
	for place := range row {
		if b, ok := openPlace(aead, row, place, buffers[place][:0]); ok {
			blocks = append(blocks, b)
		}
	}
	return blocks
}

// openPlace returns a block that points into buffer.
func openPlace(aead cipher.AEAD, row Row, place int, buffer []byte) (b supply.Placed, ok bool) {
	if place >= len(row) || len(row[place]) != ShelvedSize {
		return b, false
	}
	plain, err := aead.Open(buffer, row[place][:aead.NonceSize()], row[place][aead.NonceSize():], nil)
	if err != nil {
		return b, false
	}
	number := supply.Number(binary.BigEndian.Uint32(plain))
	expiry := int64(binary.BigEndian.Uint64(plain[4:]))
	return supply.Placed{Place: place, Number: number, Expiry: expiry, Block: (*sphinx.Block)(plain[12:])}, true
}
