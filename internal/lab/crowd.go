package lab

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
	"example.org/wick/lanternpost"
)

// A crowd is one process's share of the sources: every so-many'th session.
type crowd struct {
	*process
	first, step int
	network     *wick.Network
	owners      map[string]string // by address

	drawn chan struct{} // closed once plan is set
	plan  *scenario.Plan

	sources map[int]*source // for the process's main goroutine alone
}

func (p *process) runSources(ctx context.Context) (err error) {
	all := p.layout.withRole(scenario.Source)
	c := &crowd{
		process: p, first: slices.Index(all, p.self), step: len(all),
		owners: p.layout.owners(), drawn: make(chan struct{}), sources: map[int]*source{},
	}
	if err := record.Recall(partsOf(p.Records, p.Start), p.Name, c.recall); err != nil {
		return err
	}
	if p.ReadBack {
		return c.readBack()
	}
	if c.network, err = wick.LoadNetwork(p.layout.path(networkFile)); err != nil {
		return err
	}

	// Only the first sessions' opening times are known before the warm-up has ended.
	c.launch(ctx, p.scenario.Draw(nil).Sessions[:p.scenario.Sessions.Count], 0)
	for sleep(ctx, boardPoll) {
		if c.post(ctx) > warmingUp && c.plan == nil {
			c.draw(ctx)
		}
	}
	return nil
}

// source returns the source of a session, which is made on first use.
func (c *crowd) source(number int) *source {
	if c.sources[number] == nil {
		name := scenario.SessionName(number)
		c.sources[number] = &source{crowd: c, number: number, name: name, dir: filepath.Join(c.Disk, name), receipts: map[string]bool{}}
	}
	return c.sources[number]
}

// secret stands for a source's codename.
func (l *Layout) secret(session int) lanternpost.Secret {
	return sha256.Sum256(fmt.Appendf(nil, "%s source %d", l.Token, session))
}

// recall brings back what this process had recorded before its host lost power.
func (c *crowd) recall(e *record.Event) {
	if number, ok := scenario.SessionNumber(e.Session); ok {
		c.source(number).note(e)
	}
}

// launch starts this process's sessions, from a number on, each at its time.
func (c *crowd) launch(ctx context.Context, sessions []scenario.Session, from int) {
	for number := c.first; number < len(sessions); number += c.step {
		if number >= from {
			go c.source(number).run(ctx, sessions[number].Open)
		}
	}
}

func (c *crowd) draw(ctx context.Context) {
	var absent []int
	if c.layout.askBoard(ctx, "/absent", struct{}{}, &absent) != nil {
		return // it is asked again after the next tally
	}
	c.plan = c.scenario.Draw(absent)
	close(c.drawn)
	c.launch(ctx, c.plan.Sessions, c.scenario.Sessions.Count)
}

// post puts a tally on the board, and returns the phase that the board shows.
func (c *crowd) post(ctx context.Context) phase {
	t := tally{Process: c.Name}
	if c.plan != nil {
		t.Counts.Drawn = 1
	}
	var news []*source
	for _, s := range c.sources {
		if s.count(&t) {
			news = append(news, s)
		}
	}
	var n notice
	if c.layout.askBoard(ctx, "/tally", t, &n) != nil {
		return warmingUp
	}
	for _, s := range news {
		s.posted = true
	}
	return n.Phase
}

// readBack records the editors' messages that are in the sources' folders.
func (c *crowd) readBack() error {
	var group errgroup.Group
	group.SetLimit(readers)
	for _, s := range c.sources {
		group.Go(func() error {
			entries, err := lanternpost.Read(s.dir, c.layout.secret(s.number))
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				// The checker will miss whatever was acknowledged from this folder.
				slog.Error("a folder cannot be read", "session", s.name, "error", err)
			}
			for _, entry := range entries {
				if entry.Kind == lanternpost.FromEditor {
					c.writer.Write(entryEvent(record.Kept, s.name, entry))
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// entryEvent is the record's line for an entry of a conversation, at either end.
func entryEvent(ev, session string, entry lanternpost.Entry) record.Event {
	m := scenario.Message{From: scenario.Source, Upload: entry.Kind == lanternpost.Upload, Number: entry.Seq}
	if entry.Kind == lanternpost.FromEditor {
		m.From = scenario.Editor
	}
	e := record.Event{Ev: ev, Session: session, Stream: m.Stream(), From: m.From, Seq: m.Seq()}
	switch {
	case ev == record.Acked:
	case m.Upload:
		// The newsroom has hashed what it received, and found it to be this.
		e.Bytes, e.SHA = int(entry.Document.Size), hex.EncodeToString(entry.Document.Hash[:8])
	default:
		e.Bytes, e.SHA = len(entry.Text), record.SHA(entry.Text)
	}
	return e
}
