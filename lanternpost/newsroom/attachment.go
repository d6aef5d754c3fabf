package newsroom

// This file takes an editor's file to the archive, and from there to a source that asks for it.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

const (
	// reservedFor is how long a file may take to arrive. The parts of one whose node has died are removed after that.
	reservedFor = time.Hour
	// partsAtOnce is how many of one file are on their way to the archive.
	partsAtOnce = 8
	// callPatience is how long each call to the conversation's owner may take: several failovers' worth.
	callPatience = 20 * time.Second
)

var errReserved = errors.New("an editor's file may still be arriving")

// Attach is [Newsroom.Submit] for one reply that offers a file. Its text is the file's name, or its body is sealed, and then so is
// content. Nothing is filed until every archive has all of that. A retry reads content again, and files nothing more.
func (n *Newsroom) Attach(ctx context.Context, id tipline.ID, m Message, content io.Reader, with intake.Entry) (positions []int, err error) {
	longest := tipline.MaxName
	if m.Entry != 0 {
		longest += format.MaxWrapping
	}
	if m.Note || m.Kind != 0 || len(m.Text) == 0 || len(m.Text) > longest {
		return nil, tipline.ErrBadName
	}
	d := conversation.NewAttachment(m.Entry != 0)
	reserving, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	box, err := n.reach(reserving, id, callReserve.to(reserving, n, about(ctx, n, id, d.Parts.Name)))
	if err != nil {
		return nil, err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callPatience)
		defer cancel()
		callAbandon.tell(ctx, n, box, d.Parts.Name) // if this fails, the reservation runs out
	}()
	if err := n.putAttachment(ctx, d, content); err != nil {
		return nil, err
	}
	m.Attachment = d.Encode()
	filing, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	return n.Submit(filing, id, []Message{m}, with)
}

func (n *Newsroom) putAttachment(ctx context.Context, d *conversation.Document, content io.Reader) error {
	g, putting := errgroup.WithContext(ctx)
	g.SetLimit(partsAtOnce)
	hash := sha256.New()
	content = io.TeeReader(io.LimitReader(content, format.MaxAttachment+1), hash)
	var err error
	for err == nil && putting.Err() == nil {
		var next []byte
		next, err = io.ReadAll(io.LimitReader(content, format.PartSize))
		if err != nil || len(next) == 0 {
			break
		}
		var part conversation.SealedPart
		part, err = d.Seal(next)
		g.Go(func() error { return n.archive.Put(putting, d.Parts.Name, part.Number, part.Bytes) })
	}
	d.Complete(tipline.Hash(hash.Sum(nil)))
	if size := d.Document.Size; size == 0 || size > format.MaxAttachment {
		err = cmp.Or(err, tipline.ErrAttachmentSize)
	}
	return cmp.Or(g.Wait(), ctx.Err(), err)
}

func (n *Newsroom) reserve(s *step, a asking[string]) error {
	err := s.Check(a.Asker)
	if err == nil {
		s.Owe(conversation.Errand{Name: a.What, Chore: conversation.ChoreReserve})
	}
	return err
}

// startFeeding has the next load of a file brought from the archive, for a step to send.
func (n *Newsroom) startFeeding(box wick.SessionID, session *wick.Session) {
	n.start(job{feedingJob, box, session}, n.fetching, func(ctx context.Context) error { return unlessClosed(n.feedDownload(ctx, session)) })
}

func (n *Newsroom) feedDownload(ctx context.Context, session *wick.Session) error {
	var dl *conversation.Download
	update := func(fn func(*step) error) error {
		return session.Update(ctx, func(tx *wick.Tx) error { return n.step(tx, fn) })
	}
	err := update(func(s *step) error {
		dl = s.NextDownload()
		return nil
	})
	if err != nil || dl == nil {
		return err
	}
	starts := dl.Starts()
	parts := make([][]byte, len(starts))
	var g errgroup.Group
	for i, from := range starts {
		g.Go(func() (err error) {
			parts[i], err = (&reader{ctx: ctx, n: n, record: dl.Document, from: from}).fetch()
			return err
		})
	}
	if err := g.Wait(); errors.Is(err, ErrDamaged) {
		parts = nil
	} else if err != nil {
		return err
	}
	return update(func(s *step) error { return s.Feed(*dl, slices.Concat(parts...)) })
}
