// Package watermark lets the first layer of relays tell a cell that its disks have gone back.
//
// A disk cannot tell a restart from being put back to an earlier copy, which lists reply blocks that have been spent
// since. But a block's first relay can. An intake node sends a watermark, which names its latest commit, ahead of its
// packets on each link. The relay remembers the last of each tenure, and hands them back when a node of that cell dials.
// If the spool has all those commits, it knows of every block that has reached the relay. A relay forgets only
// by restarting, which kills the blocks that begin there. If the spool lacks one, it has lost confirmed writes, and must not serve.
//
// It promises that a [Record] is complete, or says that it is not. A relay can read nothing of a watermark but its tenure's name.
package watermark

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/link"
)

// The frames of a link that carries watermarks, beside those of package mixnet. docs/links.md specifies them.
const (
	FrameMark   link.Kind = 0x40 + iota // intake node to relay: a Mark
	FrameRecord                         // relay to intake node, first: a Record
)

const (
	// TenureSize is the length of a tenure's name.
	TenureSize = 13
	// Size is the length of a Mark.
	Size = clearSize + 16 + chacha20poly1305.Overhead
	// clearSize is that of the name, and of the random part of the nonce. The era is the rest.
	clearSize = TenureSize + 16
)

// A Mark is a sealed [Progress]. Its tenure's name comes first, in the clear.
type Mark [Size]byte

// A Progress names a commit, and so all that came before it.
type Progress struct {
	Tenure  string // the word of its name
	Commits uint64
	Since   int64 // a revision of the spool from before the tenure began
}

// A Key seals one cell's marks. Each is bound to an era, since a restore rightly lacks the commits of the last.
type Key struct{ aead cipher.AEAD }

// NewKey returns the key for a secret that all the cell's nodes have.
func NewKey(secret [32]byte) Key {
	aead, _ := chacha20poly1305.NewX(secret[:]) // the size is right
	return Key{aead}
}

// Seal returns a mark. No two are alike, so a relay cannot tell whether the count has moved.
func (k Key) Seal(era uint64, p Progress) (m Mark) {
	copy(m[:TenureSize], p.Tenure)
	rand.Read(m[TenureSize:clearSize])
	plain := binary.BigEndian.AppendUint64(nil, p.Commits)
	plain = binary.BigEndian.AppendUint64(plain, uint64(p.Since))
	copy(m[clearSize:], k.aead.Seal(nil, m.nonce(era), plain, m[:TenureSize]))
	return m
}

// Open returns what Seal was given. It fails for a mark that is forged, under another key, or of another era.
func (k Key) Open(era uint64, m Mark) (p Progress, ok bool) {
	plain, err := k.aead.Open(nil, m.nonce(era), m[clearSize:], m[:TenureSize])
	if err != nil {
		return p, false
	}
	return Progress{string(m[:TenureSize]), binary.BigEndian.Uint64(plain), int64(binary.BigEndian.Uint64(plain[8:]))}, true
}

func (m Mark) nonce(era uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(m[TenureSize:clearSize]), era)
}

// A Record is what one relay remembers of one cell.
type Record struct {
	// Complete says that every packet from the cell, whose block may still work, came after one of the Marks.
	Complete bool
	Marks    []Mark
}

// Bytes returns the body of a FrameRecord.
func (r Record) Bytes() []byte {
	body := []byte{0}
	if r.Complete {
		body[0] = 1
	}
	for _, m := range r.Marks {
		body = append(body, m[:]...)
	}
	return body
}

// ParseRecord reads a FrameRecord, and reports whether it is one.
func ParseRecord(body []byte) (r Record, ok bool) {
	if len(body)%Size != 1 || body[0] > 1 {
		return r, false
	}
	r.Complete = body[0] == 1
	for m := range slices.Chunk(body[1:], Size) {
		r.Marks = append(r.Marks, Mark(m))
	}
	return r, true
}

// A Memory is a relay's, of one cell. Its zero value is ready. Its methods take the time until
// which a block that is spent now could work, or the present time.
type Memory struct {
	marks           []remembered // the least recent first
	incompleteUntil time.Time
}

type remembered struct {
	mark  Mark
	until time.Time
}

// Note takes a mark, in place of the last of its tenure.
func (m *Memory) Note(mark Mark, until time.Time) {
	m.marks = slices.DeleteFunc(m.marks, func(old remembered) bool { return [TenureSize]byte(old.mark[:]) == [TenureSize]byte(mark[:]) })
	if len(m.marks) == limits.Watermarks {
		m.Miss(m.marks[0].until)
		m.marks = slices.Delete(m.marks, 0, 1)
	}
	m.marks = append(m.marks, remembered{mark, until})
}

// Miss notes a packet for which there is no mark.
func (m *Memory) Miss(until time.Time) {
	if until.After(m.incompleteUntil) {
		m.incompleteUntil = until
	}
}

// Record returns what is remembered now.
func (m *Memory) Record(now time.Time) Record {
	r := Record{Complete: !now.Before(m.incompleteUntil)}
	for _, kept := range m.marks {
		if now.Before(kept.until) {
			r.Marks = append(r.Marks, kept.mark)
		}
	}
	return r
}
