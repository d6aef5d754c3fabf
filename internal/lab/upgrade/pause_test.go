//go:build linux

package upgrade

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/yesterday"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
)

var (
	ended    = flag.Int("ended", 0, "for TestPause: how many conversations have ended, and are packed")
	sessions = flag.Int("sessions", 0, "for TestPause: how many have an open session")
	nodes    = flag.Int("nodes", nodesPerCell, "for TestPause: the size of the cell")
)

// TestPause measures how long a cell of level 6 serves nobody, if its desks are converted one after another, and then times its other operations:
//
//	go test ./internal/lab/upgrade -v -run TestPause -ended 900000 -sessions 40000
func TestPause(t *testing.T) {
	if *ended+*sessions == 0 {
		t.Skip("give -ended or -sessions to measure the pause")
	}
	this := buildThis(t)
	s := startService(t, this, 1, *nodes)
	l := &load{service: s}
	l.signIn(this)
	job := yesterday.Job{Conversations: *ended}
	for _, d := range s.desks {
		d.stop()
		job.Files = append(job.Files, d.intakeFile)
	}
	loading := exec.Command("go", "test", "./lanternpost/newsroom", "-run", "TestLoadADay")
	loading.Dir = root
	loading.Env = append(os.Environ(), yesterday.Variable+"="+string(must.Get(json.Marshal(job))(t)))
	if said, err := loading.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	s.addOpenSessions(*sessions)
	for _, d := range s.desks {
		fixture.Relabel(t, d.intake, 6)
	}

	began := time.Now()
	for _, d := range s.desks {
		converter := exec.Command(this.program("wick-convert"), "spool", d.Args[1])
		said := must.Get(converter.CombinedOutput())(t)
		t.Logf("after %v, with %d MiB resident: %s", time.Since(began), converter.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10, said)
		d.start(this)
	}
	for _, d := range s.desks {
		for l.apiAt(d, "/readyz", nil, nil) != nil {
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
	l.timeOperations(this)
}

// timeOperations restarts two desks in turn, backs the spool up, and restores that to a spare folder.
func (l *load) timeOperations(this build) {
	timed := func(what string, do func()) {
		began := time.Now()
		do()
		l.t.Log(what, "took", time.Since(began))
	}
	for i, how := range []string{"a stop", "a kill"} {
		d := l.desks[i%len(l.desks)]
		[]func(){d.stop, d.kill}[i]()
		timed("after "+how+", serving", func() {
			d.start(this)
			l.awaitWell(this)
		})
		timed("and then being ready", func() { eventually(l.t, "the desk", func() error { return l.apiAt(d, "/readyz", nil, nil) }) })
	}
	backup := filepath.Join(l.dir, "backup")
	timed("a backup", func() { l.t.Log(must.Get(l.cluster(this, "backup", backup))(l.t)) })
	for _, d := range l.desks {
		d.stop()
	}
	spare := l.desks[0].intake
	spare.Dir = filepath.Join(l.dir, "spare")
	timed("a restore", func() {
		must.Get(l.run(this, "wick", "cluster", "restore", l.writeTOML("spare.toml", spare), backup))(l.t)
	})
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
	sample, sampleID := openSession(s.t)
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
			} else if at := bytes.Index(c.Value, sampleID[:]); at >= 0 {
				copy(c.Value[at:], id[:])
			}
			ops = append(ops, spools[0].Seal(c))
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

// openSession returns the keys of one in the fixture, as if it were its own box, and the ID of that.
func openSession(t *testing.T) (entries []store.Entry, box wick.SessionID) {
	w := fixture.Open(t, fixture.Level6)
	box = must.Get(wick.ParseSessionID(w.Sources["unsent"].ID))(t)
	cfg := must.Get(spoolconfig.Of(must.Get(intake.LoadConfig(filepath.Join(w.Etc(int(box.Cell())), "intake.toml")))(t)))(t)
	cell := &rewrite.Rewrite{Spool: rewrite.NewMemory(), From: 6}
	must.Get(replica.ReadDiskImage(cfg, cell.Spool.Put))(t).Close()
	must.Succeed(t, cell.Convert()) // which gives every value a key
	holder := fmt.Sprintf("%x", cell.Spool.Get("h/"+box.String()).Value)
	for e := range cell.Spool.All() {
		ofBox := strings.HasPrefix(e.Key, "r/") && strings.Contains(e.Key, box.String())
		if ofBox || strings.HasPrefix(e.Key, "s/") && strings.Contains(e.Key, holder) {
			entries = append(entries, e)
		}
	}
	return entries, box
}
