package newsroom

// This file copies an archive, for a backup, a restore or a move. None of it needs a node.

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

const (
	// maxCopying is how many parts are copied at once.
	maxCopying = 32
	// maxNamed is how many lost parts a copy names.
	maxNamed = 20
	// maxUnread is how many parts may fail to be read before the fault is taken to be the whole archive's.
	maxUnread = 100
)

// Needed returns the parts that a newsroom would look for in its archive, if it were restored from a backup of
// its spool. kept returns the key from [Newsroom.Keep] that a shared entry has, or none.
func Needed(cfg intake.Config, backup string, kept func(intake.Entry) Key) (needed []Part, err error) {
	parts := map[wick.SessionID][]Part{}
	documents := map[wick.SessionID][]conversation.Document{}
	spooled := map[string]bool{}
	void := map[wick.SessionID]bool{} // their records are on the way out
	cfg.PackTables = packTables
	var unread error
	err = intake.ReadBackupContext(converting(context.Background(), nil), cfg, backup, func(r intake.Record) {
		var document conversation.Document
		switch {
		case r.Key == conversation.HeadKey:
			h, err := conversation.DecodeHead(r.Value)
			if err == conversation.ErrOldHead {
				unread = err
			}
			void[r.Session] = h.Stage != conversation.Live
			for i, s := range h.Segments {
				parts[r.Session] = append(parts[r.Session], Part{Name: h.Key.Name(), Number: s.Number(i)})
			}
		case strings.HasPrefix(r.Key, conversation.PartTable):
			spooled[r.Key] = true
		case strings.HasPrefix(r.Key, conversation.DocumentTable) && json.Unmarshal(r.Value, &document) == nil:
			if document.Parts != nil && document.Parts.Archived && document.Document.Verdict != lanternpost.Damaged {
				documents[r.Session] = append(documents[r.Session], document)
			}
		}
	}, func(e intake.Entry) {
		if key := kept(e); key != (Key{}) {
			needed = append(needed, Part{Name: key.Name()})
		}
	})
	err = cmp.Or(err, unread)
	for session, records := range documents {
		for _, r := range records {
			for from := int64(0); from < r.Document.Saved; from += int64(r.ArchivedSize(from)) {
				if !spooled[conversation.PartKey(r.Parts.Name, from)] {
					parts[session] = append(parts[session], Part{r.Parts.Name, conversation.PartNumber(from, r.ArchivedSize(from)), r.Parts})
				}
			}
		}
	}
	for session := range parts {
		if !void[session] {
			needed = append(needed, parts[session]...)
		}
	}
	return needed, err
}

// A copying is one pass over an archive.
type copying struct {
	to, from Archive
	// last says that from is then to be emptied. So every part is read in its new place, and none is passed over that may be sound.
	last bool
	// partial says that it is not to count as whole, and so gets no cell's signature.
	partial bool
	// renews says that no desk can have used to, so that from has the later of any two memos.
	renews        bool
	count, unread atomic.Int64
	lost          chan error
}

// Copy gives one archive the parts of another that it lacks, and reads each back. Those that are needed it also
// reads if they are there already, and replaces if they have rotted. If the copy is to count as whole it gives it
// the mark too. It refuses to copy from one that has no mark, or to another newsroom's. Either may be nil, for none.
//
// A part that is damaged or cannot be read, or is needed and nowhere, is left out. Copy then finishes the rest,
// and names some in an error that is [ErrLost].
func Copy(ctx context.Context, to, from Archive, whole bool, needed ...Part) (copied int64, err error) {
	c := &copying{partial: !whole}
	m, err := c.run(ctx, to, from, needed)
	if err == nil && whole && from != nil {
		err = writeMark(ctx, to, markName, m)
	}
	return c.outcome(err)
}

// BackUp is [Copy], to an archive that no desk is to use.
func BackUp(ctx context.Context, to, from Archive, needed ...Part) (copied int64, err error) {
	c := new(copying)
	m, err := c.run(ctx, to, from, needed)
	if err == nil && from != nil {
		err = writeMark(ctx, to, markName, mark{Address: m.Address, Backup: true})
	}
	return c.outcome(err)
}

