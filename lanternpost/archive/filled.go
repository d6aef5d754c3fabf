package archive

// An archive gets the newsroom's mark and a cell's signature only once it has all that the cell needs. So a desk that is
// given none but a new, emptied or unmounted one refuses that, and calls nothing lost.
//
// A mark does not show what an archive missed while the desks went without it. So [findings.Filled] must count it too.

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// unfilled returns the copies of an archive that lack the mark or u's signature. It fails if any is another's.
func (u user) unfilled(ctx context.Context, a Archive) (copies []int, err error) {
	all := Copies(a)
	filled := make([]bool, len(all))
	errs := make([]error, len(all))
	var reading sync.WaitGroup
	for i, one := range all {
		reading.Go(func() {
			var err error
			filled[i], err = u.hasFilled(ctx, one)
			errs[i] = failureIn(one, err)
		})
	}
	reading.Wait()
	for i := range all {
		if !filled[i] {
			copies = append(copies, i)
		}
	}
	return copies, errors.Join(errs...)
}

// names returns those of some archives.
func names(copies []Archive) (names []string) {
	for _, a := range copies {
		names = append(names, a.String())
	}
	return names
}

// stillFilled returns what is left of [findings.Filled] once a node has started with its own archives. known has those of its last run, or is nil.
// Another node may have made the list, and reach the same archives by other names. So one with none of this node's stands, unless those have changed.
func stillFilled(filled, own []string, known map[string]string) []string {
	isNew := func(name string) bool {
		_, was := known[name]
		return known != nil && !was
	}
	left := slices.DeleteFunc(slices.Clone(filled), func(name string) bool { return !slices.Contains(own, name) || isNew(name) })
	if len(left) == 0 && !slices.ContainsFunc(own, isNew) {
		return filled
	}
	return left
}

func (u user) hasFilled(ctx context.Context, a Archive) (bool, error) {
	var m mark
	marked, err := readMark(ctx, a, markName, &m)
	if err != nil || !marked {
		return false, err
	}
	if err := m.admits(u.Address); err != nil {
		return false, err
	}
	return readMark(ctx, a, signatureName(u.Cell), new(signature))
}

// isNameless reports that an archive has a mark which names nobody, as one that has rotted does.
func isNameless(ctx context.Context, a Archive) bool {
	m, err := findMark(ctx, a)
	return err == nil && m.Address == ""
}

// markFilled also writes over a mark and a signature that are there, which makes them young again.
func (u user) markFilled(ctx context.Context, a Archive) error {
	if err := writeMark(ctx, a, signatureName(u.Cell), signature{1}); err != nil {
		return err
	}
	return writeMark(ctx, a, markName, mark{Address: u.Address})
}

// Unfilled returns the copies of an archive that the node whose spool is in dir could not yet go on with alone.
// It fails if any is another newsroom's, or a backup's.
func Unfilled(ctx context.Context, a Archive, dir string) (copies []Archive, err error) {
	u, found, err := loadUser(dir)
	if !found || err != nil || len(Copies(a)) == 1 {
		return nil, err
	}
	unfilled, err := u.unfilled(ctx, a)
	for _, i := range unfilled {
		copies = append(copies, Copies(a)[i])
	}
	return copies, err
}
