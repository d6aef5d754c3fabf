package newsroom

// This file and changes.go are the [filing.Vault].

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/tipline"
)

var _ filing.Vault = (*Newsroom)(nil)

const (
	// One call of Logs reads so many conversations at once, and gives about logsSize, with each entry counted as
	// entryCost more than its text. What it has not read after logsPatience counts as silent.
	logsAtOnce   = 16
	logsSize     = 4 << 20
	entryCost    = 256
	logsPatience = 8 * time.Second
)

// A knownMasthead is what a card says of sealing.
type knownMasthead struct {
	serial  uint64
	sealing *tipline.Sealing
}

// Sealed reports whether the masthead has messages sealed from end to end.
func (n *Newsroom) Sealed() bool { return n.sealing() != nil }

func (n *Newsroom) sealing() *tipline.Sealing {
	card := n.node.Card()
	if known := n.masthead.Load(); known != nil && known.serial == card.Serial {
		return known.sealing
	}
	m, _ := tipline.ParseMasthead(card.Text) // sources send nothing under one that cannot be read
	n.masthead.Store(&knownMasthead{card.Serial, m.Sealing})
	return m.Sealing
}

// KeyStore implements [filing.Vault].
func (n *Newsroom) KeyStore(ctx context.Context) (filing.KeyStore, error) { return n.keys.Read(ctx) }

// AddToKeyStore implements [filing.Vault].
func (n *Newsroom) AddToKeyStore(ctx context.Context, more filing.KeyStore) error {
	return n.keys.Add(ctx, editorOf(ctx), more)
}

// PublishList implements [filing.Vault].
func (n *Newsroom) PublishList(ctx context.Context, signed, personnel []byte) error {
	err := n.keys.Publish(ctx, signed, personnel)
	if err == nil {
		n.confirmIn(ctx, n.cells.All(), nil)
	}
	return err
}

// Logs implements [filing.Vault].
func (n *Newsroom) Logs(ctx context.Context, wanted []filing.From) ([]filing.Log, error) {
	if len(wanted) > filing.MaxLogs {
		return nil, filing.ErrManyLogs
	}
	reading, cancel := context.WithTimeout(ctx, logsPatience)
	defer cancel()
	reading, err := n.node.AsOfNow(reading)
	if err != nil {
		return nil, err
	}
	logs := make([]filing.Log, len(wanted))
	var spent atomic.Int64
	var g errgroup.Group
	readers := make(chan struct{}, logsAtOnce)
	for i, from := range wanted {
		g.Go(func() error {
			log, err := n.logOf(reading, from, &spent, readers)
			if err != nil {
				gone := errors.Is(err, ErrNotFound)
				log = filing.Log{Gone: gone, Silent: !gone, Summary: Summary{ID: from.ID}}
			}
			logs[i] = log
			return nil
		})
	}
	g.Wait()
	return logs, ctx.Err()
}

// logOf takes a place among the readers only once it has the head. Another cell's head waits for a commit, which all should share.
func (n *Newsroom) logOf(ctx context.Context, from filing.From, spent *atomic.Int64, readers chan struct{}) (log filing.Log, err error) {
	box, h, err := n.headFor(ctx, from.ID)
	if err != nil {
		return log, err
	}
	readers <- struct{}{}
	defer func() { <-readers }()
	log = filing.Log{Summary: h.Shown(), Stamp: h.Stamp(), Shredded: int32(h.Shredded)}
	var documents []tipline.Entry
	if from.Position > 0 && h.Count[tipline.Upload] > 0 || h.Shredded > 0 {
		documents, err = n.documentsBefore(ctx, box, h.Entries)
	}
	log.Documents = slices.DeleteFunc(slices.Clone(documents), func(d tipline.Entry) bool { return d.Position >= from.Position })
	if err != nil || from.Position >= h.Entries || spent.Load() >= logsSize {
		return log, err
	}
	for e, err := range n.Log(ctx, box, from.Position) {
		if e.Kind == tipline.Unavailable {
			err = nil
			if i := slices.IndexFunc(documents, func(d tipline.Entry) bool { return d.Position == e.Position && d.Document.Deleted }); i >= 0 {
				e = documents[i] // its name must leave editors' programs without waiting for the archive
			}
		}
		if err != nil {
			return log, err
		}
		log.Entries = append(log.Entries, e)
		size := spent.Add(int64(entryCost + len(e.Text)))
		if e.Position+1 >= h.Entries || size >= logsSize {
			break
		}
	}
	return log, nil
}

// headFor returns a conversation's box and head, if the context's editor may see it. It asks the owner of
// one that it is not sure of.
func (n *Newsroom) headFor(ctx context.Context, id tipline.ID) (wick.SessionID, *head, error) {
	if card := n.catalogue.Card(id); card != nil {
		h, err := n.savedHead(ctx, card.Box)
		if err != nil {
			return card.Box, nil, err
		}
		if h.ID == id {
			return card.Box, &h, h.Check(n.asker(ctx, id))
		}
	}
	v, err := n.Look(ctx, id)
	if err != nil {
		return wick.SessionID{}, nil, err
	}
	return v.Box, v.head, nil
}

func (n *Newsroom) documentsBefore(ctx context.Context, box wick.SessionID, position int) (documents []tipline.Entry, err error) {
	for stored, err := range n.node.Records(ctx, box, conversation.DocumentTable) {
		if err != nil || stored.Key >= conversation.DocumentKey(position) {
			return documents, err
		}
		if d, err := conversation.DecodeDocument(stored.Value); err == nil {
			d.Text = nil
			documents = append(documents, d.Described())
		}
	}
	return documents, nil
}
