package lab

// A source says yes to each of the editors' files as soon as it is offered. The offer is a reply, whose text names the file's stream.

import (
	"context"
	"encoding/hex"
	"log/slog"
	"strings"

	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
	"example.org/wick/lanternpost"
)

func isOffer(e lanternpost.Entry) bool { return e.Kind == lanternpost.FromEditor && e.Document != nil }

func isDownload(stream string) bool { return strings.HasPrefix(stream, "download-") }

// fileEvent is the line for a file that a source has hashed, and found to be the one that was offered.
func fileEvent(ev, session string, e lanternpost.Entry) record.Event {
	d := e.Document
	return record.Event{Ev: ev, Session: session, Stream: d.Name, From: scenario.Editor, Bytes: int(d.Size), SHA: hex.EncodeToString(d.Hash[:8])}
}

// acceptFiles does so until ctx ends. It begins with those that an earlier life was offered.
func (s *source) acceptFiles(ctx context.Context, c *lanternpost.Conversation) error {
	for {
		entries, err := c.History(ctx)
		for _, e := range entries {
			if err == nil && isOffer(e) && !e.Document.Accepted {
				err = c.Accept(ctx, e.Position)
			}
		}
		if err != nil {
			return err
		}
		select {
		case <-s.offered:
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *source) noteOffer() {
	select {
	case s.offered <- struct{}{}:
	default:
	}
}

// keptFile reads every byte of a file back from the source's folder.
func (s *source) keptFile(entry lanternpost.Entry) {
	e := fileEvent(record.Kept, s.name, entry)
	file, err := lanternpost.ReadFile(s.dir, s.layout.secret(s.number), entry.Position)
	if err == nil {
		defer file.Close()
		e.SHA, e.Bytes, err = record.ReadSHA(file)
	}
	if err != nil {
		slog.Error("a file is lost", "session", s.name, "stream", e.Stream, "error", err)
		return
	}
	s.writer.Write(e)
}
