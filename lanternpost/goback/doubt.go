package goback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.org/wick/intake"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

// A DoubtError refuses to go back, since the log does not follow from the backup, and lacks something that the backup has.
// That may have been deleted, or only lost by an earlier restore. [Plan.Undo] takes it as lost.
type DoubtError struct{ Conversations []tipline.ID }

func (e *DoubtError) Error() string {
	return fmt.Sprintf("nothing was restored, since the log cannot show what was deleted in %d of the backup's conversations", len(e.Conversations))
}

var errRehearsed = errors.New("the rehearsal has read the log")

// rehearse finds the doubts first, since a recovery sees the log's spool only once it has stopped the earlier cluster.
func (p Plan) rehearse(ctx context.Context, spool *rewrite.Rewrite) error {
	_, err := intake.Recover(ctx, p.Node, intake.Recovery{Root: p.Root, Rehearse: true, Amend: func(log io.Reader) (func(io.Writer, bool) error, error) {
		_, err := p.readLog(spool, log)
		return nil, cmp.Or(err, errRehearsed)
	}})
	if errors.Is(err, errRehearsed) {
		return nil
	}
	return err
}

// readLog reads the log's spool, unless that leaves something in doubt.
func (p Plan) readLog(spool *rewrite.Rewrite, log io.Reader) (*rewrite.Rewrite, error) {
	later, err := rewrite.ReadLog(p.Node, log)
	if err == nil && p.isBefore(spool, later) && !p.leadsTo(spool, later) {
		err = p.refuseDoubts(spool, later)
	}
	return later, err
}

// refuseDoubts returns a [DoubtError] if the log lacks a conversation or a document of the backup, and Undo does not name that.
func (p Plan) refuseDoubts(spool, later *rewrite.Rewrite) error {
	was, err := holdingsOf(spool)
	if err != nil {
		return err
	}
	now, err := holdingsOf(later)
	if err != nil {
		return err
	}
	lacks := map[rewrite.ID]bool{}
	for d, whole := range was.documents {
		if stillWhole, has := now.documents[d]; !has || whole && !stillWhole {
			lacks[d.box] = true
		}
	}
	var doubted []tipline.ID
	for _, box := range was.boxes {
		_, has := now.live[box]
		if id := was.live[box]; (!has || lacks[box]) && !slices.Contains(p.Undo, id) {
			doubted = append(doubted, id)
		}
	}
	if len(doubted) > 0 {
		return &DoubtError{doubted}
	}
	return nil
}

// holdings are the conversations and documents that a spool has, and has not deleted.
type holdings struct {
	boxes     []rewrite.ID // live's, in order
	live      map[rewrite.ID]tipline.ID
	documents map[documentID]bool // true if it is whole
}

type documentID struct {
	box   rewrite.ID
	entry format.EntryID
}

// holdingsOf leaves out what cannot be read, which is shown to nobody.
func holdingsOf(spool *rewrite.Rewrite) (holdings, error) {
	all := holdings{live: map[rewrite.ID]tipline.ID{}, documents: map[documentID]bool{}}
	for r, err := range spool.Table(headTable) {
		if err != nil {
			return all, err
		}
		if h, err := conversation.DecodeHead(r.Value); err == nil && h.Stage == conversation.Live {
			all.boxes = append(all.boxes, r.Session)
			all.live[r.Session] = h.ID
		}
	}
	for r, err := range spool.Table(documentTable) {
		if err != nil {
			return all, err
		}
		if d, err := conversation.DecodeDocument(r.Value); err == nil && d.Parts != nil {
			id := documentID{r.Session, d.EntryID()}
			all.documents[id] = all.documents[id] || d.Document.Verdict == tipline.Verified
		}
	}
	return all, nil
}
