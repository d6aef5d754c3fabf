package main

// Old and empty disks across changes of members. An operator changes the cluster as docs/deploy.md says,
// and disks are copied before, during and after. Then the power fails, and most nodes come back with one
// of those copies or with nothing. Two rules keep that fair:
//
//   - One disk that has every acknowledged write is kept. Its node starts last.
//   - Every other node can learn of a keeper, from its disk or from its peers. A whole set of old disks
//     that has never heard of the newer nodes cannot be told from a sound cluster, by anyone.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"
)

type change string

const (
	growing   change = "growing"
	replacing change = "replacing"
	shrinking change = "shrinking"
	restoring change = "restoring"
)

// intakeMachines is room for five members and one that replaces another.
const intakeMachines = 6

// A moment is a copy of the disk of every node that was running.
type moment struct {
	name  string
	disks map[*machine]diskCopy
}

type diskCopy struct {
	path  string
	knows []*machine // the nodes that it has surely heard of
	alone bool       // its node was the only one with a vote
	life  int        // see operator.lives
}

// members is a trial of one given change, and then two that the seed draws.
func members(first change) trial {
	run := func(w *world, ctx context.Context, dice *rand.Rand) error {
		o := newOperator(w, dice)
		next := first
		for round := range 3 {
			sleep(ctx, 5*time.Second)
			if err := o.change(ctx, next); err != nil {
				return fmt.Errorf("%s: %w", next, err)
			}
			late := 10 * time.Second // time enough to elect a leader, and to acknowledge something
			if round == 0 {
				late = 40 * time.Second // and for nodes that doubt their disks to give up listening for others
			}
			if err := o.loseDisks(ctx, round == 0 || dice.IntN(2) == 0, late); err != nil {
				return fmt.Errorf("with bad disks after %s: %w", next, err)
			}
			next = draw(dice, []change{replacing, replacing, restoring, growing})
			if next == growing && len(o.members()) == 5 {
				next = shrinking
			}
		}
		return w.heal(ctx)
	}
	return trial{name: string(first) + ", and old disks", machines: intakeMachines, run: run}
}

func (o *operator) change(ctx context.Context, c change) (err error) {
	o.newcomers = nil
	o.latest = len(o.moments)
	o.copyDisks("before " + string(c))
	switch c {
	case growing:
		err = o.grow(ctx)
	case replacing:
		err = o.replace(ctx)
	case shrinking:
		err = o.shrink(ctx)
	case restoring:
		err = o.rebuild(ctx)
	}
	if err == nil {
		err = o.awaitServing(ctx, o.running()...)
	}
	if err != nil {
		return err
	}
	o.copyDisks("after " + string(c))
	if o.dice.IntN(2) == 0 {
		o.updatePeers(o.members()...)
	}
	return nil
}

// grow adds two nodes, half the time while one of the old ones is down.
func (o *operator) grow(ctx context.Context) error {
	if len(o.members()) > 1 && o.dice.IntN(2) == 0 {
		o.takeDown(ctx, draw(o.dice, o.members()))
	}
	for range 2 {
		m := o.spare()
		if err := o.command(ctx, "add", m.clusterAddress()); err != nil {
			return err
		}
		if err := o.join(ctx, m); err != nil {
			return err
		}
	}
	return nil
}

// replace swaps one node, which is mostly dead by then, for another.
func (o *operator) replace(ctx context.Context) error {
	old := draw(o.dice, o.members())
	m := o.spare()
	if o.dice.IntN(3) > 0 {
		o.takeDown(ctx, old)
	}
	old.ail() // a node that is removed may stop by itself
	if err := o.command(ctx, "replace", old.clusterAddress(), m.clusterAddress()); err != nil {
		return err
	}
	o.retire(old)
	return o.join(ctx, m)
}

func (o *operator) shrink(ctx context.Context) error {
	for range 2 {
		old := draw(o.dice, o.members())
		old.ail()
		if err := o.command(ctx, "remove", old.clusterAddress()); err != nil {
			return err
		}
		o.retire(old)
		sleep(ctx, 2*time.Second)
		o.copyDisks("during shrinking")
	}
	return nil
}

