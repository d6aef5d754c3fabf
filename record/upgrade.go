package main

// The shapes that begin on the programs of an earlier release, and convert all that those have stored while the faults go on.

import (
	cryptorand "crypto/rand"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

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

// upgrade follows docs/upgrades.md. Any node or source that a fault restarts meanwhile has the new release too.
func (s *storm) upgrade(r *rand.Rand) {
	e := Event{Kind: "fault", Op: "upgrade", Node: names(s.desks), T0: now()}
	s.listCells()
	earlier.Store(nil)
	for _, n := range s.nodes {
		within(90, func() bool { return s.hit("stop", []*node{n}, 0, s.halt(syscall.SIGTERM, []*node{n})) })
	}
	finish := func() bool {
		return s.operator("finish upgrade", pick(r, s.desks), "wick", "cluster", "finish-upgrade", "intake.toml")
	}
	if !within(20, finish) {
		s.calm.Lock()
		if !within(90, finish) {
			mark("stuck", "the upgrade could not be finished")
		}
		s.calm.Unlock()
	}
	for range 3 { // while they convert
		sleep(0.5 * r.Float64())
		hit := s.cell(r.IntN(s.cells))
		if r.IntN(2) == 0 {
			hit = []*node{pick(r, hit)}
		}
		s.hit("kill", hit, 0, s.halt(syscall.SIGKILL, hit))
		within(10, func() bool {
			out, _ := hit[0].operate(5, "wick", "cluster", "status", "intake.toml")
			return strings.Contains(out, "convert") || strings.Contains(out, "serving")
		})
	}
	s.calm.Lock()
	within(90, s.well)
	s.calm.Unlock()
	note(e)
	each(everyone, func(p *person) {
		sleep(15 * rand.Float64())
		p.installNewer()
	})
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
	if pr == nil || !pr.earlier {
		return
	}
	pr.kill()
	if p.light {
		<-pr.answers
		p.launch()
		p.visit(1)
	}
}
