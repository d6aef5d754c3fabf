//go:build linux

package upgrade

import (
	"archive/zip"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/yesterday"
	cellfile "example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
)

var (
	ended    = flag.Int("ended", 0, "for TestPause: how many conversations have ended, and are packed")
	sessions = flag.Int("sessions", 0, "for TestPause: how many have an open session")
	kills    = flag.Int("kills", 0, "for TestPause: how often to kill each desk while they convert")
	nodes    = flag.Int("nodes", nodesPerCell, "for TestPause: the size of the cell")
)

// TestPause measures how long a cell of level 4 serves nobody after its upgrade is finished:
//
//	go test ./internal/lab/upgrade -v -run TestPause -ended 900000 -sessions 40000
func TestPause(t *testing.T) {
	if *ended+*sessions == 0 {
		t.Skip("give -ended or -sessions to measure the pause")
	}
	old := buildCommit(t, fixture.Level4)
	this := buildThis(t)
	s := startService(t, old, 1, *nodes)
	l := &load{service: s}
	l.signIn(old)
	job := yesterday.Job{Conversations: *ended}
	for _, d := range s.desks {
		d.stop()
		job.Files = append(job.Files, d.intakeFile)
	}
	loading := exec.Command("go", "test", "./lanternpost/newsroom", "-run", "TestLoadADay")
	loading.Dir = old.source
	loading.Env = append(os.Environ(), yesterday.Variable+"="+string(must.Get(json.Marshal(job))(t)))
	if said, err := loading.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	s.addOpenSessions(*sessions)
	must.Get(s.run(this, "wick", "key", "cells", s.desks[0].intake.Key, "--add", "0"))(t)
	for _, d := range s.desks {
		d.start(this)
	}
	t.Log(s.awaitWell(this))

	began := time.Now()
	must.Get(s.cluster(this, "finish-upgrade"))(t)
	for range *kills {
		s.killConverting(this)
	}
	for _, d := range s.desks {
		for !d.isReady() {
			time.Sleep(100 * time.Millisecond)
		}
	}
	t.Log("every desk was ready after", time.Since(began))
	eventually(t, "the inbox", func() error {
		var inbox struct{ Incomplete bool }
		if err := l.api("/api/conversations", nil, &inbox); err != nil || inbox.Incomplete {
			return fmt.Errorf("it is not whole: %v", err)
		}
		return nil
	})
	t.Log("the inbox was whole after", time.Since(began))
	t.Log(s.awaitWell(this))
	for _, d := range s.desks {
		t.Logf("a desk has had %.0f MiB resident", child.PeakMemory(d.Pid())/(1<<20))
	}
	if count := l.countListed(); count != *ended+*sessions {
		t.Errorf("the inbox has %d conversations", count)
	}
}

// killConverting gives the conversion a moment, and then kills each desk in turn, and so the leader.
func (s *service) killConverting(b build) {
	for _, d := range s.desks {
		eventually(s.t, "every desk to wait for the conversion", func() error {
			if status, _ := s.cluster(b, "status"); strings.Count(status, "being converted") < len(s.desks) {
				return fmt.Errorf("the status is\n%s", status)
			}
			return nil
		})
		time.Sleep(mathrand.N(time.Second))
		d.kill()
		d.start(b)
	}
}

func (l *load) countListed() (count int) {
	for after := ""; ; {
		var page struct {
			Conversations []struct{}
			Next          string
		}
		eventually(l.t, "a page of the inbox", func() error { return l.api("/api/conversations?after="+url.QueryEscape(after), nil, &page) })
		count += len(page.Conversations)
		after = page.Next
		if after == "" {
			return count
		}
	}
}

// addOpenSessions gives the stopped cell copies of a real one, each under a codename of its own.
func (s *service) addOpenSessions(count int) {
	sample := openSession(s.t)
	spools := make([]*replica.Replica, len(s.desks))
	var all sync.WaitGroup
	for i, d := range s.desks {
		all.Go(func() {
			spools[i] = must.Get(replica.Open(s.t.Context(), must.Get(spoolconfig.Of(d.intake))(s.t)))(s.t)
		})
	}
	all.Wait()
	name := regexp.MustCompile(`[0-9a-f]{32}`)
	var ops []replica.Op
	for i := range count {
		var id [16]byte
		rand.Read(id[:13])
		for _, e := range sample {
			c := store.Change{Key: name.ReplaceAllString(e.Key, fmt.Sprintf("%x", id)), Value: slices.Clone(e.Value)}
			if strings.HasPrefix(c.Key, "s/") {
				c.Key = fmt.Sprintf("s/%02d", store.ShardOf(id[:])) + c.Key[len("s/00"):]
			} else if strings.HasPrefix(c.Key, "r/head/") {
				rand.Read(c.Value[1:][:len(id)]) // a head begins with the length of its ID, and that
			}
			ops = append(ops, spools[0].Seal(c))
		}
		for record := range 100 { // one has more marks than a commit takes, and so is staged
			if i == 0 {
				ops = append(ops, spools[0].Seal(store.Change{Key: fmt.Sprintf("r/id/%x/%x", id, record), Value: make([]byte, 64<<10)}))
			}
		}
		if i%200 == 0 || i == count-1 {
			must.Succeed(s.t, spools[0].Persist(s.t.Context(), func(ctx context.Context) error { return spools[0].Write(ctx, ops...) }))
			ops = nil
		}
	}
	for _, spool := range spools {
		must.Get(spool.Get(s.t.Context(), "all is applied"))(s.t)
	}
	for _, spool := range spools {
		all.Go(func() { spool.Close() })
	}
	all.Wait()
}

// openSession returns the keys of one in the fixture, which has a tip and a state.
func openSession(t *testing.T) []store.Entry {
	w := fixture.Open(t, fixture.Level4)
	backup := must.Get(zip.OpenReader(w.Path("backup", "spool.backup")))(t)
	defer backup.Close()
	entries := map[string]store.Entry{}
	id := ""
	for cell, file := range cellfile.PartsOf(&backup.Reader) {
		cfg := must.Get(spoolconfig.Of(must.Get(intake.LoadConfig(filepath.Join(w.Etc(int(cell)), "intake.toml")))(t)))(t)
		must.Succeed(t, replica.ReadBackup(cfg, must.Get(file.Open())(t), func(e store.Entry) error {
			entries[e.Key] = e
			if rest, ok := strings.CutPrefix(e.Key, "r/head/"); ok && strings.Contains(string(e.Value), "tip of unsent") {
				id = strings.TrimSuffix(rest, "/")
			}
			return nil
		}))
	}
	maps.DeleteFunc(entries, func(key string, _ store.Entry) bool { return !strings.Contains(key, id) })
	return slices.Collect(maps.Values(entries))
}
