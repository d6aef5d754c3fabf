package source

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/crypto/chacha20"

	"example.org/wick/internal/base/durable"
	"example.org/wick/lanternpost"
)

const stagedPrefix = "staged-"

// Stage inspects a document that arrives as a stream, as one from a browser
// does. Its copy is encrypted under a key that is only ever in memory.
func (c *Client) Stage(name string, r io.Reader) (*Document, error) {
	stager := c.NewStager()
	defer stager.Close()
	return stager.Stage(name, r)
}

// A Stager is [Client.Stage] for documents that arrive together. Their copies share one open file.
type Stager struct {
	dir     string
	staged  *staged
	release func() error
}

// NewStager returns one that must be closed.
func (c *Client) NewStager() *Stager { return &Stager{dir: c.dir} }

// Stage inspects the next document.
func (s *Stager) Stage(name string, r io.Reader) (*Document, error) {
	if s.staged == nil {
		f, err := os.OpenFile(filepath.Join(s.dir, stagedPrefix+rand.Text()), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return nil, err
		}
		s.staged = &staged{file: f}
		rand.Read(s.staged.key[:])
		s.release = s.staged.use()
	}
	start := s.staged.size
	size, err := io.Copy(s.staged, io.LimitReader(r, lanternpost.MaxDocument+1))
	if err == nil && size > lanternpost.MaxDocument {
		err = lanternpost.ErrTooLarge
	}
	if err != nil {
		s.staged.file.Truncate(start)
		s.Close() // the next takes another file, so that no part of the key stream is used twice
		return nil, err
	}
	return NewDocument(name, size, stagedPart{io.NewSectionReader(s.staged, start, size), s.staged.use()})
}

// Close leaves the copies to their documents.
func (s *Stager) Close() {
	if s.staged != nil {
		s.release()
	}
	s.staged = nil
}

// A staged file is written once from start to end, and read anywhere.
type staged struct {
	file *os.File
	key  [chacha20.KeySize]byte
	size int64
	// users counts the documents in it, and the Stager that writes it.
	users atomic.Int32
}

// crypt encrypts or decrypts the bytes that belong at an offset.
func (s *staged) crypt(dst, src []byte, offset int64) {
	const blockSize = 64
	// The key is used for one file, so the nonce can be zero.
	c, _ := chacha20.NewUnauthenticatedCipher(s.key[:], make([]byte, chacha20.NonceSize))
	c.SetCounter(uint32(offset / blockSize))
	skip := make([]byte, offset%blockSize)
	c.XORKeyStream(skip, skip)
	c.XORKeyStream(dst, src)
}

func (s *staged) Write(p []byte) (int, error) {
	sealed := make([]byte, len(p))
	s.crypt(sealed, p, s.size)
	n, err := s.file.Write(sealed)
	s.size += int64(n)
	return n, err
}

func (s *staged) ReadAt(p []byte, offset int64) (int, error) {
	n, err := s.file.ReadAt(p, offset)
	if n > 0 {
		s.crypt(p, p[:n], offset)
	}
	return n, err
}

// use keeps the file until the function that it returns is first called.
func (s *staged) use() (release func() error) {
	s.users.Add(1)
	return sync.OnceValue(func() error {
		left := s.users.Add(-1)
		if left > 0 {
			return nil
		}
		return errors.Join(s.file.Close(), durable.Remove(s.file.Name()))
	})
}

// A stagedPart is one document's bytes in a staged file.
type stagedPart struct {
	*io.SectionReader
	release func() error
}

func (p stagedPart) Close() error { return p.release() }
