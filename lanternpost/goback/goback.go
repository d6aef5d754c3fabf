// Package goback takes a newsroom's cell back to a backup, and keeps what its log shows to have been taken away since.
//
// It promises that a source's choice is never undone, and a deletion or a restriction only where the operator says so.
// It compares two states, so it needs no record of the acts. Where the log cannot tell a deletion from a loss, it refuses.
package goback

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/keystore"
	"example.org/wick/lanternpost/tipline"
)

// A Plan says what to go back to.
type Plan struct {
	Node intake.Config
	// Root is [intake.Recovery.Root].
	Root string
	// Made is when the backup was, in whole seconds, or zero if it does not say. LogEnd is [intake.LogHead].
	Made, LogEnd time.Time
	// Undo names the conversations whose deletions and restrictions are to be undone.
	Undo []tipline.ID
	// Stale is the operator's word that the log may end too soon.
	Stale bool
}

// A Report says what was kept as the log has it.
type Report struct {
	// Deleted are deleted again, Shredded have lost a document again, and Restricted keep only the readers that the log has too.
	Deleted, Shredded, Restricted []tipline.ID
	// Hidden have no reader on whom the log and the backup are known to agree. They are kept to the name "salvaged".
	Hidden []tipline.ID
	// Undeleted are back by [Plan.Undo]. The log has lost their choices and restrictions, so their histories are withheld.
	Undeleted []tipline.ID
	// Whole says that the log showed everything, so that no other history is withheld.
	Whole bool
	// Unvouched says that it would have, had anybody vouched for its end.
	Unvouched bool
}

// Amend reads the backup and the log, and returns an [intake.Recovery.Amend] or a [DoubtError]. It changes nothing.
// The report is complete once the recovery has succeeded.
func (p Plan) Amend(ctx context.Context, backup io.Reader, report *Report) (amend func(io.Reader) (func(io.Writer, bool) error, error), _ error) {
	spool, write, err := rewrite.ReadCopy(p.Node, backup)
	if err != nil {
		return nil, err
	}
	spool.PackTables = conversation.PackTables
	if err := p.checkUndo(spool); err != nil {
		return nil, err
	}
	if err := p.rehearse(ctx, spool); err != nil {
		return nil, err
	}
	return func(log io.Reader) (func(io.Writer, bool) error, error) {
		later, err := p.readLog(spool, log)
		return func(out io.Writer, logIsWhole bool) error {
			if err := p.keep(spool, later, logIsWhole, report); err != nil {
				return err
			}
			return write(out)
		}, err
	}, nil
}

func (p Plan) checkUndo(spool *rewrite.Rewrite) error {
	missing := slices.Clone(p.Undo)
	for r, err := range spool.Table(headTable) {
		if err != nil {
			return err
		}
		if h, _ := conversation.DecodeHead(r.Value); h.Stage == conversation.Live { // one that cannot be read is shown to nobody
			missing = slices.DeleteFunc(missing, func(id tipline.ID) bool { return id == h.ID })
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("this cell's backup has no conversation %v", missing[0])
	}
	return nil
}

func (p Plan) keep(spool, later *rewrite.Rewrite, logIsWhole bool, report *Report) error {
	was := restoresOf(spool)
	now := restoresOf(later)
	follows := p.leadsTo(spool, later)
	lostNothing := follows && now.Withheld.Equal(was.Withheld) && !p.Stale
	report.Whole = lostNothing && logIsWhole
	report.Unvouched = lostNothing && !logIsWhole
	var amended time.Time
	if report.Whole {
		amended = p.Made
	}
	value, _ := json.Marshal(amended) // it always encodes
	spool.PutEntry(conversation.AmendedKey, value)
	if follows {
		keepStaff(spool, later)
	}
	if !p.isBefore(spool, later) {
		return nil
	}
	k := keeper{spool: spool, undo: p.Undo, follows: follows, report: report}
	if err := k.read(later); err != nil {
		return err
	}
	return spool.EachSession(k.conversation)
}

// isBefore reports that the log may have something that came after the backup.
func (p Plan) isBefore(spool, later *rewrite.Rewrite) bool {
	return bytes.Equal(spool.Entry(conversation.SaltKey), later.Entry(conversation.SaltKey)) && !p.Made.After(p.LogEnd)
}

// leadsTo reports that the log's spool comes from the backup's, so that what it lacks was deleted.
func (p Plan) leadsTo(spool, later *rewrite.Rewrite) bool {
	shared := lineOf(spool, p.Made).Shared(lineOf(later, p.LogEnd))
	return p.isBefore(spool, later) && !p.Made.IsZero() && !shared.Before(p.Made)
}

// lineOf returns the past of a spool that ends at some time.
func lineOf(w *rewrite.Rewrite, end time.Time) conversation.Line {
	return conversation.ReadLine(w.Entry(conversation.LineKey)).Then(conversation.Stretch{Stale: restoresOf(w).Stale, Until: end})
}

func restoresOf(w *rewrite.Rewrite) (r conversation.Restores) {
	json.Unmarshal(w.Entry(conversation.RestoresKey), &r) // a newsroom that never ran has none
	return r
}

// keepStaff keeps who has been removed, and the latest keys. The restore suspends the other accounts.
func keepStaff(spool, later *rewrite.Rewrite) {
	for key, value := range later.Entries("account/") {
		spool.PutEntry(key, value)
	}
	for key, value := range later.Entries(keystore.Prefix) {
		spool.PutEntry(key, keystore.Merged(key, spool.Entry(key), value))
	}
}
