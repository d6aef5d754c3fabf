package migrate

// Up to level 6 the archive had no log. Whatever took access away left a memo there, which a restored cell acted on.
// So a backup is converted by doing each such act again: see redo.go for conversations, and redostaff.go for editors.
// If memos may be lost, it takes the safe side of a stale restore.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/offline"
)

// The shared entries by which levels 3 to 6 followed restores.
const (
	checkedKey  = "conversation-era" // the last era whose memos were heeded
	doubtKey    = "conversation-doubt"
	gapsKey     = "conversation-gaps" // those that the cell had seen
	deskEraKey  = "desk-era"
	markedKey   = "archive"
	salvagedKey = "wick-salvaged/"

	// gapsName has a part for each time that the archive was found to have lost something.
	gapsName = "gaps" + archive.MemoSuffix
)

// Memos are where a newsroom's are, and the keys to the editors'.
type Memos struct {
	// Live is the newsroom's archive, and Kept is a backup's copy of it. Either may be nil.
	Live, Kept archive.Archive
	// Spent has the names that Live had lost before the backup was made.
	Spent map[string]bool
	// DeskKeys and StoreKeys seal the copies of the staff and of the key store: the present one, and those from before each revocation.
	DeskKeys, StoreKeys [][32]byte
	Cells               int

	live, kept map[string][]int // the numbers of each memo's parts
	marked     bool             // Live has been a newsroom's
}

// A restoration is a level 6 cell's last.
type restoration struct {
	Era           uint64
	Time, Settled time.Time
	Uncompared    bool
}

func entryOf[T any](w *rewrite.Rewrite, key string) (v T) {
	json.Unmarshal(w.Entry(key), &v) // one that cannot be read is as good as none
	return v
}

func putJSON(w *rewrite.Rewrite, key string, v any) {
	value, _ := json.Marshal(v) // plain values always encode
	w.PutEntry(key, value)
}

// heed leaves the cell with no need of memos.
func (m *Memos) heed(ctx context.Context, w *rewrite.Rewrite) error {
	last := entryOf[restoration](w, conversation.RestoresKey)
	checked := string(w.Entry(checkedKey))
	r := conversation.Restores{
		Era: cmp.Or(w.Era, 1), Time: last.Time, Uncompared: last.Uncompared, Stale: last.Time,
		Withheld: entryOf[struct{ Time time.Time }](w, doubtKey).Time,
	}
	// A spool may have been restored, and converted before it had heeded them.
	if w.Era == 0 || w.From > 2 && checked != "" && checked != fmt.Sprintf("%x", w.Era) {
		if checked == fmt.Sprintf("%x", last.Era) {
			last.Settled = last.Time
		}
		r.Stale = w.Now.Truncate(time.Millisecond)
		if w.Era != 0 {
			r.Time = r.Stale
			r.Uncompared = true
		}
		if err := m.redo(ctx, w, &r, last.Settled); err != nil {
			return err
		}
	}
	if since := entryOf[struct{ Suspended time.Time }](w, deskEraKey).Suspended; !since.IsZero() {
		putJSON(w, "desk-suspension", struct{ Since time.Time }{since})
	}
	for _, key := range []string{checkedKey, doubtKey, gapsKey, deskEraKey, ratchetsKey} {
		w.PutEntry(key, nil)
	}
	putJSON(w, conversation.RestoresKey, r)
	return nil
}

// redo acts on every memo. A deletion from before the restore at settled was undone on purpose.
func (m *Memos) redo(ctx context.Context, w *rewrite.Rewrite, r *conversation.Restores, settled time.Time) error {
	if err := m.list(ctx); err != nil {
		return fmt.Errorf("reading the folder or bucket, for what was taken away since the backup (if it is lost for good, name a new one in the desk's file): %w", err)
	}
	decisions, decisionsWhole, err := m.readDecisions(ctx, w)
	if err != nil {
		return err
	}
	staffWhole, err := m.redoStaff(ctx, w)
	if err != nil {
		return err
	}
	doubted := w.From > 2 && !m.whole(w) || !decisionsWhole // earlier levels left none
	if doubted {
		r.Withheld = r.Stale
		w.Report("The folder or bucket cannot show all that was taken away since the backup. After a restore, no codename will bring back its history: see docs/restore.md.")
	}
	if doubted || w.From > 2 && !staffWhole {
		r.Suspended = r.Stale
		w.Report("Nothing says who was removed since the backup. After a restore, every account will be suspended: see docs/restore.md.")
	}
	return errors.Join(m.redoKeyStore(ctx, w), w.EachSession(func(s *rewrite.Stored) error {
		return (&redoing{Memos: m, settled: settled, decisions: decisions}).conversation(ctx, w, s)
	}))
}

