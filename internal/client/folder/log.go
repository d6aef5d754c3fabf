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

	"golang.org/x/crypto/chacha20poly1305"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/base/wire"
)

// A log is one file: a header, then one frame for each commit.
//
//	header  magic, 32 bytes of salt, 16 bytes that show whether the key is right
//	frame   length (4), nonce (24), the changes sealed with XChaCha20-Poly1305 to the frame's offset
//	change  the key's length (varint), the key, 0 or the value's length plus 1 (varint), the value
//
// The first frame holds all that the folder held when the log was started.
type log struct {
	header [headerSize]byte
	aead   cipher.AEAD
	end    int64
}

var logFormat = version.Format{Name: "folder", Newest: 1}

const (
	magic      = "wick folder 1\n" // the format's line
	saltSize   = 32
	checkSize  = 16
	headerSize = len(magic) + saltSize + checkSize
	lengthSize = 4
	nonceSize  = chacha20poly1305.NonceSizeX
)

func newLog(key [32]byte, salt []byte) *log {
	derive := func(purpose string) []byte {
		mac := hmac.New(sha256.New, key[:])
		mac.Write([]byte(magic + purpose))
		mac.Write(salt)
		return mac.Sum(nil)
	}
	l := &log{end: int64(headerSize)}
	copy(l.header[:], magic+string(salt)+string(derive("check")))
	l.aead, _ = chacha20poly1305.NewX(derive("frame")) // fails only on a key of the wrong size
	return l
}

// startLog writes a new log, under a fresh salt, to an empty file.
func startLog(file *os.File, key [32]byte, changes []Change) (*log, error) {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	l := newLog(key, salt)
	if _, err := file.Write(l.header[:]); err != nil {
		return nil, err
	}
	return l, l.append(file, changes)
}

// heads reports whether file is still this log.
func (l *log) heads(file io.ReaderAt) bool {
	var header [headerSize]byte
	_, err := file.ReadAt(header[:], 0)
	return err == nil && header == l.header
}

func (l *log) append(file *os.File, changes []Change) error {
	frame := l.seal(appendChanges(nil, changes))
	if _, err := file.WriteAt(frame, l.end); err != nil {
		return err
	}
	l.end += int64(len(frame))
	return file.Sync()
}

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

// parseLog replays a log. A bad last frame is a commit that never returned, and is left out.
func parseLog(file []byte, key [32]byte) (map[string][]byte, error) {
	if _, err := logFormat.CheckLine(file); version.Foreign(err) {
		return nil, err
	}
	if len(file) < headerSize || string(file[:len(magic)]) != magic {
		return nil, ErrDamaged
	}
	l := newLog(key, file[len(magic):][:saltSize])
	if !hmac.Equal(l.header[:], file[:headerSize]) {
		return nil, ErrWrongKey
	}
	values := map[string][]byte{}
	at := headerSize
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
	if at == headerSize {
		return nil, ErrDamaged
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
