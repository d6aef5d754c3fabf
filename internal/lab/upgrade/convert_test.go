//go:build linux

package upgrade

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/fixture"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
)

// TestUpgradeWithAConversion takes two cells of three from the last commit of level 4, while its real source
// programs and their editors write. It goes forward until the service pauses, back, and forward again. It then
// finishes, and kills desks while they convert.
func TestUpgradeWithAConversion(t *testing.T) {
	t.Parallel()
	old := buildCommit(t, fixture.Level4)
	new := buildThis(t)
	s := startService(t, old, cells, nodesPerCell)
	l := &load{service: s}
	l.signIn(old)
	var writers []*writer
	for range 4 {
		writers = append(writers, l.startWriter(old))
	}
	progress := func() {
		for _, w := range writers {
			w.awaitProgress()
		}
	}
	progress()
	must.Get(s.run(new, "wick", "key", "cells", s.desks[0].intake.Key, "--add", "0,1"))(t)
	s.swapHops(new)

	const last = nodesPerCell - 1
	for i := range last {
		s.swap(new, i, nodesPerCell+i)
		progress() // the desks that are left serve everyone
	}
	if _, err := s.cluster(new, "finish-upgrade"); err == nil {
		t.Fatal("the upgrade was finished with nodes left behind")
	}
	s.swap(new, last, nodesPerCell+last)
	if status := s.awaitWell(new); !strings.Contains(status, "PAUSED") {
		t.Errorf("the status does not say that the service is paused:\n%s", status)
	}
	for i := range nodesPerCell {
		for _, d := range []*desk{s.desks[i], s.desks[nodesPerCell+i]} {
			d.kill()
			d.start(old)
		}
		s.awaitWell(new) // whose status knows what a pause is
	}
	progress() // in the same sessions
	for i := range nodesPerCell {
		s.swap(new, i, nodesPerCell+i)
	}

	must.Get(s.cluster(new, "finish-upgrade"))(t)
	for range 2 { // a spool so small takes a few tenths of a second
		time.Sleep(rand.N(300 * time.Millisecond))
		for _, d := range s.desks {
			d.kill()
			d.start(new)
		}
		eventually(t, "the desks to start", func() error {
			status, _ := s.cluster(new, "status")
			if !regexp.MustCompile(`converted|serving`).MatchString(status) {
				return fmt.Errorf("the status is\n%s", status)
			}
			return nil
		})
	}
	s.awaitWell(new)
	s.expectShutOut(old, new)

	writers[0].expectTooOld()
	for _, w := range writers {
		w.stop()
		w.start(new)
	}
	progress()
	for _, w := range writers {
		w.check()
	}
}

// A writer is a source's real program that is given numbered messages without a break, and whose editor answers likewise.
type writer struct {
	*visitor
	id      lanternpost.ID
	program *child.Process
	screens []string // the files of each of its runs
	stop    func()

	mu             sync.Mutex
	sent, answered int64
}

func (l *load) startWriter(b build) *writer {
	w := &writer{visitor: l.newVisitor(b)}
	w.id = w.find()
	w.start(b)
	l.t.Cleanup(func() { w.stop() })
	return w
}

func (w *writer) launch(b build) {
	w.screens = append(w.screens, filepath.Join(w.t.TempDir(), "screen"))
	cmd := w.chat(w.t.Context(), b)
	w.program = &child.Process{Path: cmd.Path, Args: append(cmd.Args[1:], "--lang", "en", "--slow-link"), Log: w.screens[len(w.screens)-1]}
	must.Succeed(w.t, w.program.Start())
	fmt.Fprintln(w.program, w.codename)
}

func (w *writer) start(b build) {
	w.launch(b)
	ctx, cancel := context.WithCancel(w.t.Context())
	var writing sync.WaitGroup
	w.stop = func() {
		cancel()
		writing.Wait()
		w.program.Kill() // it may have stopped at its session's end
	}
	writing.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(3 * pause) {
			w.mu.Lock()
			fmt.Fprintln(w.program, message("source", w.sent)) // likewise
			w.sent++
			w.mu.Unlock()
		}
	})
	writing.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(3 * pause) {
			_, n := w.counts()
			reply := map[string]string{"id": fmt.Sprint(n), "text": message("editor", n)}
			if d := w.desks[rand.N(len(w.desks))]; d.isReady() && w.apiAt(d, fmt.Sprint("/api/conversations/", w.id, "/messages"), reply, nil) == nil {
				w.mu.Lock()
				w.answered++
				w.mu.Unlock()
			}
		}
	})
}

// isReady asks as a load balancer does. A desk that is paused gives no answer.
func (d *desk) isReady() bool {
	response, err := (&http.Client{Timeout: time.Second}).Get(d.url + "/readyz")
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (w *writer) counts() (sent, answered int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.sent, w.answered
}

func (w *writer) screen(run int) string { return string(must.Get(os.ReadFile(w.screens[run]))(w.t)) }

func (w *writer) awaitScreen(texts ...string) {
	w.t.Helper()
	eventually(w.t, fmt.Sprintf("a source to be shown %q", texts), func() error {
		screen := w.screen(len(w.screens) - 1)
		if slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(screen, text) }) {
			return fmt.Errorf("its screen ends with\n%s", screen[max(len(screen)-2000, 0):])
		}
		return nil
	})
}

// awaitProgress returns once a message that was written after the call has arrived, each way.
func (w *writer) awaitProgress() {
	w.t.Helper()
	sent, answered := w.counts()
	w.awaitScreen("Saved by the newsroom: “"+message("source", sent+1)+"”", "│ "+message("editor", answered+1)+"\n")
}

// expectTooOld has the earlier program reconnect, once it has heard that its session has ended.
func (w *writer) expectTooOld() {
	w.awaitScreen("This session has ended")
	old := build{dir: filepath.Dir(w.program.Path)}
	w.stop()
	w.launch(old)
	w.awaitScreen("This session has ended")
	fmt.Fprintln(w.program, "/reconnect")
	w.awaitScreen("too old")
}

// check fails unless the newsroom has each message that any run showed as saved, and the last run showed each reply. All come once, and in order.
func (w *writer) check() {
	w.awaitProgress()
	_, answered := w.counts()
	w.awaitScreen("│ " + message("editor", answered-1) + "\n")
	w.stop()
	numbers := func(pattern, text string) (found []int64) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
			var n int64
			fmt.Sscan(match[1], &n)
			found = append(found, n)
		}
		return found
	}
	history := w.history(w.id)
	filed := numbers(`source message (\d+)`, strings.Join(history["source"], "\n"))
	if !slices.IsSorted(filed) || len(slices.Compact(slices.Clone(filed))) != len(filed) {
		w.t.Errorf("the newsroom has messages twice, or out of order: %v", filed)
	}
	for run := range w.screens {
		for _, n := range numbers(`Saved by the newsroom: “source message (\d+)”`, w.screen(run)) {
			if !slices.Contains(filed, n) {
				w.t.Errorf("the message %d was shown as saved, and is lost", n)
			}
		}
	}
	replies := history["editor"]
	expectNumbered(w.t, "editor", max(answered, int64(len(replies))), history)
	shown := numbers(`│ editor message (\d+)\n`, w.screen(len(w.screens)-1))
	for i, n := range shown {
		if n != int64(i) {
			w.t.Fatalf("a source was shown the replies %v", shown)
		}
	}
	w.t.Log(len(filed), "messages and", len(shown), "replies were checked at both ends")
}
