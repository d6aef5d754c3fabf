package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// An operator looks after the cluster with the commands of docs/deploy.md, and knows only what they print.
type operator struct {
	*world
	dice  *rand.Rand
	peers map[*machine][]*machine // as each node's file has them
	// lives counts from 1, and grows whenever a node may have had to join anew.
	lives     map[*machine]int
	moments   []moment
	latest    int                     // the first moment of the latest change
	newcomers []*machine              // of the latest change
	takenDown atomic.Pointer[machine] // while it is still a member
	removed   *machine                // the last to go, which still has its disk
	harried   bool                    // nodes crash while it changes the members
}

func newOperator(w *world, dice *rand.Rand) *operator {
	o := &operator{world: w, dice: dice, peers: map[*machine][]*machine{}, lives: map[*machine]int{}}
	for _, m := range o.members() {
		o.peers[m] = without(o.members(), m)
		o.lives[m] = 1
	}
	return o
}

func (o *operator) members() []*machine { return o.find("intake") }

func (o *operator) running() []*machine {
	return slices.DeleteFunc(o.members(), func(m *machine) bool { return m.signal(0) == 0 })
}

// spare returns a machine that is not a member, though it may have been one.
func (o *operator) spare() *machine {
	m := draw(o.dice, slices.DeleteFunc(slices.Clone(o.machines), func(m *machine) bool { return !m.spare }))
	if m == o.removed {
		o.removed = nil
	}
	return m
}

func (o *operator) takeDown(ctx context.Context, m *machine) {
	o.announce("kill %s", m.name)
	m.stop(syscall.SIGKILL)
	o.takenDown.Store(m)
	sleep(ctx, 5*time.Second) // its shards move in four
}

func (o *operator) retire(m *machine) {
	o.takenDown.CompareAndSwap(m, nil)
	m.stop(syscall.SIGKILL)
	m.spare = true
	o.removed = m
}

// putBack gives a stopped node a copy of a disk, or an empty one.
func (o *operator) putBack(m *machine, disk diskCopy) {
	o.lives[m]++
	o.must(shell(`rm -rf $1/spool*; [ ! -e "$2" ] || cp -a --sparse=always $2 $1/spool; sync --file-system $1`, m.disk, disk.path))
}

var peersLine = regexp.MustCompile(`(?m)^peers = .*$`)

// withPeers returns a node's file with the present members as its peers.
func (o *operator) withPeers(m *machine) []byte {
	text, err := os.ReadFile(m.file())
	o.must(err)
	var list []string
	for _, peer := range without(o.members(), m) {
		list = append(list, strconv.Quote(peer.clusterAddress()))
	}
	return peersLine.ReplaceAllLiteral(text, fmt.Appendf(nil, "peers = [%s]", strings.Join(list, ", ")))
}

func (o *operator) updatePeers(machines ...*machine) {
	for _, m := range machines {
		o.must(os.WriteFile(m.file(), o.withPeers(m), 0o600))
		o.peers[m] = without(o.members(), m)
	}
}

// ownFile writes the file that the operator's commands take, which always names the present members.
func (o *operator) ownFile() string {
	o.mark.Node = "operator.toml"
	path := filepath.Join(o.mark.Plan, o.mark.Node)
	o.must(os.WriteFile(path, o.withPeers(o.members()[0]), 0o600))
	return path
}

// command changes the members. The cluster may refuse while a node is down, so then that is started.
func (o *operator) command(ctx context.Context, verb string, addresses ...string) (err error) {
	o.announce("wick cluster %s %v", verb, addresses)
	began := time.Now()
	tried := false
	await(ctx, recovery, func() bool {
		err = command(o.mark.Wick, slices.Concat([]string{"cluster", verb, o.ownFile()}, addresses)...)
		if err != nil && strings.Contains(err.Error(), "is not in the cluster") {
			if tried {
				err = nil // an earlier try worked, though its answer was lost
			}
			return true
		}
		if err == nil {
			return true
		}
		o.remark("%v", err)
		tried = true
		if o.harried {
			o.fetchInvited(ctx, addresses)
		}
		if verb == "add" && time.Since(began) > 15*time.Second {
			startAll(o.members())
		}
		return !sleep(ctx, 3*time.Second)
	})
	return err
}

// A nodeState is one row of `wick cluster status`.
type nodeState struct {
	serving bool
	log     int
}

var servingRow = regexp.MustCompile(`MiB +serving`)

func (o *operator) states() map[*machine]nodeState {
	const logColumn = 2
	o.ownFile()
	states := map[*machine]nodeState{}
	for row := range strings.Lines(o.mark.status()) {
		fields := strings.Fields(row)
		for _, m := range o.members() {
			_, seen := states[m] // remarks below the table begin with an address too
			if !seen && len(fields) > logColumn && fields[0] == m.clusterAddress() {
				log, _ := strconv.Atoi(fields[logColumn])
				states[m] = nodeState{servingRow.MatchString(row), log}
			}
		}
	}
	return states
}

// awaitState waits until a condition holds of each of some nodes.
func (o *operator) awaitState(ctx context.Context, limit time.Duration, machines []*machine, holds func(nodeState) bool) bool {
	return await(ctx, limit, func() bool {
		states := o.states()
		return !slices.ContainsFunc(machines, func(m *machine) bool { return !holds(states[m]) })
	})
}

