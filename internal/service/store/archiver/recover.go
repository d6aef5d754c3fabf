package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/replica"
)

// memberPatience is how long a node of the cell has to say that it still serves.
const memberPatience = 2 * time.Second

// runsMethod is answered by every node whose spool is open.
const runsMethod peer.Method[peer.None, peer.None] = "wick.runs/1"

var errHasLog = errors.New("the archives have a log of this cell, so the copy cannot be vouched for")

// An Order says how to rebuild a spool. Package intake describes the fields that it shares.
type Order struct {
	Secret   archivelog.Root
	Mode     archivelog.Mode
	Died     time.Time
	Copy     io.Reader
	GoBack   bool
	Whole    bool
	AsBackup bool // of a rehearsal: its stream is a backup of the cluster, and no recovery's spool
	Progress func(done, total int)
	Waiting  func()
	Stopped  bool
	Amend    Amender
	// Authorities, if set, are asked before the first claim, and again after it.
	Authorities Authorities
	// Restore makes a spool from a stream, as [replica.Restore] does. It is called again if the log is pruned under the recovery.
	Restore func(context.Context, io.Reader) error
}

// A recovery is the caller's side of an [archivelog.Recovery] (rules 16 to 19).
type recovery struct {
	Order
	cfg      replica.Config
	keys     archivelog.Keys
	archives []archive
	rules    archivelog.Recovery
	spool    *draft // nil until there is something to put in it

	claimed     archivelog.Era
	claimName   string
	claimedAt   time.Time
	fenced      bool // the authorities have been asked since the claim
	unreadable  []archivelog.Object
	done, total int
}

// Recover rebuilds a spool from cfg's archives. The spool takes the whole log before any archive is claimed,
// and is installed only after that. So whatever fails before the claim has changed nothing.
func Recover(ctx context.Context, cfg replica.Config, o Order) (origin Origin, err error) {
	r := &recovery{Order: o, cfg: cfg, rules: archivelog.NewRecovery(o.Mode, drawAt(time.Now()))}
	r.keys, err = cfg.LogKeys()
	if err != nil {
		return origin, err
	}
	r.archives, err = archivesOf(cfg, new(newMetrics()))
	if err != nil {
		return origin, err
	}
	defer func() { r.spool.abandon() }()
	if o.Amend != nil {
		return r.goBack(ctx)
	}
	if err := r.run(ctx); err != nil {
		return origin, err
	}
	was, err := parseRecord(r.spool.Record())
	if err != nil {
		return origin, err
	}
	origin = Origin{From: was.Cluster, Rehearsal: o.Mode == archivelog.Rehearse, Current: o.Whole || r.isCurrent()}
	origin.Earlier = was.Origin.lineage()
	if o.Copy == nil || !was.Time.IsZero() {
		origin.Time = r.rules.Time()
	}
	first := r.firstRecord(origin)
	if o.AsBackup {
		first = was
	}
	if err := r.spool.install(first); err != nil {
		return Origin{}, err
	}
	r.rememberRecovery()
	r.advance(r.total - r.done + 1)
	return origin, nil
}

// drawAt puts a later recovery's era after an earlier one's of the same number. That one may have failed, and left its
// claim only in an archive that is now out of reach.
func drawAt(now time.Time) uint64 {
	const randomBits = 20 // which leaves room for five centuries of milliseconds
	return uint64(now.UnixMilli())<<randomBits | rand.Uint64N(1<<randomBits)
}

// isCurrent reports that the log ends when the operator says that the cell died, and that the authorities know no better.
func (r *recovery) isCurrent() bool {
	died := r.Died
	if r.Mode == archivelog.Force && !died.IsZero() && r.rules.Time().After(died) { // it ran on until the claim
		died = r.rules.Time()
	}
	return r.endsAt(died) && r.checkEnd() == nil
}

func (r *recovery) firstRecord(origin Origin) record {
	first := record{Origin: origin}
	if r.claimed != (archivelog.Era{}) {
		first.History = r.rules.History()
		first.Claim = r.claimName
	}
	return first
}

// Head returns the time of the latest beat in cfg's archives, or [archivelog.ErrEmpty].
func Head(ctx context.Context, cfg replica.Config) (time.Time, error) {
	archives, err := archivesOf(cfg, new(newMetrics()))
	if err != nil {
		return time.Time{}, err
	}
	listings, err := listAll(ctx, archives)
	if err != nil {
		return time.Time{}, err
	}
	return archivelog.HeadTime(listings...)
}

func (r *recovery) run(ctx context.Context) error {
	listings, err := listAll(ctx, r.archives)
	if err != nil {
		return err
	}
	listened := time.Now().Add(archivelog.Outwait) // rule 17
	mustWait := r.Mode == archivelog.Restore && !r.Stopped && r.Authorities != nil
	if r.Copy != nil {
		if err := r.takeCopy(ctx, listings); err != nil {
			return err
		}
	}
	if r.Mode == archivelog.Force {
		listened = time.Time{}
	}
	asked := false
	for again := r.Copy != nil; ; again = true {
		if again {
			if r.Mode == archivelog.Restore && len(r.archives) > 0 && !asked && r.spool != nil {
				asked = true
				if err := r.checkNobodyServes(ctx); err != nil {
					return err
				}
			}
			if r.Mode != archivelog.Rehearse && len(r.archives) > 0 {
				if !sleep(ctx, time.Until(listened)) {
					return ctx.Err()
				}
			}
			if err := r.awaitFence(ctx); err != nil {
				return err
			}
			listings, err = listAll(ctx, r.archives)
			if err != nil {
				return err
			}
		}
		undecided := r.rules
		step, err := r.rules.Next(r.unreadable, listings...)
		if err != nil || step.Done() {
			return err
		}
		if step.Claim != (archivelog.Era{}) && mustWait {
			if err := r.checkBeforeWaiting(ctx, listings); err != nil {
				return err
			}
			r.rules = undecided
			mustWait = false
			listened = time.Now().Add(archivelog.WordLasts)
			continue
		}
		if err := cmp.Or(r.replay(ctx, step.Read), ctx.Err()); err != nil {
			return err
		}
		if r.claimed != (archivelog.Era{}) && r.Mode == archivelog.Restore && listened.Before(r.claimedAt) {
			listened = r.claimedAt.Add(archivelog.Outwait) // the cell woke just before the claim
		}
		if err := r.claim(ctx, step.Claim, listings); err != nil {
			return err
		}
		if r.Mode == archivelog.Force && r.Copy == nil {
			listened = r.claimedAt.Add(archivelog.Outwait)
		}
	}
}

