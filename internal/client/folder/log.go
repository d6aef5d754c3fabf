package folder

import (
	"bytes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"os"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/base/wire"
)

// A log is one file: a header, a mark, and then one frame for each commit.
//
//	header  magic, 32 bytes of salt, 16 bytes that show whether the key is right
//	mark    how long the log is known to have been on the disk (8), and 16 bytes that vouch for that; version 1 has none
//	frame   length (4), nonce (24), the changes sealed with XChaCha20-Poly1305 to the frame's offset
//	change  the key's length (varint), the key, 0 or the value's length plus 1 (varint), the value
//
// The first frame holds all that the folder held when the log was started.
type log struct {
	header [headerSize]byte
	derive func(purpose string) []byte
	aead   cipher.AEAD
	end    int64
}

var logFormat = version.Format{Name: "folder", Newest: 2}

const (
	magic      = "wick folder 2\n" // the format's line
	saltSize   = 32
	checkSize  = 16
	headerSize = len(magic) + saltSize + checkSize
	markSize   = 8 + checkSize
	lengthSize = 4
	nonceSize  = chacha20poly1305.NonceSizeX
)

func newLog(line string, key [32]byte, salt []byte) *log {
	derive := func(purpose string) []byte {
		mac := hmac.New(sha256.New, key[:])
		mac.Write([]byte(line + purpose))
		mac.Write(salt)
		return mac.Sum(nil)
	}
	l := &log{derive: derive, end: int64(headerSize + markSize)}
	copy(l.header[:], line+string(salt)+string(derive("check")))
	l.aead, _ = chacha20poly1305.NewX(derive("frame")) // fails only on a key of the wrong size
	return l
}

// startLog writes a new log, under a fresh salt, to an empty file.
func startLog(file *os.File, key [32]byte, changes []Change) (*log, error) {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	l := newLog(magic, key, salt)
	if _, err := file.Write(slices.Concat(l.header[:], l.mark(uint64(l.end)))); err != nil {
		return nil, err
	}
	return l, l.append(file, changes)
}

func (l *log) mark(length uint64) []byte {
	b := binary.BigEndian.AppendUint64(nil, length)
	return append(b, l.derive("mark" + string(b))[:checkSize]...)
}

// heads reports whether file is still this log.
func (l *log) heads(file io.ReaderAt) bool {
	var header [headerSize]byte
	_, err := file.ReadAt(header[:], 0)
	return err == nil && header == l.header
}

// A syncer is a file.
type syncer interface {
	io.WriterAt
	Sync() error
}

func (l *log) append(file syncer, changes []Change) error {
	frame := l.seal(appendChanges(nil, changes))
	start := l.end
	if _, err := file.WriteAt(frame, start); err != nil {
		spoil(file, start)
		return err
	}
	l.end += int64(len(frame))
	if err := file.Sync(); err != nil {
		spoil(file, start)
		return err
	}
	// From now on a bad last frame is damage. The commit has happened whatever becomes of the mark, so it must not be called failed.
	file.WriteAt(l.mark(uint64(l.end)), int64(headerSize))
	file.Sync()
	return nil
}

// spoil tears a frame that has failed. It may be whole in a cache, and the next opener would then act on
// what the user was told is not saved. If this fails too, there is nothing more to try.
func spoil(file io.WriterAt, frame int64) { file.WriteAt(make([]byte, lengthSize), frame) }

func (l *log) seal(plain []byte) []byte {
	sealed := nonceSize + len(plain) + chacha20poly1305.Overhead
	frame := make([]byte, lengthSize+nonceSize, lengthSize+sealed)
	binary.BigEndian.PutUint32(frame, uint32(sealed))
	rand.Read(frame[lengthSize:])
	return l.aead.Seal(frame, frame[lengthSize:], plain, binary.BigEndian.AppendUint64(nil, uint64(l.end)))
}

// open returns the contents of the frame at an offset and the offset after it, or zero if no
// whole and authentic frame is there.
func (l *log) open(file []byte, at int) (plain []byte, next int) {
	if len(file)-at < lengthSize {
		return nil, 0
	}
	sealed := uint64(binary.BigEndian.Uint32(file[at:]))
	rest := file[at+lengthSize:]
	if sealed < nonceSize || sealed > uint64(len(rest)) {
		return nil, 0
	}
	plain, err := l.aead.Open(nil, rest[:nonceSize], rest[nonceSize:sealed], binary.BigEndian.AppendUint64(nil, uint64(at)))
	if err != nil {
		return nil, 0
	}
	return plain, at + lengthSize + int(sealed)
}

// parseLog replays a log. A bad last frame beyond the mark is a commit that never returned, and is left out.
func parseLog(file []byte, key [32]byte) (map[string][]byte, error) {
	v, err := logFormat.CheckLine(file)
	if version.Foreign(err) {
		return nil, err
	}
	first := headerSize
	if v > 1 {
		first += markSize
	}
	if err != nil || len(file) < first || string(file[:len(magic)]) != logFormat.Line(v) {
		return nil, ErrDamaged
	}
	l := newLog(logFormat.Line(v), key, file[len(magic):][:saltSize])
	if !hmac.Equal(l.header[:], file[:headerSize]) {
		return nil, ErrWrongKey
	}
	values := map[string][]byte{}
	at := first
	for {
		plain, next := l.open(file, at)
		if next == 0 {
			break
		}
		if !replay(values, plain) {
			return nil, ErrDamaged
		}
		at = next
	}
	// The first frame was synced before the file got its name, and any frame was synced before the
	// next was begun. So in neither place is a bad frame a torn one.
	if at == first {
		return nil, ErrDamaged
	}
	if mark := file[headerSize:first]; len(mark) > 0 {
		length := binary.BigEndian.Uint64(mark)
		if uint64(at) < length && hmac.Equal(mark, l.mark(length)) { // a bad mark says nothing: it may be being written
			return nil, ErrDamaged
		}
	}
	for later := at + 1; later < len(file); later++ {
		if _, next := l.open(file, later); next != 0 {
			return nil, ErrDamaged
		}
	}
	return values, nil
}

func appendChanges(b []byte, changes []Change) []byte {
	for _, c := range changes {
		b = wire.AppendBlob(b, []byte(c.Key))
		if c.Value == nil {
			b = append(b, 0)
		} else {
			b = append(binary.AppendUvarint(b, uint64(len(c.Value))+1), c.Value...)
		}
	}
	return b
}

// replay applies what appendChanges wrote, and reports whether it was well formed.
func replay(values map[string][]byte, b []byte) bool {
	for r := wire.NewReader(b); r.More(); {
		c := Change{Key: string(r.Blob())}
		if length := r.Int(len(b)); length > 0 {
			c.Value = bytes.Clone(r.Bytes(length - 1))
		}
		if r.Err() != nil {
			return false
		}
		apply(values, c)
	}
	return true
}
