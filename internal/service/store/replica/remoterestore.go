package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/service/peer"
)

// This file restores a backup from another machine, into a cluster whose nodes all run with empty
// disks. So one command can restore many cells.

var (
	// ErrHasData means that nothing was restored, because a node still has a copy of the spool.
	ErrHasData error = &peer.Error{Code: peer.HasData, Text: "a node still has data"}
	// ErrNobodyAnswers means that nothing was restored, because no node is running.
	ErrNobodyAnswers = errors.New("no node answers")
)

// A restoreJob is a backup that waits for the guard, which alone may change the disk.
type restoreJob struct {
	backup io.Reader
	done   chan error
}

// Restore sends a backup to one of the cluster's nodes, which restores it as [Restore] does.
// Every node must be running, and have an empty disk.
func (a *Admin) Restore(ctx context.Context, backup io.Reader) error {
	reports := inOrder(a.survey(ctx))
	if len(reports) == 0 {
		return cmp.Or(ctx.Err(), ErrNobodyAnswers)
	}
	if slices.ContainsFunc(reports, report.hasData) {
		return ErrHasData
	}
	// Always the first, so that two operators at once do not make two clusters.
	first := reports[0].Address
	ping := func(ctx context.Context) error {
		_, err := reportMethod.Ask(ctx, a.peers.Apart(first), caller{})
		return err
	}
	err := when.WhileAnswering(ctx, a.backupSilence, ping, func(ctx context.Context) error {
		// A node whose disk hangs still answers. What it has left to do after the last byte takes longer than any read.
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		patience := 10 * a.backupSilence
		alarm := time.AfterFunc(patience, func() { cancel(errStuck) })
		defer alarm.Stop()
		body, err := a.peers.Open(ctx, first, restoreStream, io.TeeReader(backup, postponer{alarm, patience}))
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		return body.Close()
	})
	if errors.Is(err, when.ErrSilent) {
		return fmt.Errorf("restoring on %s: %w, and may yet finish: see `wick cluster status`", first, err)
	}
	if err != nil {
		return fmt.Errorf("restoring on %s: %w", first, err)
	}
	return nil
}

var errStuck = errors.New("it answers but gets no further, as when its disk hangs. It may yet finish: see `wick cluster status`")

// A postponer puts an alarm off whenever it is written to.
type postponer struct {
	alarm *time.Timer
	by    time.Duration
}

func (p postponer) Write(b []byte) (int, error) {
	p.alarm.Reset(p.by)
	return len(b), nil
}

// CheckPeersEmpty fails if another node of cfg's cluster is running, and has data. A restore beside it could only go back in time.
func CheckPeersEmpty(ctx context.Context, cfg Config) error {
	if cfg.Address == "" {
		return nil
	}
	a, err := NewAdmin(cfg)
	if err != nil {
		return err
	}
	defer a.Close()
	for _, r := range inOrder(survey(ctx, a.peers, caller{}, cfg.Peers, map[string]report{cfg.Address: {}}, operatorPatience)) {
		if r.hasData() {
			return fmt.Errorf("%w, at %s, so nothing was restored. Start this node as it is, and see `wick cluster status`. "+
				"Only if you mean to go back to the backup, stop every node, move their folders away, and keep those", ErrHasData, r.Address)
		}
	}
	return ctx.Err()
}

func (r report) hasData() bool { return r.ID != 0 || r.Damage != "" }

// serveRestore takes all of a backup first, so that a sender that stalls cannot hold up the guard.
func (s *Replica) serveRestore(ctx context.Context, _ io.Writer, body io.Reader) error {
	if self, err := s.report(ctx, caller{}); err != nil || self.hasData() {
		return cmp.Or(err, ErrHasData)
	}
	if err := makeDirs(s.cfg, s.cfg.Dir); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.cfg.Dir, receivedPrefix)
	if err != nil {
		return err
	}
	defer discard(s.cfg.Dir, file.Name()) // it holds what will later be deleted
	defer file.Close()
	size, err := io.Copy(file, body)
	if err != nil {
		return err
	}
	job := restoreJob{backup: io.NewSectionReader(file, 0, size), done: make(chan error, 1)}
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	select {
	case s.restoreJobs <- job:
		return <-job.done
	case <-ctx.Done():
		return errors.New("this node no longer waits for data")
	}
}

// takeRestoreJob restores a backup if one has been sent. Only the guard calls it. It fails only if the node cannot go on.
func (s *Replica) takeRestoreJob(ctx context.Context) error {
	select {
	case job := <-s.restoreJobs:
		err := s.checkAllEmpty(ctx)
		if err == nil {
			err = Restore(ctx, s.cfg, job.backup)
		}
		diskErr := s.inspect()
		job.done <- errors.Join(err, diskErr)
		return diskErr
	default:
		return nil
	}
}

// checkAllEmpty fails unless this node and all its peers show empty disks. One that is silent may have later data than any backup.
func (s *Replica) checkAllEmpty(ctx context.Context) error {
	reports := s.survey(ctx, operatorPatience)
	if slices.ContainsFunc(inOrder(reports), report.hasData) {
		return ErrHasData
	}
	for _, r := range reports {
		for _, address := range r.Peers {
			if _, answered := reports[address]; !answered {
				return fmt.Errorf("%s does not answer, and may still have data: start it, with an empty folder if its disk is gone", address)
			}
		}
	}
	return nil
}