func (m *Memos) list(ctx context.Context) (err error) {
	if m.live != nil {
		return nil
	}
	m.kept, _, err = archive.Memos(ctx, m.Kept)
	if err == nil {
		m.live, m.marked, err = archive.Memos(ctx, m.Live)
	}
	return err
}

// whole reports that the archive has every memo since the backup.
func (m *Memos) whole(w *rewrite.Rewrite) bool {
	seen := entryOf[[]int](w, gapsKey)
	for name, numbers := range m.kept {
		if !m.Spent[name] && !includes(m.live[name], numbers) {
			return false
		}
	}
	return m.marked && w.Entry(markedKey) != nil && includes(seen, m.live[gapsName])
}

func includes(all, some []int) bool {
	return !slices.ContainsFunc(some, func(n int) bool { return !slices.Contains(all, n) })
}

func (m *Memos) has(key conversation.Key) bool {
	return len(m.live[memoName(key)])+len(m.kept[memoName(key)]) > 0
}

func memoName(key conversation.Key) string { return key.Name() + archive.MemoSuffix }

// parts returns a memo's by number, from either place. One that is damaged in both is empty.
func (m *Memos) parts(ctx context.Context, name string) (map[int][]byte, error) {
	parts := map[int][]byte{}
	err := readParts(ctx, m.Live, name, m.live[name], parts)
	return parts, errors.Join(err, readParts(ctx, m.Kept, name, m.kept[name], parts))
}

func readParts(ctx context.Context, a archive.Archive, name string, numbers []int, parts map[int][]byte) error {
	for _, number := range numbers {
		if len(parts[number]) > 0 {
			continue
		}
		part, err := a.Get(ctx, name, number)
		if err != nil && !errors.Is(err, archive.ErrLost) {
			return err
		}
		parts[number] = part
	}
	return nil
}

// open returns what the parts of a memo hold. One that is damaged holds nothing.
func (m *Memos) open(ctx context.Context, key conversation.Key) (plain [][]byte, err error) {
	parts, err := m.parts(ctx, memoName(key))
	for _, sealed := range parts {
		text, _ := (*format.DocumentKey)(&key).Open(0, sealed)
		plain = append(plain, text)
	}
	return plain, err
}

// dropMemoRecords removes what only memos and salvages needed of each conversation. A choice that still waits is confirmed by the log.
func dropMemoRecords(w *rewrite.Rewrite) error {
	return w.EachSession(func(s *rewrite.Stored) error {
		h, _ := conversation.DecodeHead(s.Get(conversation.HeadKey)) // one that cannot be read has no choices
		for _, option := range offline.Options {
			if s.Get(conversation.ChoreTable+memoName(memoKey(h.Key, actChoose(option)))) != nil {
				s.Put(conversation.ChoreTable+conversation.ChoiceName(option), []byte(conversation.ChoreConfirm))
			}
		}
		for _, key := range s.Keys(conversation.ChoreTable) {
			if bytes.HasPrefix(s.Get(key), []byte("memo")) {
				s.Delete(key)
			}
		}
		for _, key := range []string{editorsKey, restrictionKey, conversation.IDTable + "spared"} {
			if s.Get(key) != nil {
				s.Delete(key)
			}
		}
		if open, err := conversation.DecodePage(s.Get(conversation.OpenKey)); err == nil && spareIn(s.Get(conversation.OpenKey)) != nil {
			s.Put(conversation.OpenKey, open.Encode()) // its spare has keys that the head will forget
		}
		return nil
	})
}

// Digest is the [archive.Digest] of the memos that a backup's conversion has found in the newsroom's own archive.
func (m *Memos) Digest() []byte { return archive.Digest(m.live) }