// checkNobodyServes asks the members that the spool names, since a cell that is cut off from the archives goes on with a still log.
// Any one will do, since its leader may be out of reach, or about to be elected.
func (r *recovery) checkNobodyServes(ctx context.Context) error {
	was, _ := parseRecord(r.spool.Record()) // the recovery fails for that in the end
	client, err := replica.NewClient(r.cfg)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, memberPatience)
	defer cancel()
	var asking errgroup.Group
	for _, address := range slices.Concat(was.Members, r.cfg.Peers) {
		asking.Go(func() error {
			if _, err := runsMethod.Ask(ctx, client.Apart(address), peer.None{}); err != nil {
				return nil
			}
			return fmt.Errorf("%w: it answers at %s", archivelog.ErrAlive, address)
		})
	}
	return asking.Wait()
}

func (r *recovery) takeCopy(ctx context.Context, listings []archivelog.Listing) error {
	for _, l := range listings {
		if r.Whole && len(l.Objects)+len(l.Forged) > 0 {
			return errHasLog
		}
	}
	r.spool = newDraft(ctx, r.cfg, r.Restore)
	if err := r.spool.explain(r.spool.AddBackup(r.Copy)); err != nil {
		return err
	}
	was, err := recordOfCopy(r.spool.Draft)
	r.rules.Supply(was.History, was.Time, r.keys.Revocations(), r.GoBack, listings...)
	return cmp.Or(err, r.spool.flush())
}

// recordOfCopy is zero if a copy shows nothing of the log.
func recordOfCopy(d *replica.Draft) (record, error) {
	was, err := parseRecord(d.Record())
	if was.Origin.Rehearsal || was.History.Last == 0 {
		return record{}, err
	}
	return was, err
}

// TimeOfCopy reads a backup through, and returns the time of its last beat, which is zero if it has none. It writes nothing.
func TimeOfCopy(cfg replica.Config, backup io.Reader) (time.Time, error) {
	d := replica.NewDraft(cfg, io.Discard)
	if err := d.AddBackup(backup); err != nil {
		return time.Time{}, err
	}
	was, err := recordOfCopy(d)
	return was.Time.Truncate(time.Second), err
}

func (r *recovery) claim(ctx context.Context, era archivelog.Era, listings []archivelog.Listing) (err error) {
	if era == (archivelog.Era{}) {
		return nil
	}
	if era == r.claimed {
		return errors.New("an archive does not list the claim that it has just taken, so it cannot fence a cell off: use another")
	}
	if r.Mode == archivelog.Restore && r.claimed == (archivelog.Era{}) {
		if err := r.checkStopped(ctx, listings); err != nil {
			return err
		}
	}
	r.claimed = era
	r.claimName, err = r.Secret.Sign(era)
	if err != nil {
		return err
	}
	for _, a := range r.archives {
		if err := a.put(ctx, r.claimName, nil); err != nil {
			return err
		}
	}
	r.claimedAt = time.Now()
	return nil
}

// advance counts parts that are done with. Installing the spool counts as one more.
func (r *recovery) advance(parts int) {
	r.done += parts
	if r.Progress != nil {
		r.Progress(r.done, r.total+1)
	}
}

// A draft is a spool that is being built aside, from a stream.
type draft struct {
	*replica.Draft
	to       *io.PipeWriter
	restored chan struct{} // closed once err is set
	err      error
	changes  *tail // of segments, which mostly replace each other, and have yet to be added
}

func newDraft(ctx context.Context, cfg replica.Config, restore func(context.Context, io.Reader) error) *draft {
	from, to := io.Pipe()
	d := &draft{to: to, restored: make(chan struct{}), changes: newTail(0)}
	go func() {
		d.err = restore(ctx, from)
		close(d.restored)
		from.Close()
	}()
	d.Draft = replica.NewDraft(cfg, to)
	return d
}

// explain puts the reason why the spool takes no more in place of the error of a write.
func (d *draft) explain(err error) error {
	if errors.Is(err, io.ErrClosedPipe) {
		<-d.restored
		return cmp.Or(d.err, err)
	}
	return err
}

func (d *draft) flush() error {
	for _, c := range d.changes.since(0) {
		if err := d.Add(c); err != nil {
			return d.explain(err)
		}
	}
	d.changes = newTail(0)
	return d.explain(d.Flush())
}

func (d *draft) install(first record) error {
	if err := d.explain(d.End(first.encode(), first.Origin.From)); err != nil {
		return err
	}
	d.to.Close()
	<-d.restored
	return d.err
}

// abandon leaves nothing behind, unless the spool has been installed.
func (d *draft) abandon() {
	if d != nil {
		d.to.CloseWithError(context.Canceled)
		<-d.restored
	}
}
