package lanternpost

// A document may be chosen offline, or wait for days, and the newsroom may replace its keys meanwhile. So until the document
// is offered, the folder keeps the key of its copy, and seals that again if this run's masthead has other recipients.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"io"
	"slices"
	"strings"
	"time"

	"filippo.io/age"

	"example.org/wick/internal/base/durable"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
)

func recipientsDigest(m Masthead) device.Hash {
	return sha256.Sum256([]byte(strings.Join(slices.Sorted(slices.Values(m.Recipients)), " ")))
}

// A keyTap is a recipient that notes the file key which it wraps.
type keyTap struct {
	age.Recipient
	fileKey *[16]byte
}

func (t keyTap) WrapWithLabels(fileKey []byte) ([]*age.Stanza, []string, error) {
	copy(t.fileKey[:], fileKey)
	if labelled, ok := t.Recipient.(age.RecipientWithLabels); ok {
		return labelled.WrapWithLabels(fileKey)
	}
	stanzas, err := t.Wrap(fileKey)
	return stanzas, nil, err
}

// stashSealed writes r to the outbox, sealed to a masthead's recipients if it has any. The document has no name yet.
func (c *Conversation) stashSealed(ctx context.Context, keys Masthead, r io.Reader) (doc device.Document, stashed device.Copy, err error) {
	stashed = device.Copy{File: rand.Text(), Key: format.NewDocumentKey(), Sealing: device.CopySealing{Recipients: recipientsDigest(keys)}}
	original := sha256.New()
	recipients, err := keys.AgeRecipients()
	if err == nil && keys.Seals() {
		recipients[0] = keyTap{recipients[0], &stashed.Sealing.FileKey}
		r, err = age.EncryptReader(io.TeeReader(r, original), recipients...)
	}
	if err == nil {
		doc, err = c.stash(ctx, stashed, r)
	}
	if err != nil {
		durable.Remove(c.path(stashed))
		return doc, stashed, err
	}
	stashed.Size = doc.Size
	if keys.Seals() {
		doc.Sealed = true
		doc.Original = device.Hash(original.Sum(nil))
	}
	return doc, stashed, nil
}

// resealIfStale reports whether an upload must wait to be sealed again, and has that done. What was sealed never goes in the clear.
func (s *step) resealIfStale(u device.Upload) bool {
	keys := readCard(s.c.address, s.tx.Card()).masthead.ForTeam(s.Team())
	sealedTo := u.Copy.Sealing.Recipients
	if u.From > 0 || sealedTo == (device.Hash{}) || !keys.Seals() || sealedTo == recipientsDigest(keys) {
		return false
	}
	c := s.c
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed && !c.resealing.Swap(true) {
		c.workers.Go(func() { c.reseal(u.Copy, keys) })
	}
	return true
}

func (c *Conversation) reseal(old device.Copy, keys Masthead) {
	var doc device.Document
	var fresh device.Copy
	plain, failure := c.openCopy(old)
	if failure == nil {
		doc, fresh, failure = c.stashSealed(c.life, keys, plain)
	}
	finish := func(s *step) error {
		c.resealing.Store(false)
		if failure != nil {
			s.Withhold(old)
		} else if !s.Reseal(old, fresh, doc.Hash) {
			s.Freed = append(s.Freed, fresh)
		}
		return nil
	}
	for c.life.Err() == nil && c.update(c.life, finish) != nil {
		time.Sleep(feedRetry) // Session.Err tells the application what is wrong
	}
}

// openCopy returns the document as the person chose it.
func (c *Conversation) openCopy(u device.Copy) (io.Reader, error) {
	r := &copyReader{c: c, copy: u}
	if u.Sealing.FileKey == [16]byte{} {
		return r, nil
	}
	return age.Decrypt(r, age.NewInjectedFileKeyIdentity(u.Sealing.FileKey[:]))
}

type copyReader struct {
	c      *Conversation
	copy   device.Copy
	offset int64
	part   []byte
}

func (r *copyReader) Read(p []byte) (int, error) {
	if r.offset == r.copy.Size {
		return 0, io.EOF
	}
	if len(r.part) == 0 {
		r.part = r.c.readPart(r.copy, r.offset)
	}
	if len(r.part) == 0 {
		return 0, ErrNoCopy
	}
	n := copy(p, r.part)
	r.part = r.part[n:]
	r.offset += int64(n)
	return n, nil
}
