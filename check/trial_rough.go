package main

// Trials of disks that fail by the sector, and of changes of members under faults.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// badWrites has writes torn by a power cut, or fail for a while. Neither touches what was synced, so no disk may be called damaged.
var badWrites = trial{name: "torn and failing writes", run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	sleep(ctx, 10*time.Second)
	for round := range 12 {
		b := blow{faultKind: faultKind{name: "torn write", do: tearAWrite}, at: 3 * time.Second, lasts: 5 * time.Second, size: 20}
		if round%3 == 2 {
			b.faultKind = faultKind{name: "failing writes", do: failWrites}
			b.size = draw(dice, []int64{2, 20, 100})
		}
		b.targets = w.find("intake")
		if dice.IntN(3) == 0 {
			b.targets = []*machine{draw(dice, b.targets)}
		}
		b.targets = append(b.targets, draw(dice, w.find("source")))
		w.strike(ctx, b)
		if err := w.mark.await(ctx); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(w.find("intake"), func(m *machine) bool { return len(m.logged("a write is torn")) > 0 }) {
		return errors.New("no write of an intake node was torn, so the trial shows nothing")
	}
	return w.heal(ctx)
}}

func tearAWrite(_ *world, b blow, m *machine, _ func()) {
	m.mu.Lock()
	m.wanted = false
	m.mu.Unlock()
	m.turn(tearKnob, b.size)
	await(context.Background(), b.lasts, func() bool { return m.signal(0) == 0 })
	m.stop(syscall.SIGKILL)
	m.turn(tearKnob, 0)
	m.start()
}

func failWrites(_ *world, b blow, m *machine, wait func()) {
	m.ail()
	m.turn(errorKnob, b.size)
	wait()
	m.turn(errorKnob, 0)
	m.mend()
}

// badSectors makes a block of one node's files unreadable for a time. Then it reads as zeroes, as when a disk has put a spare in its place.
var badSectors = trial{name: "unreadable sectors", run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	sleep(ctx, 20*time.Second)
	rounds := []string{"member/snap/db", "member/wal/*.wal", "shelf/*", "member/snap/db", "sketches"}
	for round, files := range rounds {
		m := draw(dice, w.find("intake"))
		w.owe(everything, func() {
			m.stop(draw(dice, []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}))
			m.rot()
			w.loseASector(m, files, len(rounds)-round, dice)
			m.start()
			m.ail()
			sleep(ctx, 15*time.Second)
			w.must(shell(`truncate -s $2 $1.image; losetup -c $(losetup -n -O NAME -j $1.image)`, m.disk, fmt.Sprint(diskSize)))
			m.mend()
		})
		if err := w.heal(ctx); err != nil {
			return err
		}
	}
	return nil
}}

// loseASector moves a block of one of a stopped node's files to so many blocks before the end of the disk, and cuts those off.
// Each round must name a later block than the last: e2fsck would move one that two files claim.
func (w *world) loseASector(m *machine, files string, fromEnd int, dice *rand.Rand) {
	const block = 4096
	paths, err := filepath.Glob(filepath.Join(m.data(), files))
	w.must(err)
	var content []byte
	paths = slices.DeleteFunc(paths, func(path string) bool {
		content, _ = os.ReadFile(path)
		return len(strings.Trim(string(content), "\x00")) == 0
	})
	if len(paths) == 0 {
		w.remark("%s has nothing in %s", m.name, files)
		return
	}
	path := draw(dice, paths)
	content, err = os.ReadFile(path)
	w.must(err)
	at := dice.IntN(len(content))
	for content[at] == 0 {
		at = dice.IntN(len(content))
	}
	w.announce("block %d of %s is unreadable", at/block, path)
	w.must(shell(`for try in 1 2 3 4 5; do umount $1 && break; sleep 1; done
		debugfs -w -R "bmap $2 $3 $4" $1.image; e2fsck -fy $1.image || [ $? = 1 ]
		mount -o loop $1.image $1; truncate -s -$5 $1.image; losetup -c $(losetup -n -O NAME -j $1.image)`,
		m.disk, strings.TrimPrefix(path, m.disk), fmt.Sprint(at/block), fmt.Sprint(diskSize/block-fromEnd), fmt.Sprint(fromEnd*block)))
	if _, err := os.ReadFile(path); err == nil {
		w.must(fmt.Errorf("%s can still be read", path))
	}
}

