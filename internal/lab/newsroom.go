package lab

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strconv"

	"example.org/wick"
	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
	"example.org/wick/internal/link"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/newsroom"
)

// runIntake runs the tip line's newsroom on an intake node, and takes editors'
// messages in place of the desk. Documents stay in the spool, so that all that
// is acknowledged is on the disks that the faults attack.
func (p *process) runIntake(ctx context.Context) error {
	cfg := newsroom.Config{Intake: p.layout.intakeConfig(p.self, p.Disk)}
	if !p.ReadBack {
		w := p.witnessIntake()
		cfg.Intake.Hooks, cfg.Intake.Trace, cfg.Events = p.hooks(ctx), w.trace(), w.events()
		cfg.Intake.Hooks.Dial = w.dial(cfg.Intake.Hooks.Dial)
	}
	cfg.Intake.Hooks.Listen = p.rebind(cfg.Intake.Hooks.Listen)
	room, err := newsroom.Open(ctx, cfg)
	if err != nil {
		return err
	}
	defer room.Close()

	mux := http.NewServeMux()
	if p.ReadBack {
		route(mux, "/kept", func(ctx context.Context, session int) ([]record.Event, error) { return p.kept(ctx, room, session) })
	} else {
		route(mux, "/write", func(ctx context.Context, letters []letter) (struct{}, error) {
			return struct{}{}, p.write(ctx, room, letters)
		})
		route(mux, "/landed", func(ctx context.Context, l letter) (struct{}, error) { return struct{}{}, p.landed(ctx, room, l) })
	}
	if err := p.layout.serve(ctx, p.self, editorPort, mux); err != nil {
		return err
	}
	return room.Node().Wait()
}

// write sends letters, which are all to one session.
func (p *process) write(ctx context.Context, room *newsroom.Newsroom, letters []letter) error {
	var id lanternpost.ID
	var messages []newsroom.Message
	for _, l := range letters {
		id = p.layout.secret(l.Session).ID()
		messages = append(messages, newsroom.Message{ID: strconv.Itoa(l.Number), Text: l.Content})
	}
	_, err := room.SendAll(ctx, id, messages)
	return err
}

// landed fails while the newsroom still waits to hear that the source has saved a letter.
func (p *process) landed(ctx context.Context, room *newsroom.Newsroom, l letter) error {
	v, err := room.Look(ctx, p.layout.secret(l.Session).ID())
	if errors.Is(err, newsroom.ErrNotFound) {
		return nil
	}
	if err == nil && !v.Over && v.Delivery(l.Number) != wick.DeliverySaved {
		err = errors.New("the letter is not acknowledged yet")
	}
	return err
}

// rebind makes a node listen where its host does. A cluster's port would
// otherwise be bound to its host's name, which may mean loopback on that host.
func (p *process) rebind(next link.ListenFunc) link.ListenFunc {
	if next == nil {
		next = net.Listen
	}
	return func(network, address string) (net.Listener, error) {
		_, port, _ := net.SplitHostPort(address) // the layout wrote it
		return next(network, net.JoinHostPort(p.layout.Hosts[p.self.Host].bind(), port))
	}
}

// dial records whom the node connects to: a gateway would give sources away.
func (w *intakeWitness) dial(next link.DialFunc) link.DialFunc {
	if next == nil {
		next = new(net.Dialer).DialContext
	}
	owners := w.layout.owners()
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := next(ctx, network, address)
		if err == nil {
			w.writer.Write(record.Event{Ev: record.Link, Node: w.Name, Nodes: []string{owners[address]}})
		}
		return c, err
	}
}

func (w *intakeWitness) events() newsroom.Events {
	write := func(e record.Event, again bool) {
		e.Node, e.Again = w.Name, again
		w.writer.Write(e)
	}
	return newsroom.Events{
		Resumed: func(ref newsroom.Ref, state wick.State, history []lanternpost.Entry) {
			for _, e := range history {
				if whole(e) {
					write(entryEvent(record.Recv, ref.Session.String(), e), true)
				} else if e.Kind == lanternpost.FromEditor && e.Delivery == wick.DeliverySaved {
					write(entryEvent(record.Acked, ref.Session.String(), e), true)
				}
			}
			if state == wick.Failed {
				write(record.Event{Ev: record.Failed, Session: ref.Session.String()}, true)
			}
		},
		Received: func(ref newsroom.Ref, e lanternpost.Entry) {
			if whole(e) {
				write(entryEvent(record.Recv, ref.Session.String(), e), false)
			}
		},
		Written: func(ref newsroom.Ref, seq int, _ wick.StreamID, end int64) { w.written(ref.Session, seq, end) },
		Saved: func(ref newsroom.Ref, seq int) {
			w.saved(ref.Session, seq)
			write(entryEvent(record.Acked, ref.Session.String(), lanternpost.Entry{Kind: lanternpost.FromEditor, Seq: seq}), false)
		},
		Over: func(ref newsroom.Ref, state wick.State) {
			if state == wick.Failed {
				write(record.Event{Ev: record.Failed, Session: ref.Session.String()}, false)
			}
		},
	}
}

// whole reports whether an entry is something from the source that has all arrived.
func whole(e lanternpost.Entry) bool {
	return e.Kind == lanternpost.FromSource || e.Kind == lanternpost.Upload && e.Document.Verdict == lanternpost.Verified
}

// kept reads all that a source sent out of the spool, every byte of its documents included.
func (p *process) kept(ctx context.Context, room *newsroom.Newsroom, session int) (events []record.Event, err error) {
	id := p.layout.secret(session).ID()
	entries, err := room.History(ctx, id)
	if errors.Is(err, newsroom.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if !whole(entry) {
			continue
		}
		e := entryEvent(record.Kept, scenario.SessionName(session), entry)
		if entry.Kind == lanternpost.Upload {
			_, document, err := room.Document(ctx, id, entry.Position)
			if err == nil {
				e.SHA, e.Bytes, err = record.ReadSHA(document)
			}
			if errors.Is(err, newsroom.ErrDamaged) || errors.Is(err, newsroom.ErrNotFound) {
				slog.Error("a document is lost", "session", e.Session, "stream", e.Stream, "error", err)
				continue
			}
			if err != nil {
				return nil, err
			}
		}
		e.Node = p.Name
		events = append(events, e)
	}
	return events, nil
}
