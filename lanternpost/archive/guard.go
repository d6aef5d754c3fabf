package archive

// Each archive is known by its own mark, and never by another's. One that is not the newsroom's counts as down.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"

	"example.org/wick"
	"example.org/wick/intake"
)

// Guard returns a, with a check on each of its copies. A copy fails every request, for parts and for the log, while it is another
// newsroom's, a backup's, or a folder whose disk is not mounted. One with no mark passes, since it is yet to be filled. One whose mark
// is damaged passes only on other evidence.
func Guard(a Archive, address wick.Address, node intake.Config) Archive {
	var copies []Archive
	for _, one := range Copies(a) {
		copies = append(copies, &guarded{Archive: one, owner: address.String(), node: node})
	}
	return Mirror(copies...)
}

type guarded struct {
	Archive
	owner   string
	node    intake.Config
	verdict atomic.Int32 // of the latest reading of its mark, which a node repeats every few seconds
}

// The verdicts.
const (
	unjudged = iota
	passed
	refused
)

// unguarded returns the folder or the bucket itself.
func unguarded(a Archive) Archive {
	if g, is := a.(*guarded); is {
		return g.Archive
	}
	return a
}

func (g *guarded) admit(ctx context.Context) error {
	if g.verdict.Load() == passed && g.checkMounted() == nil {
		return nil
	}
	_, err := readMark(ctx, g, markName, new(mark))
	if err != nil && g.checkMounted() == nil && g.wasKnown() && g.verdict.CompareAndSwap(unjudged, passed) {
		return nil // or one object that cannot be read would keep the node from starting
	}
	return err
}

// getMark judges the archive by every answer that it passes on.
func (g *guarded) getMark(ctx context.Context) ([]byte, error) {
	if err := g.checkMounted(); err != nil { // whatever mark there is may be an old copy's, under the mount point
		g.verdict.Store(refused)
		return nil, err
	}
	text, err := g.Archive.Get(ctx, markName, 0)
	var refusal error
	switch {
	case err == nil:
		var m mark
		refusal = decodeMark(text, &m)
		if refusal == nil {
			refusal = m.admits(g.owner)
		}
	case errors.Is(err, ErrLost): // what is damaged names nobody
		refusal = g.checkNobodyElses(ctx)
	case unlessMissing(err) != nil: // an answer that fails says nothing of whose it is
		return nil, err
	}
	if refusal != nil {
		g.verdict.Store(refused)
		return nil, refusal
	}
	g.verdict.Store(passed)
	return text, err
}

// checkNobodyElses passes an archive that this node has used, that has the cell's log, or that nobody has used.
func (g *guarded) checkNobodyElses(ctx context.Context) error {
	if g.verdict.Load() == passed || g.wasKnown() {
		return nil
	}
	used, err := isUsed(ctx, g.Archive)
	if err != nil || !used {
		return err
	}
	node := g.node
	node.ArchiveDirs = nil
	node.Archives = g.Archive.Logs()
	if _, err := intake.LogHead(ctx, node); err != nil { // only the newsroom's keys can name that log's objects
		return errors.Join(fmt.Errorf("%w (%v)", errDamagedMark, err), ErrOtherArchive)
	}
	return nil
}

// isUsed reports that an archive has a document, some history, or a signature that a desk has written.
func isUsed(ctx context.Context, a Archive) (bool, error) {
	for p, err := range a.Parts(ctx) {
		if err != nil || ownName.MatchString(p.Name) {
			return true, err
		}
		if isSignature(p) {
			var s signature
			if _, err := readMark(ctx, a, p.Name, &s); err != nil || s.Era != 0 {
				return true, err
			}
		}
	}
	return false, nil
}

func (g *guarded) Get(ctx context.Context, name string, n int) ([]byte, error) {
	if name == markName && n == 0 {
		return g.getMark(ctx)
	}
	if err := g.admit(ctx); err != nil {
		return nil, err
	}
	return g.Archive.Get(ctx, name, n)
}

func (g *guarded) Put(ctx context.Context, name string, n int, part []byte) error {
	if err := g.admit(ctx); err != nil {
		return err
	}
	return g.Archive.Put(ctx, name, n, part)
}

func (g *guarded) Delete(ctx context.Context, name string) error {
	if err := g.admit(ctx); err != nil {
		return err
	}
	return g.Archive.Delete(ctx, name)
}

func (g *guarded) Numbers(ctx context.Context, name string) ([]int, error) {
	if err := g.admit(ctx); err != nil {
		return nil, err
	}
	return g.Archive.Numbers(ctx, name)
}

func (g *guarded) Parts(ctx context.Context) iter.Seq2[Part, error] {
	if err := g.admit(ctx); err != nil {
		return func(yield func(Part, error) bool) { yield(Part{}, err) }
	}
	return g.Archive.Parts(ctx)
}

func (g *guarded) Logs() (logs []intake.Archive) {
	for _, log := range g.Archive.Logs() {
		logs = append(logs, guardedLog{log, g})
	}
	return logs
}

type guardedLog struct {
	intake.Archive
	guard *guarded
}

func (l guardedLog) Put(ctx context.Context, name string, body []byte) error {
	if err := l.guard.admit(ctx); err != nil {
		return err
	}
	return l.Archive.Put(ctx, name, body)
}

func (l guardedLog) Get(ctx context.Context, name string) ([]byte, error) {
	if err := l.guard.admit(ctx); err != nil {
		return nil, err
	}
	return l.Archive.Get(ctx, name)
}

func (l guardedLog) List(ctx context.Context, folder, after string) ([]string, error) {
	if err := l.guard.admit(ctx); err != nil {
		return nil, err
	}
	return l.Archive.List(ctx, folder, after)
}

func (l guardedLog) Delete(ctx context.Context, name string) error {
	if err := l.guard.admit(ctx); err != nil {
		return err
	}
	return l.Archive.Delete(ctx, name)
}

// FolderID passes on what tells a folder from a copy of it.
func (l guardedLog) FolderID(ctx context.Context) (int64, error) {
	return intake.ArchiveFolderID(ctx, l.Archive)
}