// BeginMove is [Copy], ahead of a [Move], while the desks still use the old archive.
func BeginMove(ctx context.Context, to, from Archive, needed ...Part) (copied int64, err error) {
	if _, err := markFor(ctx, to, from); err != nil {
		return 0, err
	}
	if from != nil {
		writeMark(ctx, from, copiedName, tenancy{}) // one that takes no more writes is all the more to be copied
	}
	return Copy(ctx, to, from, false, needed...)
}

// Move makes the last copy of an archive, and takes its mark to the successor. First it closes the old one. A desk
// looks at the mark after each part that it puts, so even one that still runs relies on nothing that the copy misses.
// It can be run again if it is cut short.
func Move(ctx context.Context, to, from Archive, needed ...Part) (copied int64, err error) {
	m, err := markFor(ctx, to, from)
	if err != nil || from == nil {
		return 0, errors.Join(err, checkOpen(ctx, from))
	}
	if err := writeMark(ctx, from, markName, mark{Address: m.Address, Leaving: true}); err != nil {
		return 0, fmt.Errorf("the old folder or bucket could not be closed, so try again. If it will take no more writes, "+
			"stop every desk, and run `lanternpost-desk move --read-only`: %w", err)
	}
	c := &copying{last: true}
	err = c.rest(ctx, to, from, needed, func() error { return writeMark(ctx, from, copiedName, tenancy{}) })
	if err != nil {
		return c.outcome(errors.Join(err, reopen(context.WithoutCancel(ctx), from, m)))
	}
	err = writeMark(ctx, to, markName, m)
	if err == nil {
		err = impatient{from}.Delete(ctx, markName)
	}
	return c.outcome(err)
}

// MoveFromReadOnly is [Move] for an archive that takes no writes, and so cannot be closed. If any desk can
// still add to that, the new one will lack it.
func MoveFromReadOnly(ctx context.Context, to, from Archive, needed ...Part) (copied int64, err error) {
	m, err := markFor(ctx, to, from)
	if err != nil || from == nil {
		return 0, err
	}
	if used, err := readMark(ctx, to, markName, new(mark)); used || err != nil { // a repeat would bring back what has been deleted since
		return 0, cmp.Or(err, errors.New("the new folder or bucket has been used, or this move has already ended: start the desks with it, or give an empty one"))
	}
	c := &copying{last: true}
	err = c.rest(ctx, to, from, needed, func() error { return nil })
	if err == nil {
		err = writeMark(ctx, to, markName, m)
	}
	return c.outcome(err)
}

// rest makes a move's last copy, of all but the mark. It calls begin once it knows that the two archives are apart.
func (c *copying) rest(ctx context.Context, to, from Archive, needed []Part, begin func() error) error {
	used, err := readMark(ctx, to, markName, new(mark))
	c.renews = !used
	if err == nil {
		err = checkApart(ctx, to, from)
	}
	if err == nil {
		err = begin()
	}
	if err == nil {
		_, err = c.run(ctx, to, from, needed)
	}
	if err == nil {
		err = dropDeleted(ctx, to, from, needed)
	}
	if err == nil {
		err = endTenancies(ctx, to)
	}
	return err
}

const (
	// copiedName is in an archive that a move has begun to copy. A desk then notes there each name that it removes,
	// after deletedPrefix. Both go with the tenancies.
	copiedName    = tenancyPrefix + "copied"
	deletedPrefix = tenancyPrefix + "deleted-"
)

// noteDeleted tells a move, if one has begun, of a name that has just been removed.
func noteDeleted(ctx context.Context, a Archive, name string) error {
	copied, err := readMark(ctx, a, copiedName, new(tenancy))
	if err != nil || !copied {
		return err
	}
	return a.Put(ctx, deletedPrefix+name, 0, nil)
}

