package editor

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"net/http"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/sealing"
)

var (
	errUnverified = conflict("This document could not be verified, so it is not offered. Ask the source to send it again, or a colleague for the keys.")
	errOtherBytes = errors.New("the desk gave other bytes than the source sent")
)

// Document returns the bytes that their sender signed for, or stops short of their end.
func (p *Program) Document(ctx context.Context, part screens.Part) (lanternpost.Document, io.ReadCloser, error) {
	var it item
	_, err := p.reader(ctx)
	if err == nil {
		err = p.catchUp(ctx, part.ID)
	}
	if err == nil {
		err = p.with(part.ID, func(c *conversation) error {
			if part.Position < 0 || part.Position >= len(c.items) {
				return screens.ErrNoPage
			}
			it = c.items[part.Position]
			switch {
			case it.Kind == lanternpost.Unavailable:
				return unavailable("The place where documents are kept is down. Try again; if this goes on, tell your operator.")
			case it.File == nil || it.erased():
				return screens.ErrNoPage
			case !c.thread.Revise(it.Verdict).Good() && !(it.attached() && it.signed()):
				return errUnverified
			}
			return c.check(part.Target)
		})
	}
	if err != nil {
		return lanternpost.Document{}, nil, err
	}
	doc, content, err := p.desks.Document(ctx, part)
	if err != nil {
		return lanternpost.Document{}, nil, err
	}
	it.describe(&doc, it.Text)
	if !it.attached() {
		return doc, &checked{content, doc.Size, sha256.New(), doc.Hash}, nil
	}
	defer content.Close()
	if part.Trial {
		return doc, http.NoBody, nil
	}
	opened, err := openAttachment(sealing.ParseAttachment(*it.File, it.Text), screens.Moving(ctx, content))
	return doc, opened, err
}

// openAttachment gives no byte until all have the right hash, since nothing else shows that a desk has changed one.
func openAttachment(a sealing.Attachment, travelled io.Reader) (io.ReadCloser, error) {
	content, err := io.ReadAll(io.LimitReader(a.Open(travelled), min(a.Size, lanternpost.MaxAttachment)))
	switch {
	case err != nil || int64(len(content)) < a.Size:
		return nil, screens.ErrStoppedShort
	case sha256.Sum256(content) != a.Hash:
		return nil, conflict("The desk gave other bytes than the editor sent, so this file is not offered. Tell your operator.")
	}
	return io.NopCloser(bytes.NewReader(content)), nil
}

// A checked reader gives its last bytes only if all of them have the right hash.
type checked struct {
	io.ReadCloser
	left int64
	sum  hash.Hash
	want lanternpost.Hash
}

func (c *checked) Read(p []byte) (n int, err error) {
	if c.left > 0 {
		n, err = c.ReadCloser.Read(p[:min(int64(len(p)), c.left)])
		c.sum.Write(p[:n])
		c.left -= int64(n)
	}
	switch {
	case c.left > 0 && err == io.EOF:
		return n, errOtherBytes
	case c.left > 0:
		return n, err
	case lanternpost.Hash(c.sum.Sum(nil)) != c.want:
		return 0, errOtherBytes
	}
	return n, io.EOF
}

// DeleteDocument implements [screens.Store].
func (p *Program) DeleteDocument(ctx context.Context, part screens.Part) error {
	if err := p.checkSource(ctx, part.Target); err != nil {
		return err
	}
	defer p.refresh(ctx, part.ID)
	return p.desks.DeleteDocument(ctx, part)
}

// Export has a desk note one in the audit log. It is packed and sealed on this computer.
func (p *Program) Export(ctx context.Context, t screens.Target, pack func(context.Context) error) error {
	return p.desks.Export(ctx, t, pack)
}
