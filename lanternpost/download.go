package lanternpost

// An editor's file goes from its stream to the outbox, under a key of this folder's. Its bytes are released only once they are there.

import (
	"bytes"
	"context"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"

	"example.org/wick"
	"example.org/wick/internal/base/durable"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

// Accept is the person's yes to the file that the entry at a position offers. Nothing of it is fetched before, and no more than its
// Size after. It returns at once, and the download resumes after any crash or return. It gives [ErrNoFile] or [ErrVoid].
func (c *Conversation) Accept(ctx context.Context, position int) error {
	return c.update(ctx, func(s *step) error {
		if err := s.ended(); err != nil {
			return err
		}
		return s.Accept(position, device.Copy{File: rand.Text(), Key: format.NewDocumentKey()})
	})
}

// Discard stops fetching the file at a position, and deletes what this device has of it. The offer stands.
func (c *Conversation) Discard(ctx context.Context, position int) error {
	return c.update(ctx, func(s *step) error {
		s.Discard(position)
		return nil
	})
}

// OpenFile returns the editor's file at a position, once it is [Document.Fetched]. It checks the hash first, and
// otherwise gives [ErrNoFile].
func (c *Conversation) OpenFile(ctx context.Context, position int) (Document, io.ReadCloser, error) {
	var f fetched
	err := c.look(ctx, func(d *device.Device, _ *wick.Tx) (err error) {
		f, err = fetchedAt(c.cfg.Wick.Dir, d, position)
		return err
	})
	if err != nil {
		return Document{}, nil, err
	}
	r, err := f.open()
	if err == ErrNoFile {
		c.update(ctx, func(s *step) error { // so that it can be fetched again
			s.FailDownload(position)
			return nil
		})
	}
	return Document{Name: f.Name, Size: f.Size, Hash: f.Hash}, r, err
}

// ReadFile is [Conversation.OpenFile] for a folder, as [Read] is.
func ReadFile(dir string, secret Secret, position int) (io.ReadCloser, error) {
	d, err := read(dir, secret)
	if err != nil {
		return nil, err
	}
	f, err := fetchedAt(dir, d, position)
	if err != nil {
		return nil, err
	}
	return f.open()
}

// fetched is an attachment, and where its copy is.
type fetched struct {
	sealing.Attachment
	path string
	key  format.DocumentKey
}

func copyOf(dir string, d *device.Device, dl device.Download) fetched {
	a, _ := d.Attachment(dl.Position) // no bytes have the hash of one that is no longer trusted
	return fetched{a, filepath.Join(outboxDir(dir), dl.File), dl.Key}
}

func fetchedAt(dir string, d *device.Device, position int) (fetched, error) {
	dl := d.DownloadAt(position)
	if dl == nil || !dl.Whole() {
		return fetched{}, ErrNoFile
	}
	return copyOf(dir, d, *dl), nil
}

// open gives [ErrNoFile] unless the copy has the bytes that the editor chose.
func (f fetched) open() (io.ReadCloser, error) {
	file, err := os.Open(f.path)
	if errors.Is(err, os.ErrNotExist) {
		err = ErrNoFile
	}
	if err != nil {
		return nil, err
	}
	content := func() io.Reader {
		return f.Open(cipher.StreamReader{S: f.key.Stream(0), R: io.NewSectionReader(file, 0, f.Size)})
	}
	hash := sha256.New()
	_, err = io.CopyBuffer(hash, content(), make([]byte, format.PartSize))
	if err == nil && [sha256.Size]byte(hash.Sum(nil)) != f.Hash {
		err = ErrNoFile
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{content(), file}, nil
}

// download resets the streams of the downloads that have stopped, and moves on the one whose turn it is.
func (s *step) download() (err error) {
	for dl := s.NextDownload(); dl != nil && s.Stage == device.Ready && !s.over; dl = s.NextDownload() {
		var cut bool
		cut, err = s.tendDownload(dl)
		if !cut {
			break
		}
		s.FailDownload(dl.Position)
	}
	s.allow(s.NextDownload())
	err = errors.Join(err, s.confirmFetched())
	for _, stream := range s.Abandoned {
		if _, open := s.tx.Stream(wick.StreamID(stream)); open && !s.over {
			err = errors.Join(err, s.tx.Reset(wick.StreamID(stream)))
		}
	}
	return err
}

// confirmFetched tells a later session of each file that is whole, since the acknowledgement of its last bytes may have been lost.
// It asks for the bytes after the last, one file at a time.
func (s *step) confirmFetched() error {
	if s.Stage != device.Ready || s.over {
		return nil
	}
	for i := range s.Downloads {
		dl := &s.Downloads[i]
		st, open := s.tx.Stream(wick.StreamID(dl.Stream))
		switch {
		case !dl.Whole():
		case !dl.Asked:
			return s.request(dl)
		case open && st.Reset:
			s.Abandoned = append(s.Abandoned, dl.Stream)
		case open:
			return nil
		}
	}
	return nil
}

// tendDownload reports whether the newsroom has cut the download short.
func (s *step) tendDownload(dl *device.Download) (cut bool, err error) {
	if !dl.Asked {
		return false, s.request(dl)
	}
	st, open := s.tx.Stream(wick.StreamID(dl.Stream))
	held := st.Received - st.Released
	left := dl.Size - dl.Saved
	switch {
	case held > left:
		return false, format.ErrMalformed
	case !open || st.Reset || st.EOF && held < left:
		return true, nil
	case held >= min(left, minFeed):
		s.c.startFeeder()
	}
	return false, nil
}

// An allowance names a download that a dialled session has been told of.
type allowance struct {
	session *wick.Session
	file    string
}

// allow tells the session, once, how much of a download is to come, and takes back all that is left once that is over. dl may be nil.
// A stream outlasts its Dial, and what that was told does not. The session adds up what it is told within a moment, so the next
// download is allowed only once the newsroom has its request.
func (s *step) allow(dl *device.Download) {
	var next *allowance
	if dl != nil && dl.Asked {
		if st, _ := s.tx.Stream(wick.StreamID(dl.Stream)); st.Saved > 0 || st.Received > 0 {
			next = &allowance{s.tx.Session(), dl.File}
		}
	}
	switch last := s.c.allowed.Swap(next); {
	case last != nil && next == nil:
		last.session.AllowDownload(math.MinInt64)
	case next != nil && (last == nil || *last != *next):
		next.session.AllowDownload(dl.Size - dl.Saved)
	}
}

// request is the only place where a file is asked for. The person has agreed to it.
func (s *step) request(dl *device.Download) error {
	stream, err := s.tx.Open(wick.Bulk)
	if err != nil {
		return nil // too many are open: it waits
	}
	if _, err := s.tx.Write(stream, format.Encode(s.Request(dl, uint32(stream)))); err != nil {
		return err
	}
	return s.tx.CloseWrite(stream)
}

// drain moves what has arrived of a download to its copy. The disk must not be written with the session locked, so one step
// takes the bytes, and a second releases them unless the download has changed. One that the disk does not take has failed.
func (c *Conversation) drain() error {
	var taken device.Download
	var f fetched
	var arrived []byte
	err := c.look(c.life, func(d *device.Device, tx *wick.Tx) error {
		if dl := d.NextDownload(); dl != nil && dl.Asked {
			taken = *dl
			f = copyOf(c.cfg.Wick.Dir, d, taken)
			arrived = bytes.Clone(tx.PeekFirst(wick.StreamID(dl.Stream), int(dl.Size-dl.Saved)))
		}
		return nil
	})
	if err != nil || len(arrived) == 0 {
		return err
	}
	failure := c.extend(taken, f, arrived)
	if failure != nil {
		durable.Remove(f.path) // first, since a full disk could not save the next step either
	}
	return c.update(c.life, func(s *step) error {
		dl := s.DownloadAt(taken.Position)
		st, _ := s.tx.Stream(wick.StreamID(taken.Stream))
		switch {
		case dl == nil || dl.File != taken.File:
			s.Freed = append(s.Freed, taken.Copy) // it may have been made again since it was discarded
		case *dl != taken || st.Received-st.Released < int64(len(arrived)):
		case failure != nil:
			s.FailDownload(dl.Position)
		default:
			dl.Saved += int64(len(arrived))
			if tell := c.cfg.Events.Fetched; tell != nil && dl.Whole() {
				e := describe(s.Device, s.Entry(dl.Position), wick.Status{})
				s.tx.OnSaved(func() { tell(e) })
			}
			return s.tx.Release(st.ID, len(arrived))
		}
		return nil
	})
}

// extend adds bytes to a download's copy, and checks that if they end it.
func (c *Conversation) extend(dl device.Download, f fetched, arrived []byte) error {
	file, err := c.createCopy(dl.Copy, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	dl.Key.Stream(dl.Saved).XORKeyStream(arrived, arrived)
	if _, err := file.WriteAt(arrived, dl.Saved); err != nil {
		return err
	}
	if dl.Saved == 0 {
		err = c.syncNew(file)
	} else {
		err = file.Sync()
	}
	if err != nil || dl.Saved+int64(len(arrived)) < dl.Size {
		return err
	}
	whole, err := f.open()
	if err != nil {
		return err
	}
	return whole.Close()
}

func describeAttachment(d *device.Device, e device.Entry) *Document {
	a, _ := d.Attachment(e.Position)
	doc := &Document{Name: a.Name, Size: a.Size, Hash: a.Hash, Sealed: e.File.Sealed, Verdict: Verdict(e.File.Fate.Verdict), Deleted: e.File.Fate.Deleted}
	if dl := d.DownloadAt(e.Position); dl != nil && a.Size > 0 {
		doc.Saved = dl.Saved
		doc.Accepted = true
		doc.Fetched = dl.Whole()
	}
	return doc
}