func serving(s nodeState) bool { return s.serving }

func (o *operator) awaitServing(ctx context.Context, machines ...*machine) error {
	if !o.awaitState(ctx, recovery, machines, serving) {
		return fmt.Errorf("%v did not all serve within %v\n%s", names(machines), recovery, o.mark.status())
	}
	return nil
}

// stopAll kills every node, and returns those whose disks surely have every acknowledged write, newcomers first.
// A minority dies first. From then on a commit needs all the others.
func (o *operator) stopAll(ctx context.Context) (whole []*machine, err error) {
	whole = o.running()
	o.dice.Shuffle(len(whole), func(i, j int) { whole[i], whole[j] = whole[j], whole[i] })
	older := without(whole, o.newcomers...)
	whole = append(without(whole, older...), older...)
	whole = whole[:min(len(whole), len(o.members())/2+1)]
	o.announce("all are killed, and last %v", names(whole))
	killAll(without(o.members(), whole...))
	sleep(ctx, 5*time.Second)
	if err := o.awaitServing(ctx, whole...); err != nil {
		return nil, err
	}
	top := 0
	for _, s := range o.states() {
		top = max(top, s.log)
	}
	if !o.awaitState(ctx, recovery, whole, func(s nodeState) bool { return s.log > top }) {
		return nil, fmt.Errorf("a majority, %v, committed nothing within %v\n%s", names(whole), recovery, o.mark.status())
	}
	killAll(whole)
	return whole, nil
}

// salvage follows "When most disks are gone", from one stopped node's disk.
func (o *operator) salvage(from *machine) error {
	to := draw(o.dice, o.members())
	o.announce("the disk of %s is salvaged, and restored on %s", from.name, to.name)
	o.updatePeers(o.members()...)
	backup := filepath.Join(o.scratch, "backup")
	if err := command(o.mark.Wick, "cluster", "salvage", from.file(), backup, "--accept-loss"); err != nil {
		return err
	}
	return o.restore(to, backup)
}

// restore follows "Back up and restore", once every node has stopped.
func (o *operator) restore(to *machine, backup string, flags ...string) error {
	if err := o.layBackup(to, backup, flags...); err != nil {
		return err
	}
	startAll(o.members())
	o.copyDisks("during restoring")
	return nil
}

func (o *operator) layBackup(to *machine, backup string, flags ...string) error {
	for _, m := range o.members() {
		o.putBack(m, diskCopy{})
	}
	if !o.work.atDesk() {
		return command(o.mark.Wick, "cluster", "restore", to.file(), backup)
	}
	folder := backup + "-folder"
	o.must(shell(`mkdir -p $2 && cp $1 $2/spool.backup`, backup, folder))
	return o.restoreDesk(to, folder, flags...)
}

// restoreDesk takes the end of the log for the time at which the cell stopped, if it is asked.
func (w *world) restoreDesk(to *machine, folder string, flags ...string) error {
	args := append([]string{"restore", to.deskFile(), folder, "--root", filepath.Join(w.mark.Plan, rootFile)}, flags...)
	err := command(deskBeside(w.mark.Wick), args...)
	if died := regexp.MustCompile(`--died (\S+Z)`).FindStringSubmatch(fmt.Sprint(err)); died != nil {
		args = append(args, "--died", died[1])
		err = command(deskBeside(w.mark.Wick), args...)
	}
	if strings.Contains(fmt.Sprint(err), "and not a copy") { // the old desks are stopped
		return command(deskBeside(w.mark.Wick), append(args, "--desks-are-off")...)
	}
	return err
}

// mend waits for every node to serve. It steps in only where the status asks for that: to put the peers
// right, or, if most disks are strangers to the cluster, to salvage one.
func (o *operator) mend(ctx context.Context, maySalvage bool) error {
	const patience = 25 * time.Second
	if o.awaitState(ctx, patience, o.members(), serving) {
		return nil
	}
	status := o.mark.status()
	o.remark("not all serve yet:\n%s", status)
	switch {
	case maySalvage && strings.Contains(status, "an operator"):
		advised := o.advisedDisk(status)
		killAll(o.members())
		if o.removed != nil { // "Stop them all", or a restored cluster would rightly wait on meeting its disk
			o.removed.stop(syscall.SIGKILL)
		}
		if err := o.salvage(advised); err != nil {
			return errors.Join(err, errors.New(status))
		}
	case strings.Contains(status, "peers"):
		o.announce("every node's peers are put right")
		killAll(o.members())
		o.updatePeers(o.members()...)
		startAll(o.members())
	}
	return o.awaitServing(ctx, o.members()...)
}

// advisedDisk returns the node that the status says to salvage, or else the one with the highest LOG.
// If that advice is wrong, the judge finds what it lost.
func (o *operator) advisedDisk(status string) *machine {
	for _, m := range o.members() {
		if strings.Contains(status, "which is on "+m.clusterAddress()) {
			return m
		}
	}
	states := o.states()
	return slices.MaxFunc(o.members(), func(a, b *machine) int { return states[a].log - states[b].log })
}