// membersUnderFaults changes the members five times, while one node after another crashes, is paused, is cut off or has a slow disk.
var membersUnderFaults = trial{name: "changes of members under faults", machines: intakeMachines, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	o := newOperator(w, dice)
	o.harried = true
	for round, c := range []change{replacing, growing, replacing, shrinking, replacing} {
		sleep(ctx, 3*time.Second)
		stormy, calm := context.WithCancel(ctx)
		var faults sync.WaitGroup
		faults.Go(func() { w.harry(stormy, rand.New(rand.NewPCG(w.Seed, uint64(2+round)))) })
		faults.Go(func() { o.fetchWhoeverIsAwaited(stormy, c) })
		err := o.change(ctx, c)
		calm()
		faults.Wait()
		if err != nil {
			return fmt.Errorf("%s: %w", c, err)
		}
		o.takenDown.Store(nil)
		o.updatePeers(o.members()...)
		startAll(o.members())
		if err := o.awaitServing(ctx, o.members()...); err != nil {
			return fmt.Errorf("after %s: %w", c, err)
		}
	}
	if err := w.cutPowerDuringSaves(ctx); err != nil {
		return err
	}
	return w.heal(ctx)
}}

// fetchWhoeverIsAwaited starts a member that was taken down, if the status says that nothing can go on without its disk.
// That is so once a crash has left no majority running, since a node that restarts cannot know that its own disk is not old.
func (o *operator) fetchWhoeverIsAwaited(ctx context.Context, c change) {
	for sleep(ctx, 10*time.Second) {
		m := o.takenDown.Load()
		if m != nil && isAwaited(o.mark.status(), m.clusterAddress()) && o.takenDown.CompareAndSwap(m, nil) {
			o.announce("%s is started, as the status asks", m.name)
			m.start()
			if c == replacing {
				m.ail() // it is about to be removed; any other has no excuse to stop
			}
		}
	}
}

// fetchInvited starts a node that a failed command has left invited, if the status says that nothing can go on without it.
// To disks that may be old, it may have joined since.
func (o *operator) fetchInvited(ctx context.Context, addresses []string) {
	for _, m := range o.machines {
		if m.spare && slices.Contains(addresses, m.clusterAddress()) && isAwaited(o.mark.status(), m.clusterAddress()) {
			o.announce("%s, which is invited, is started, as the status asks", m.name)
			o.startInvited(ctx, m)
		}
	}
}

var awaitedNodes = regexp.MustCompile(`waiting for (\S+(?: and \S+)*) to answer: no majority is running`)

// isAwaited reports whether a status says that a cold start waits for the node at an address.
func isAwaited(status, address string) bool {
	return slices.ContainsFunc(awaitedNodes.FindAllStringSubmatch(status, -1), func(found []string) bool {
		return slices.Contains(strings.Split(found[1], " and "), address)
	})
}

// harry hits running intake nodes until ctx ends. It starts no program that the operator has stopped.
func (w *world) harry(ctx context.Context, dice *rand.Rand) {
	kinds := []faultKind{
		{name: "crash", do: crash}, {name: "crash", do: crash}, {name: "pause", do: pause},
		{name: "cut", do: cut(true, true)}, {name: "mute", do: cut(true, false)}, {name: "slow disk", do: turn(syncKnob)},
	}
	for sleep(ctx, time.Duration(dice.IntN(1500))*time.Millisecond) {
		running := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.kind != "intake" || m.signal(0) == 0 })
		if len(running) == 0 {
			continue
		}
		m := draw(dice, running)
		lasts := time.Duration(dice.IntN(5000)) * time.Millisecond
		w.strike(ctx, blow{faultKind: draw(dice, kinds), targets: []*machine{m}, others: without(running, m), lasts: lasts, size: int64(500 * time.Millisecond)})
	}
}

// crash kills a program, which its init system starts again after a second.
func crash(_ *world, _ blow, m *machine, _ func()) {
	m.excuseOnce()
	m.signal(syscall.SIGKILL)
	time.Sleep(1500 * time.Millisecond)
}
