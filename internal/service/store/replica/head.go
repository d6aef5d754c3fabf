package replica

// Every disk at hand may have gone back, even to before other nodes joined, and a snapshot leaves no trace of that.
// So unless a running node vouches for them, they are checked against the head of the cell's log in every archive, or wait for an operator's word.
// One archive may have gone back with the disks, and would show just what a sound one does. So it is enough only after a quick restart.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/wick/internal/service/store/archivelog"
)

var errHeadUnread = errors.New("one has not answered in time")

// awaitHead says what a start by all the nodes waits for, if anything. Disks that the log shows to be old do start,
// so that package archiver can refuse them on every node, and for good: see [Replica.Outdated].
func (s *Replica) awaitHead(ctx context.Context, copies []report, reports map[string]report) (waiting string) {
	// An archive that hangs must soon be named, and a slow one must not read as hung for ever.
	patience := operatorPatience + time.Since(s.listening)
	q, found := quorumIn(reports[s.cfg.Address], reports)
	vouched := found && q.doubt() == ""
	if vouched {
		patience = pollTimeout
	}
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	// That shows only this disk to be sound. But the others each need as much, and a majority of sound disks has every write.
	remembered := s.cfg.Remembers != nil && s.cfg.Remembers(s.cfg, reports[s.cfg.Address].Beats)
	passed, err := s.checkHead(asking, copies, func(passed int) bool {
		// After a word, package archiver still asks the slow ones. And the others may reach an archive that this node does not.
		return remembered && passed > 0 || s.word.coversStart(copies, reports) || leaderOf(0, s.survey(asking, pollTimeout)).Leader
	})
	if isOutdated(err) {
		// The others may have begun to serve since they reported.
		now := s.survey(ctx, pollTimeout)
		if leaderOf(0, now).Leader || bestOf(copiesOf(copies[0].Cluster, now)).Last != bestOf(copies).Last {
			return "the others to elect a leader, and admit this node"
		}
		s.outdated = err
		return ""
	}
	if vouched || remembered && passed > 0 || s.word.coversStart(copies, reports) {
		return ""
	}
	if err == nil && len(s.cfg.Archives) > 0 && s.cfg.CheckNoneDropped != nil { // to drop an archive is no answer from it
		err = s.cfg.CheckNoneDropped(asking, s.cfg, copies[0].Cluster, beatsOf(copies))
	}
	if err == nil {
		return ""
	}
	return fmt.Sprintf("every archive to show the cell's log (%s): no node serves, and any of them may know that these disks are not the latest. %s", oneLine(err), orProceed)
}

// Outdated returns what an archive said against the disks of this node's cold start. Unless that is nil, the node must not serve.
func (s *Replica) Outdated() error { return s.outdated }

// checkHead succeeds if every archive has answered, and none has a beat that the copies lack. A cell with no archive passes.
// It gives up on the slower ones once it has had enough, and says how many had passed.
func (s *Replica) checkHead(ctx context.Context, copies []report, enough func(passed int) bool) (passed int, _ error) {
	if s.cfg.CheckHead == nil {
		return 0, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := s.askHeads(ctx, copies)
	var failures []error
	for passed+len(failures) < len(s.cfg.Archives) {
		select {
		case err := <-answers:
			switch {
			case isOutdated(err):
				return passed, err
			case err != nil:
				failures = append(failures, err)
			default:
				passed++
			}
		case <-time.After(pollEvery):
			if enough(passed) {
				return passed, errors.Join(append(failures, errHeadUnread)...)
			}
		}
	}
	return passed, errors.Join(failures...)
}

// checkHeadBriefly is for a start that no archive need answer. It has longer once an operator has given his word.
func (s *Replica) checkHeadBriefly(ctx context.Context, copies []report, trusted bool) error {
	patience := pollTimeout
	if trusted {
		patience = operatorPatience
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := s.checkHead(ctx, copies, func(int) bool { return false })
	return err
}

// askHeads has each archive checked by itself, and gives one answer for each.
func (s *Replica) askHeads(ctx context.Context, copies []report) <-chan error {
	beats := beatsOf(copies)
	answers := make(chan error, len(s.cfg.Archives))
	for one := range slices.Chunk(s.cfg.Archives, 1) {
		cfg := s.cfg
		cfg.Archives = one
		go func() { answers <- cfg.CheckHead(ctx, cfg, copies[0].Cluster, beats) }()
	}
	return answers
}

func beatsOf(copies []report) (beats [][]byte) {
	for _, r := range copies {
		beats = append(beats, r.Beats...)
	}
	return beats
}

func isOutdated(err error) bool {
	return errors.Is(err, archivelog.ErrBehind) || errors.Is(err, archivelog.ErrSuperseded)
}

func oneLine(err error) string { return strings.ReplaceAll(err.Error(), "\n", "; ") }
