package main

// The shapes that begin on the programs of an earlier release, and convert all that those have stored in the middle of the storm.

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/wick/lanternpost"
)

// earlier has the folder of the earlier release's programs, while those are the ones that get started.
var earlier atomic.Pointer[string]

// inRelease returns a command line with the programs of the release that is installed.
func inRelease(dir *string, args []string) []string {
	args = slices.Clone(args)
	for i, arg := range args {
		if dir != nil && slices.Contains([]string{"wick", "wick-node", "lanternpost-desk", "record"}, arg) {
			args[i] = filepath.Join(*dir, arg)
		}
	}
	return args
}

// identify gives a person a codename as the earlier release has it: the person brings it, and the ID follows from it.
func (p *person) identify() bool {
	codename := string(lanternpost.NewCodename())
	r := p.do(order{Op: "identify", Codename: codename}, Event{})
	if r.Err == "" {
		p.codename = codename
		p.earlierID.Store(r.Text)
	}
	return r.Err == ""
}

func lightSecret(name string) lanternpost.Secret { return sha256.Sum256([]byte(name)) }

// nameLight gives a light source its secret.
func (p *person) nameLight() {
	p.codename = cryptorand.Text()
	p.earlierID.Store(lightSecret(p.codename).ID().String())
}

// upgrade follows docs/upgrades.md: each cell in turn is stopped, converted and started. The faults then go on while the
// other nodes are restarted. Any node or source that one of those restarts has the new release too.
func (s *storm) upgrade(r *rand.Rand) {
	e := Event{Kind: "fault", Op: "upgrade", Node: names(s.desks), T0: now()}
	if !s.recent {
		s.listCells()
	}
	s.disks.Lock()
	s.calm.Lock()
	within(90, s.well)
	earlier.Store(nil)
	for cell := range s.cells {
		desks := s.cell(cell)
		s.stop(pick(r, []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}), desks...)
		for _, n := range desks {
			must(os.RemoveAll(n.spool() + ".old")) // no node would start on it
			s.addMirror(n)
			s.convert(r, n, "spool", "desk.toml")
			s.start(n)
		}
	}
	within(90, s.well)
	s.calm.Unlock()
	s.disks.Unlock()
	for _, n := range s.nodes {
		if n.role != "desk" {
			within(90, func() bool { return s.hit("stop", []*node{n}, 0, s.halt(syscall.SIGTERM, []*node{n})) })
		}
	}
	note(e)
	each(everyone, func(p *person) {
		sleep(15 * rand.Float64())
		p.installNewer()
	})
}

// addMirror gives a desk's file the second archive, which this release insists on.
func (s *storm) addMirror(n *node) {
	path := filepath.Join(n.etc, "desk.toml")
	text, err := os.ReadFile(path)
	must(err)
	write(path, string(text)+"\n[[mirror]]\n"+s.archiveKeys(bucketNames[1]))
}

// convert runs the converter, which is first killed a few times.
func (s *storm) convert(r *rand.Rand, n *node, args ...string) {
	args = append([]string{"wick-convert"}, args...)
	for range 3 {
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(r.Int64N(int64(300*time.Millisecond))))
		err := n.command(ctx, args...).Run()
		cancel()
		if err == nil {
			return
		}
	}
	said, err := n.operate(120, args...)
	if err != nil && !strings.Contains(said, "it is whole") {
		mark("stuck", "the converter has failed: "+said)
	}
}

// listCells has the root sign its first list of cells, and gives that to every desk.
func (s *storm) listCells() {
	key := filepath.Join(s.dir, "cell0", "service.key")
	args := []string{filepath.Join(s.dir, "bin", "wick"), "key", "cells", filepath.Join(s.dir, "root.key"), key}
	for cell := range s.cells {
		args = append(args, "--add", fmt.Sprint(cell))
	}
	sh(s.dir, args...)
	s.installKey(key)
}

func (s *storm) installKey(key string) {
	for _, n := range s.desks {
		sh(n.etc, "cp", key, "service.key.new")
		sh(n.etc, "mv", "service.key.new", "service.key")
	}
}

// installNewer ends a source's earlier program. A full source starts the new one by itself.
func (p *person) installNewer() {
	if p.light {
		within(200, p.settled.Load)
	}
	pr := p.process.Load()
	if pr == nil || !pr.outdated {
		return
	}
	pr.kill()
	if p.light {
		<-pr.answers
		p.launch()
		p.visit(1)
	}
}