// join starts a node that has been invited, unless the status has had that done, and waits for it to serve.
func (o *operator) join(ctx context.Context, m *machine) error {
	if m.spare {
		o.startInvited(ctx, m)
	}
	return o.awaitServing(ctx, m)
}

func (o *operator) startInvited(ctx context.Context, m *machine) {
	m.spare = false
	o.newcomers = append(o.newcomers, m)
	o.updatePeers(m)
	o.putBack(m, diskCopy{})
	sleep(ctx, 2*time.Second)
	o.copyDisks("with " + m.name + " invited")
	m.start()
	sleep(ctx, time.Duration(o.dice.Int64N(int64(time.Second))))
	o.copyDisks("with " + m.name + " joining")
}

// rebuild makes a new cluster from a disk that has everything, so that this restore may lose nothing.
func (o *operator) rebuild(ctx context.Context) error {
	whole, err := o.stopAll(ctx)
	if err != nil {
		return err
	}
	return o.salvage(draw(o.dice, whole))
}

// loseDisks is the power cut. At its worst one disk is kept, a newcomer's if there is one, and nearly all the
// others go back to one moment of the latest change. The disks that are kept return late.
func (o *operator) loseDisks(ctx context.Context, worst bool, late time.Duration) error {
	sleep(ctx, 5*time.Second) // for writes that no copy has
	whole, err := o.stopAll(ctx)
	if err != nil {
		return err
	}
	keepers := whole[:1+o.dice.IntN(len(whole))]
	when := draw(o.dice, o.moments)
	if worst {
		keepers = whole[:1]
		when = draw(o.dice, o.moments[o.latest:len(o.moments)-1])
	}
	others := without(o.members(), keepers...)
	strangers := 0 // the disks that may not be of their node's present life
	for _, m := range others {
		if !worst && o.dice.IntN(3) == 0 {
			when = draw(o.dice, o.moments)
		}
		if !o.spoil(m, when, keepers) {
			strangers++
		}
	}
	startAll(others)
	if o.removed != nil && o.dice.IntN(2) == 0 {
		o.announce("%s, which was removed, starts again with its disk", o.removed.name)
		o.removed.start()
		o.removed.ail()
		defer o.removed.stop(syscall.SIGKILL)
	}
	sleep(ctx, late)
	o.announce("the disks that were kept return: %v", names(keepers))
	startAll(keepers)
	return o.mend(ctx, strangers > len(o.members())/2)
}

// spoil gives a stopped node a bad disk, and reports whether that is surely of the node's present life.
func (o *operator) spoil(m *machine, when moment, keepers []*machine) (sameLife bool) {
	disk, copied := when.disks[m]
	what := "its disk from " + when.name
	if !copied || o.dice.IntN(6) == 0 {
		disk = diskCopy{}
		what = "an empty disk"
	}
	// A disk from when its node was alone would elect itself, so the cluster may treat it as a stranger's.
	sameLife = disk.life == o.lives[m] && !disk.alone
	o.putBack(m, disk)
	known := slices.Concat(disk.knows, o.peers[m])
	if len(without(keepers, known...)) == len(keepers) {
		o.updatePeers(m)
	}
	o.announce("%s has %s, and the peers %v", m.name, what, names(o.peers[m]))
	return sameLife
}

// copyDisks adds a moment. The disks are copied one after another, as real backups would be.
func (o *operator) copyDisks(name string) {
	at := moment{name, map[*machine]diskCopy{}}
	states := o.states()
	for _, m := range o.running() {
		disk := diskCopy{path: fmt.Sprint(m.disk, ".copy-", len(o.moments))}
		if states[m].serving { // otherwise it may still be filling
			disk.knows = o.members()
			disk.life = o.lives[m]
			disk.alone = len(without(o.members(), o.newcomers...)) == 1 && len(o.members()) < 3
		}
		m.busy.Lock()
		o.copyDisk(m, disk.path)
		m.busy.Unlock()
		at.disks[m] = disk
	}
	o.moments = append(o.moments, at)
	o.remark("disks are copied: %s", name)
}

// without returns the machines of a list that are not among some others.
func without(list []*machine, others ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(list), func(m *machine) bool { return slices.Contains(others, m) })
}

func names(machines []*machine) (names []string) {
	for _, m := range machines {
		names = append(names, m.name)
	}
	return names
}
