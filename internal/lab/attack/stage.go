package attack

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"

	"example.org/wick/internal/rigs/testnet"
)

// stage runs play as a test would be run, so that it can start real nodes with packages testnet and
// testservice. It returns when they have been stopped.
func (s Setting) stage(play func(t testnet.T)) error {
	t := &stagehand{dir: s.Dir}
	var done sync.WaitGroup
	done.Go(func() { play(t) })
	done.Wait()
	for _, cleanup := range slices.Backward(t.cleanups) {
		done.Go(cleanup)
		done.Wait()
	}
	return t.err
}

// stages runs plays side by side, each on a stage of its own.
func (s Setting) stages(plays ...func(testnet.T)) error {
	errs := make([]error, len(plays))
	var wg sync.WaitGroup
	for i, play := range plays {
		wg.Go(func() { errs[i] = s.stage(play) })
	}
	wg.Wait()
	return errors.Join(errs...)
}

// versus measures with the defence and without it, side by side.
func (s Setting) versus(measure func(t testnet.T, defended bool) float64) (with, without float64, err error) {
	err = s.stages(func(t testnet.T) { with = measure(t, true) }, func(t testnet.T) { without = measure(t, false) })
	return with, without, err
}

// A stagehand is a [testnet.T] outside a test.
type stagehand struct {
	dir string

	mu       sync.Mutex
	cleanups []func()
	err      error
}

func (t *stagehand) Helper() {}

func (t *stagehand) TempDir() string {
	dir, err := os.MkdirTemp(t.dir, "")
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func (t *stagehand) Cleanup(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cleanups = append(t.cleanups, f)
}

func (t *stagehand) Error(what ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.err = errors.Join(t.err, errors.New(fmt.Sprint(what...)))
}

func (t *stagehand) Fatal(what ...any) {
	t.Error(what...)
	runtime.Goexit()
}
