package session

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"example.org/wick/internal/protocol/supply"
	"example.org/wick/sphinx"
)

// This file is how the intake's blocks look on a shelf. internal/protocol/supply/bequest.go says why they can be kept there.

const (
	// A block is shelved with its number and its expiry.
	shelvedPlainSize = 4 + 8 + sphinx.BlockSize
	// ShelvedSize is the size of a block on a shelf.
	ShelvedSize = chacha20poly1305.NonceSize + shelvedPlainSize + chacha20poly1305.Overhead
)

// A Row is some of a session's sealed blocks, by place. The other places are nil.
type Row = [][]byte

// shelfKey comes from the session's own secret, so deleting the session voids its blocks on every shelf. Each life
// has its own key, since it numbers its blocks afresh. So has each era, since the bequest in a backup may
// have been spent since (promise 2).
func (s *Intake) shelfKey() cipher.AEAD {
	info := binary.BigEndian.AppendUint64([]byte("shelf"), s.config.Era)
	info = binary.BigEndian.AppendUint32(info, uint32(s.life))
	secret, _ := hkdf.Expand(sha256.New, s.bond[:], string(info), chacha20poly1305.KeySize) // the sizes are right
	aead, _ := chacha20poly1305.New(secret)
	return aead
}

// shelve returns the blocks that have yet to go on the shelf.
func (s *Intake) shelve() Row {
	placed := s.stock.Place()
	if len(placed) == 0 {
		return nil
	}
	aead := s.shelfKey()
	row := make(Row, placed[len(placed)-1].Place+1)
	plain := make([]byte, shelvedPlainSize)
	for _, b := range placed {
		binary.BigEndian.PutUint32(plain, uint32(b.Number))
		binary.BigEndian.PutUint64(plain[4:], uint64(b.Expiry))
		copy(plain[12:], b.Block[:])
		nonce := make([]byte, aead.NonceSize(), ShelvedSize)
		rand.Read(nonce)
		row[b.Place] = aead.Seal(nonce, nonce, plain, nil)
	}
	return row
}

// inherit looks through copies of the session's row until it has found the whole bequest. If some of that is
// lost, the source is sent a snapshot, and so replaces it.
func (s *Intake) inherit(now time.Time, bequest supply.Set, rows iter.Seq[Row]) {
	if len(bequest) == 0 {
		return
	}
	aead := s.shelfKey()
	for row := range rows {
		stocked, whole := s.stock.Inherit(bequest, openRow(aead, row))
		s.emit(Event{Kind: Stocked}, stocked...)
		if whole {
			return
		}
	}
	s.restocked = true
	s.owe(now)
	if s.stock.Len() < s.stock.Full()/2 {
		s.receiptMiss = missUrgent
		s.reserve.lift()
	}
}

// openRow leaves out what does not open: it is damaged, or from another life or era.
func openRow(aead cipher.AEAD, row Row) []supply.Placed {
	blocks := make([]supply.Placed, 0, len(row))
	buffer := make([]byte, 0, shelvedPlainSize)
	for place, sealed := range row {
		if len(sealed) != ShelvedSize {
			continue
		}
		plain, err := aead.Open(buffer, sealed[:aead.NonceSize()], sealed[aead.NonceSize():], nil)
		if err == nil {
			number := supply.Number(binary.BigEndian.Uint32(plain))
			expiry := int64(binary.BigEndian.Uint64(plain[4:]))
			blocks = append(blocks, supply.Placed{Place: place, Number: number, Expiry: expiry, Block: sphinx.Block(plain[12:])})
		}
	}
	return blocks
}
