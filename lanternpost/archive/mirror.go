package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/intake"
)

// hedgeAfter is how long a read waits for one archive before it asks the next as well.
const hedgeAfter = 300 * time.Millisecond

// A mirror keeps every part in each of several archives.
type mirror struct {
	copies    []Archive
	preferred atomic.Int32 // the copy that last gave a part, so that one which hangs delays few reads
}

// Mirror returns an archive that puts to and deletes from all of some others, and fails unless each has done so.
// It gets a part from any that has it. [Client.Scrub] mends each from the rest.
func Mirror(copies ...Archive) Archive {
	if len(copies) == 1 {
		return copies[0]
	}
	return &mirror{copies: copies}
}

// Copies returns the archives that a [Mirror] was given, or else a alone.
func Copies(a Archive) (copies []Archive) {
	switch a := a.(type) {
	case *mirror:
		return a.copies
	case timed:
		for _, one := range Copies(a.Archive) {
			copies = append(copies, timed{one})
		}
		return copies
	}
	return []Archive{a}
}

// inEach runs fn on all of an archive's copies at once. Its error says where fn failed.
func inEach(a Archive, fn func(Archive) error) error {
	copies := Copies(a)
	if len(copies) == 1 {
		return fn(a)
	}
	errs := make([]error, len(copies))
	var running sync.WaitGroup
	for i, one := range copies {
		running.Go(func() { errs[i] = failureIn(one, fn(one)) })
	}
	running.Wait()
	return errors.Join(errs...)
}

func failureIn(a Archive, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", a, err)
}

func (m *mirror) Put(ctx context.Context, name string, n int, part []byte) error {
	return inEach(m, func(a Archive) error { return a.Put(ctx, name, n, part) })
}

func (m *mirror) Delete(ctx context.Context, name string) error {
	return inEach(m, func(a Archive) error { return a.Delete(ctx, name) })
}

func (m *mirror) Get(ctx context.Context, name string, n int) ([]byte, error) {
	return fromAny(ctx, m, func(ctx context.Context, a Archive) ([]byte, error) { return a.Get(ctx, name, n) })
}

// fromAny returns what get first succeeds with, among an archive's copies. It calls a part missing or damaged only if every copy has said so.
func fromAny(ctx context.Context, a Archive, get func(context.Context, Archive) ([]byte, error)) ([]byte, error) {
	if patient, is := a.(timed); is {
		return fromAny(ctx, patient.Archive, func(ctx context.Context, one Archive) ([]byte, error) { return get(ctx, timed{one}) })
	}
	m, mirrored := a.(*mirror)
	if !mirrored {
		return get(ctx, a)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		from int
		part []byte
		err  error
	}
	answers := make(chan answer, len(m.copies))
	first := int(m.preferred.Load())
	var failure, damage error
	var asked, answered int
	for answered < len(m.copies) {
		var hedge <-chan time.Time
		if asked < len(m.copies) {
			from := (first + asked) % len(m.copies)
			asked++
			hedge = time.After(hedgeAfter)
			go func() {
				part, err := get(ctx, m.copies[from])
				answers <- answer{from, part, err}
			}()
		}
		select {
		case <-hedge:
		case got := <-answers:
			answered++
			switch {
			case got.err == nil:
				m.preferred.Store(int32(got.from))
				return got.part, nil
			case errors.Is(got.err, ErrLost):
				damage = got.err
			case !errors.Is(got.err, fs.ErrNotExist):
				failure = failureIn(m.copies[got.from], got.err)
			}
		}
	}
	return nil, cmp.Or(failure, damage, fs.ErrNotExist)
}

func (m *mirror) Numbers(ctx context.Context, name string) (all []int, err error) {
	for _, a := range m.copies {
		numbers, err := a.Numbers(ctx, name)
		if err != nil {
			return nil, failureIn(a, err)
		}
		all = append(all, numbers...)
	}
	slices.Sort(all)
	return slices.Compact(all), nil
}

// Parts yields once each part that any copy has.
func (m *mirror) Parts(ctx context.Context) iter.Seq2[Part, error] {
	return func(yield func(Part, error) bool) {
		seen := map[Part]bool{}
		for _, a := range m.copies {
			for part, err := range a.Parts(ctx) {
				if (err != nil || !seen[part]) && !yield(part, failureIn(a, err)) {
					return
				}
				seen[part] = true
			}
		}
	}
}

func (m *mirror) Logs() (logs []intake.Archive) {
	for _, a := range m.copies {
		logs = append(logs, a.Logs()...)
	}
	return logs
}

func (m *mirror) String() string { return fmt.Sprint(m.copies) }
