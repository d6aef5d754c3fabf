package replica

// Every disk at hand may have gone back, even to before other nodes joined, and a snapshot leaves no trace of that.
// So each cold start is checked against the head of the cell's log in an archive, or waits for an operator's word.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/wick/internal/service/store/archivelog"
)

// ErrShowsNothing means that an archive has no objection to some disks, and would have none if they had gone back.
var ErrShowsNothing = errors.New("it cannot vouch for these disks")

var errHeadUnread = errors.New("none has answered in time")

// awaitHead says what a start by all the nodes waits for, if anything. Disks that the log shows to be old do start,
// so that package archiver can refuse them on every node, and for good: see [Replica.Outdated].
func (s *Replica) awaitHead(ctx context.Context, copies []report, reports map[string]report) (waiting string) {
	// An archive that hangs must soon be named, and a slow one must not read as hung for ever.
	asking, cancel := context.WithTimeout(ctx, operatorPatience+time.Since(s.listening))
	defer cancel()
	err := s.checkHead(asking, copies, 0)
	if isOutdated(err) {
		// The others may have begun to serve since they reported.
		now := s.survey(ctx, pollTimeout)
		if leaderOf(0, now).Leader || bestOf(copiesOf(copies[0].Cluster, now)).Last != bestOf(copies).Last {
			return "the others to elect a leader, and admit this node"
		}
		s.outdated = err
		return ""
	}
	if err == nil || s.word.coversStart(copies, reports) {
		return ""
	}
	return fmt.Sprintf("an archive to show the cell's log (%s): no node serves, and only that log can show that these disks are the latest. %s", oneLine(err), orProceed)
}

// Outdated returns what an archive said against the disks of this node's cold start. Unless that is nil, the node must not serve.
func (s *Replica) Outdated() error { return s.outdated }

// checkHead succeeds if some archive vouches for the copies, or all have answered, and none has a beat that the copies lack.
// It waits for the slower ones only as long as it is told to. A cell with no archive passes.
func (s *Replica) checkHead(ctx context.Context, copies []report, forAll time.Duration) error {
	if s.cfg.CheckHead == nil || len(s.cfg.Archives) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := s.askHeads(ctx, copies)
	began := time.Now()
	var failures []error
	passed := false
	unanswered := len(s.cfg.Archives)
	for pending := len(s.cfg.Archives); pending > 0; {
		select {
		case err := <-answers:
			if isOutdated(err) {
				return err
			}
			pending--
			if errors.Is(err, ErrShowsNothing) {
				unanswered--
			}
			passed = passed || err == nil || unanswered == 0
			failures = append(failures, err)
		case <-time.After(pollEvery):
		}
		waited := time.Since(began)
		if passed && waited >= forAll {
			break
		}
		if waited >= operatorPatience && s.word.covers() {
			failures = append(failures, errHeadUnread)
			break
		}
	}
	if passed {
		return nil
	}
	return errors.Join(failures...)
}

// checkHeadBriefly is for a start that no archive need answer. It has longer once an operator has given his word.
func (s *Replica) checkHeadBriefly(ctx context.Context, copies []report, trusted bool) error {
	patience := pollTimeout
	if trusted {
		patience = operatorPatience
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.checkHead(ctx, copies, patience)
}

// askHeads has each archive checked by itself, and gives one answer for each.
func (s *Replica) askHeads(ctx context.Context, copies []report) <-chan error {
	var beats [][]byte
	for _, r := range copies {
		beats = append(beats, r.Beats...)
	}
	answers := make(chan error, len(s.cfg.Archives))
	someElsewhere := slices.ContainsFunc(s.cfg.Archives, func(a archivelog.Archive) bool { return !a.Local() })
	for one := range slices.Chunk(s.cfg.Archives, 1) {
		cfg := s.cfg
		cfg.Archives = one
		go func() {
			err := cfg.CheckHead(ctx, cfg, copies[0].Cluster, beats)
			if err == nil && someElsewhere && one[0].Local() {
				err = fmt.Errorf("%v may have gone back with this machine, so %w", one[0], ErrShowsNothing)
			}
			answers <- err
		}()
	}
	return answers
}

func isOutdated(err error) bool {
	return errors.Is(err, archivelog.ErrBehind) || errors.Is(err, archivelog.ErrSuperseded)
}

func oneLine(err error) string { return strings.ReplaceAll(err.Error(), "\n", "; ") }