// dropDeleted removes what an earlier run of a move has copied, and the desks say that they have deleted since.
// That the old archive lacks something is no reason: it may have lost that.
func dropDeleted(ctx context.Context, to, from Archive, needed []Part) error {
	present, err := ListNames(ctx, from)
	if err != nil {
		return err
	}
	for _, part := range needed { // a restore may have brought it back
		present[part.Name] = true
	}
	for note := range present {
		name, deleted := strings.CutPrefix(note, deletedPrefix)
		if !deleted || present[name] || !ownName.MatchString(name) {
			continue
		}
		if err := (impatient{to}).Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// ownName matches the names of documents and segments, and nothing else that a bucket is likely to have.
var ownName = regexp.MustCompile(`^[A-Z2-7]{24,26}$`)

// reopen gives an archive back to its desks, unless it has gone, as when its disk is unmounted.
func reopen(ctx context.Context, a Archive, m mark) error {
	if _, err := findMark(ctx, a); err != nil {
		return err
	}
	return writeMark(ctx, a, markName, m)
}

// checkOpen fails if a move that was killed has left an archive closed. Only the operator may open it: desks may be using its successor.
func checkOpen(ctx context.Context, a Archive) error {
	if m, _ := findMark(ctx, a); m.Leaving {
		return errLeaving
	}
	return nil
}

// checkApart fails if two archives are one.
func checkApart(ctx context.Context, to, from Archive) error {
	name := "probe-" + rand.Text()
	if err := writeMark(ctx, to, name, mark{}); err != nil {
		return err
	}
	same, err := readMark(ctx, from, name, new(mark))
	if same {
		err = errors.New("both files lead to the same folder or bucket: do not empty it")
	}
	return errors.Join(err, impatient{to}.Delete(ctx, name))
}

// endTenancies leaves an archive to whichever clusters of its newsroom are next given it.
func endTenancies(ctx context.Context, a Archive) error {
	names, err := ListNames(ctx, a)
	for name := range names {
		if strings.HasPrefix(name, tenancyPrefix) {
			err = errors.Join(err, impatient{a}.Delete(ctx, name))
		}
	}
	return err
}

// ListNames returns every name that has a part in an archive, which may be nil.
func ListNames(ctx context.Context, a Archive) (map[string]bool, error) {
	names := map[string]bool{}
	if a == nil {
		return names, nil
	}
	for part, err := range (impatient{a}).Parts(ctx) {
		if err != nil {
			return nil, err
		}
		names[part.Name] = true
	}
	return names, nil
}

// markFor returns the mark that a whole copy is to have. It fails if there may be no copy.
func markFor(ctx context.Context, to, from Archive) (mark, error) {
	if from == nil {
		return mark{}, nil
	}
	if to == nil {
		return mark{}, errors.New("there are documents or history to keep: give the desk's file a folder or a bucket")
	}
	var present mark
	if _, err := readMark(ctx, to, markName, &present); err != nil {
		return mark{}, err
	}
	m, err := findMark(ctx, from)
	return mark{Address: cmp.Or(m.Address, present.Address)}, cmp.Or(err, m.agrees(present))
}

// run copies the parts, and returns the mark that is to go with them.
func (c *copying) run(ctx context.Context, to, from Archive, needed []Part) (mark, error) {
	if from == nil && len(needed) > 0 {
		return mark{}, ErrOtherArchive
	}
	m, err := markFor(ctx, to, from)
	if err != nil || from == nil {
		return m, err
	}
	c.to = impatient{to}
	c.from = impatient{from}
	c.lost = make(chan error, maxNamed)
	if err := c.all(ctx, needed); err != nil {
		return m, err
	}
	_, err = findMark(ctx, from) // or what seemed to be deleted has gone with all the rest
	return m, err
}

// outcome names what is lost, unless the copy has failed.
func (c *copying) outcome(failure error) (copied int64, err error) {
	if failure != nil {
		return c.count.Load(), failure
	}
	for len(c.lost) > 0 {
		err = errors.Join(err, <-c.lost)
	}
	return c.count.Load(), err
}

func (c *copying) all(ctx context.Context, needed []Part) error {
	seen := map[Part]bool{}
	for part, err := range c.to.Parts(ctx) {
		if err != nil {
			return err
		}
		seen[part] = !c.last
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxCopying)
	for _, part := range needed {
		seen[Part{Name: part.Name, Number: part.Number}] = true
		g.Go(func() error { return c.mend(ctx, part, true) })
	}
	for part, err := range c.from.Parts(ctx) {
		if err != nil {
			return errors.Join(g.Wait(), err)
		}
		if c.partial && isSignature(part) {
			continue
		}
		if done, there := seen[part]; !done && !isMark(part) {
			g.Go(func() error {
				if there && c.renews && strings.HasSuffix(part.Name, conversation.MemoSuffix) {
					return c.renew(ctx, part)
				}
				if there {
					return c.mend(ctx, part, false)
				}
				return c.one(ctx, part, false)
			})
		}
	}
	return g.Wait()
}

// renew copies a memo again, since that alone is written over.
func (c *copying) renew(ctx context.Context, memo Part) error {
	if _, err := c.from.Get(ctx, memo.Name, memo.Number); errors.Is(err, ErrLost) {
		return c.mend(ctx, memo, false)
	}
	return c.one(ctx, memo, false)
}

// mend copies a part unless it can be read in its new place.
func (c *copying) mend(ctx context.Context, part Part, needed bool) error {
	if sealed, err := c.to.Get(ctx, part.Name, part.Number); err == nil {
		c.checkKey(part, sealed)
		return nil
	}
	return c.one(ctx, part, needed)
}

// checkKey names a part that the spool could not open. After a revocation each copy of a spool draws its own
// key for an upload. The part is not replaced, since another copy may need it as it is.
func (c *copying) checkKey(p Part, sealed []byte) {
	if p.of == nil {
		return
	}
	if _, err := p.of.Open(int64(p.Number/format.SealedPartSize), sealed); err != nil {
		c.leaveOut(fmt.Errorf("%s/%d %w: it is under the key of another copy of the spool. "+
			"Back up to a new folder, or restore to an empty folder or bucket", p.Name, p.Number, ErrLost))
	}
}

func (c *copying) one(ctx context.Context, p Part, needed bool) error {
	sealed, err := c.from.Get(ctx, p.Name, p.Number)
	missing := errors.Is(err, fs.ErrNotExist)
	switch {
	case missing && !needed:
		return nil // it has just been deleted
	case missing || errors.Is(err, ErrLost):
		c.leaveOut(fmt.Errorf("%s/%d %w", p.Name, p.Number, ErrLost))
		return nil
	case err != nil:
		unread := c.unread.Add(1)
		if c.last || unread > maxUnread || ctx.Err() != nil {
			return err
		}
		c.leaveOut(fmt.Errorf("%s/%d %w: %v", p.Name, p.Number, ErrLost, err))
		return nil
	}
	c.checkKey(p, sealed)
	if !isSignature(p) {
		c.count.Add(1)
	}
	return putAndReadBack(ctx, c.to, p.Name, p.Number, sealed)
}

func (c *copying) leaveOut(why error) {
	select {
	case c.lost <- why:
	default:
	}
}

// An impatient archive gives up on any one answer that stalls.
type impatient struct{ Archive }

func (a impatient) Put(ctx context.Context, name string, n int, part []byte) error {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	return a.Archive.Put(ctx, name, n, part)
}

func (a impatient) Get(ctx context.Context, name string, n int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	return a.Archive.Get(ctx, name, n)
}

func (a impatient) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	return a.Archive.Delete(ctx, name)
}

func (a impatient) Numbers(ctx context.Context, name string) ([]int, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	return a.Archive.Numbers(ctx, name)
}

func (a impatient) Parts(ctx context.Context) iter.Seq2[Part, error] {
	return func(yield func(Part, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		stalled := time.AfterFunc(archiveTimeout, func() { cancel(errors.New("the list of its parts has stalled")) })
		defer stalled.Stop()
		for part, err := range a.Archive.Parts(ctx) {
			stalled.Stop()
			if !yield(part, cmp.Or(context.Cause(ctx), err)) {
				return
			}
			stalled.Reset(archiveTimeout)
		}
	}
}
