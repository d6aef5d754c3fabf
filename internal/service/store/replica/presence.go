package replica

// This file says which nodes are present, and so when pledges are asked for and when they end. A node that is heard may
// still be of no use to a majority. Only progress rests on this: pledges are safe whoever is taken for absent.

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"example.org/wick/internal/base/durable"
)

const (
	// slowestSync is the longest that a candidate waits for a vote, which must be synced.
	slowestSync = 2 * electionTicks * tickEvery
	// A disk is tried every tryDiskEvery, and is sick once no try has been that quick for sickAfter.
	tryDiskEvery = time.Second
	sickAfter    = 3 * time.Second
)

// linked reports whether calls pass both ways between this node and another.
func (s *Replica) linked(m member) bool {
	last, heard := s.signs.lastFrom(m.Address)
	return heard && !slices.Contains(last.Unheard, s.cfg.Address)
}

// isPresent reports whether another node is linked, and its disk works.
func (s *Replica) isPresent(m member) bool {
	last, _ := s.signs.lastFrom(m.Address)
	return s.linked(m) && !last.Sick
}

// roll divides the other voters into those that this node counts on, and the rest.
// It counts on sick disks only if there is no majority without them.
func (s *Replica) roll(voters []member) (present, absent []member) {
	present, absent = s.divide(voters, s.isPresent)
	if 1+len(present) > len(absent) {
		return present, absent
	}
	return s.divide(voters, s.linked)
}

// tooSickToWitness reports whether a pledge would bind this node to a sick disk that is not its last resort:
// it already does without that one, or is linked to a node that it would have to shun.
func (s *Replica) tooSickToWitness(r pledgeRequest) bool {
	if last, _ := s.signs.lastFrom(r.Witness); !last.Sick {
		return false
	}
	witness, known := s.memberAt(r.Witness)
	return known && s.pledges.shuns(witness.ID) || slices.ContainsFunc(r.Absent, s.linked)
}

// divide returns the other voters that pass a test, and those that fail it.
func (s *Replica) divide(voters []member, test func(member) bool) (pass, fail []member) {
	for _, m := range voters {
		switch {
		case m.Address == s.cfg.Address:
		case test(m):
			pass = append(pass, m)
		default:
			fail = append(fail, m)
		}
	}
	return pass, fail
}

// bareMajority reports whether this node and some others are a majority that can spare none.
func bareMajority(present, absent []member) bool {
	voters := 1 + len(present) + len(absent)
	return len(present) > 0 && 1+len(present) == voters/2+1
}

// awaitedMajority says what a node with no leader waits for.
func (s *Replica) awaitedMajority() (waiting string) {
	waiting = "a majority of the nodes to run and reach each other"
	_, absent := s.divide(votersOf(s.members()), s.isPresent)
	var steps []string
	for _, m := range absent {
		switch {
		case s.linked(m):
			steps = append(steps, "mend the disk of "+m.Address+", which hangs or is slow")
		case s.hears(m):
			steps = append(steps, "let "+m.Address+" call this node")
		default:
			steps = append(steps, "start "+m.Address+", or let this node call it")
		}
	}
	if s.diskIsSick() {
		steps = append(steps, "mend this node's disk, which hangs or is slow")
	}
	if len(steps) == 0 {
		return waiting
	}
	return waiting + ": " + strings.Join(steps, "; ")
}

func (s *Replica) diskIsSick() bool {
	worked := s.diskWorked.Load()
	return worked == nil || time.Since(*worked) > sickAfter
}

// keepTryingDisk makes syncs of its own, since a node that is shunned is sent nothing to save.
// Only their time counts. A full disk may still take the log, and one that gives errors stops etcd.
func (s *Replica) keepTryingDisk() {
	var file *os.File
	defer func() { file.Close() }()
	for s.ctx.Err() == nil {
		began := time.Now()
		if file == nil && len(s.members()) > 1 {
			file = namelessFile(s.cfg.Dir)
		}
		if file != nil {
			file.WriteAt([]byte(probeName), 0)
			fileutil.Fdatasync(file)
		}
		if max(s.timed.busyFor(), time.Since(began)) < slowestSync {
			s.diskWorked.Store(new(time.Now()))
		}
		s.sleep(s.ctx, tryDiskEvery)
	}
}

// namelessFile returns a file on a folder's disk that leaves nothing behind, or nil.
func namelessFile(dir string) *os.File {
	file, err := os.OpenFile(filepath.Join(dir, probeName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil
	}
	durable.Remove(file.Name()) // the next start takes any that is left
	return file
}
