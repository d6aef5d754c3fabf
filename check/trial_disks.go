package main

// Trials of what a desk does to its disk and its archive, and of what its disk does to it.

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// damageFound returns what the node has logged of damage to its own copy.
func (m *machine) damageFound() []string {
	return slices.Concat(m.logged("this node's data is damaged"), m.logged("this node's copy is damaged"))
}

// rot is called before each harm to the node's files. It excuses nothing that the node said before the first.
func (m *machine) rot() {
	m.saidWhileSound = m.untrueDamage()
	m.rotten = true
}

// untrueDamage returns what the node logged of damage before there was any. Each is a finding.
func (m *machine) untrueDamage() []string {
	if m.rotten {
		return m.saidWhileSound
	}
	return m.damageFound()
}

// stopsUnderUploads asks nodes to stop while they take documents and overwrite their old files, and often again as they start.
var stopsUnderUploads = trial{name: "stops under uploads", light: true, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	nodes := w.find("intake")
	for _, m := range nodes {
		m.turn(hurryKnob, 2)
	}
	for round := range 12 {
		if round%4 == 0 {
			w.invite(visit{Count: 3, Documents: 3, Size: 1_000_000})
		}
		b := blow{faultKind: faultKind{name: "stop", do: stop}, targets: nodes, at: time.Duration(3000+dice.IntN(6000)) * time.Millisecond}
		if round%2 == 1 {
			b.targets = []*machine{draw(dice, nodes)}
		}
		w.strike(ctx, b)
		if dice.IntN(2) == 0 {
			b.at = time.Duration(dice.IntN(1500)) * time.Millisecond
			w.strike(ctx, b)
		}
		if err := w.mark.await(ctx); err != nil {
			return err
		}
	}
	return w.awaitVisitors(ctx)
}}

// badBits flips bits on one node's disk, while it runs and while it is stopped. The others are sound, so nothing has an excuse.
// Most single bits fall where nothing reads them, so some rounds flip many.
var badBits = trial{name: "bad bits", run: func(w *world, ctx context.Context, dice *rand.Rand) (err error) {
	m := draw(dice, w.find("intake"))
	sleep(ctx, 20*time.Second)
	w.owe(everything, func() {
		for round := 0; round < 10 && err == nil; round++ {
			files := draw(dice, []string{"member/snap/db", "member/snap/db", "member/wal/*.wal", "shelf/*"})
			bits := draw(dice, []int{1, 100})
			running := dice.IntN(2) == 0
			if round == 0 {
				files = "member/snap/db"
				bits = 100
			}
			w.announce("%d bits of %s are flipped on %s; it is running: %v", bits, files, m.name, running)
			m.excuseOnce()
			if !running {
				m.stop(draw(dice, []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}))
			}
			m.rot()
			w.must(flipBits(filepath.Join(m.data(), files), bits))
			m.start()
			sleep(ctx, 8*time.Second)
			err = w.mark.await(ctx)
			// This cannot wait until the end: a later round's damage to the log would be reported, and the whole disk replaced.
			if round == 0 && !running && len(m.logged("this node's data is damaged")) == 0 {
				w.write(line{Kind: untrue, Text: m.name + " started with 100 bad bits in its database, and has said nothing of it"})
			}
		}
	})
	if err != nil {
		return err
	}
	// A bit that was flipped under a running node may lie unnoticed until its next proof, which a start brings forward.
	w.strike(ctx, blow{faultKind: faultKind{name: "stop", do: stop}, targets: []*machine{m}})
	if err := w.heal(ctx); err != nil {
		return err
	}
	if len(m.damageFound()) == 0 {
		w.write(line{Kind: untrue, Text: "hundreds of bits were flipped on " + m.name + ", and it has said nothing of it"})
	}
	return nil
}}

// flipBits flips so many bits in each file that matches, and none in the long runs of zeroes where nothing has been written.
func flipBits(pattern string, bits int) error {
	paths, err := filepath.Glob(pattern)
	for _, path := range paths {
		content, readErr := os.ReadFile(path)
		file, openErr := os.OpenFile(path, os.O_WRONLY, 0)
		if errors.Join(readErr, openErr) != nil || len(content) == 0 {
			file.Close()
			continue // the spool's files come and go
		}
		left := bits
		for tries := 0; left > 0 && tries < len(content); tries++ {
			at := rand.IntN(len(content))
			if content[at] != 0 || content[max(at-1, 0)] != 0 {
				_, writeErr := file.WriteAt([]byte{content[at] ^ 1<<rand.IntN(8)}, int64(at))
				err = errors.Join(err, writeErr)
				left--
			}
		}
		err = errors.Join(err, file.Sync(), file.Close())
	}
	return err
}

// deletingWhileFolding has editors delete conversations that are being written and folded, while nodes go down and the bucket falters.
var deletingWhileFolding = trial{name: "deleting while folding", run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	w.expect(folded)
	w.expect(erased)
	w.order(passFile, "")
	w.order(shredFile, "")
	w.invite(visit{Count: 4, Passing: true})
	for round := range 12 {
		b := blow{at: time.Duration(3000+dice.IntN(4000)) * time.Millisecond, lasts: time.Duration(dice.IntN(4000)) * time.Millisecond}
		b.faultKind = draw(dice, []faultKind{{name: "kill", do: kill}, {name: "stop", do: stop}, {name: "power cut", do: powerCut}, {name: "pause", do: pause}})
		b.targets = w.find("intake")
		if round%3 > 0 {
			b.targets = []*machine{draw(dice, b.targets)}
		}
		if round%4 == 3 {
			w.failBucket(dice)
		}
		w.strike(ctx, b)
		w.withdraw(bucketFile)
		if err := w.mark.await(ctx); err != nil {
			return err
		}
	}
	w.withdraw(passFile)
	return w.heal(ctx)
}}

// disksGiveErrors has one node's disk fail for longer than it takes to replace a node. Its copy is sound all the while,
// and its vote is needed at once: another node's disk is wiped just as it works again.
var disksGiveErrors = trial{name: "a disk gives only errors", run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	sleep(ctx, 10*time.Second)
	for range 4 {
		failing := draw(dice, w.find("intake"))
		wiped := draw(dice, without(w.find("intake"), failing))
		w.strike(ctx, blow{faultKind: faultKind{name: "failed disk", do: failDisk}, targets: []*machine{failing}, until: func() {
			w.owe(everything, func() { sleep(ctx, time.Duration(10+dice.IntN(10))*time.Second) })
			w.announce("wipe %s", wiped.name)
			wiped.stop(syscall.SIGKILL)
			w.replaceDisk(wiped)
			wiped.start()
		}})
		if err := w.heal(ctx); err != nil {
			return err
		}
	}
	return nil
}}
