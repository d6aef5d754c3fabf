package archive

// This file tries an archive. None of it needs a node.

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"example.org/wick/intake"
)

// logProbes is beside the cells' logs.
const logProbes = "log/probe/"

var (
	errForgetful = errors.New("it gave back other bytes than it was given")
	errUnlisted  = errors.New("it does not list, in order and at once, what it has just stored, so two clusters could both confirm writes: use another store")
	errSamePlace = errors.New("are the same folder or bucket: choose another place, and do not empty this one")
)

// Check writes a few bytes to each of an archive's copies, reads them back, lists them, deletes them, and sees that they are gone.
func Check(ctx context.Context, a Archive) error {
	if err := tryArchive(ctx, a); err != nil {
		return err
	}
	for _, log := range a.Logs() {
		if err := tryLog(ctx, log); err != nil {
			return fmt.Errorf("%s: %w", log, err)
		}
	}
	return checkDeletes(a)
}

func tryArchive(ctx context.Context, a Archive) error {
	if err := inEach(a, func(one Archive) error { return tryCopy(ctx, one) }); err != nil {
		return err
	}
	copies := Copies(a)
	for i := 1; i < len(copies); i++ {
		if err := checkApart(ctx, copies[i], Mirror(copies[:i]...)); err != nil {
			return err
		}
	}
	return nil
}

func tryCopy(ctx context.Context, a Archive) error {
	name := "probe-" + rand.Text()
	if err := a.Put(ctx, name, 0, []byte(name)); err != nil {
		return fmt.Errorf("writing failed: %w", err)
	}
	got, readErr := a.Get(ctx, name, 0)
	deleteErr := a.Delete(ctx, name)
	switch {
	case readErr != nil:
		return fmt.Errorf("reading failed: %w", readErr)
	case !bytes.Equal(got, []byte(name)):
		return errForgetful
	case deleteErr != nil:
		return fmt.Errorf("listing or deleting failed: %w", deleteErr)
	}
	if _, err := a.Get(ctx, name, 0); err == nil {
		return errors.New("what it had deleted could still be read")
	}
	return nil
}

// checkApart fails if two archives are one.
func checkApart(ctx context.Context, to, from Archive) error {
	name := "probe-" + rand.Text()
	if err := (timed{to}).Put(ctx, name, 0, []byte(name)); err != nil {
		return err
	}
	_, err := timed{from}.Get(ctx, name, 0)
	if err == nil {
		err = fmt.Errorf("%s and %s %w", to, from, errSamePlace)
	}
	return errors.Join(unlessMissing(err), timed{to}.Delete(ctx, name))
}

// tryLog tests what the log's fence rests on: a listing from a name shows at once, and in order, all that sorts later.
func tryLog(ctx context.Context, log intake.Archive) (err error) {
	stem := logProbes + rand.Text()
	names := []string{stem + "-0", stem + "-1", stem + "-2"}
	defer func() {
		for _, name := range names {
			err = errors.Join(err, log.Delete(ctx, name))
		}
		if _, left := log.Get(ctx, names[0]); err == nil && !errors.Is(left, fs.ErrNotExist) {
			err = errors.Join(errors.New("it does not say that a deleted object is gone"), left)
		}
	}()
	for _, name := range slices.Backward(names) {
		if err := log.Put(ctx, name, []byte(name)); err != nil {
			return fmt.Errorf("writing to log/ failed: %w", err)
		}
	}
	listed, err := log.List(ctx, logProbes, names[0])
	if err != nil {
		return fmt.Errorf("listing log/ failed: %w", err)
	}
	listed = slices.DeleteFunc(listed, func(name string) bool { return !strings.HasPrefix(name, stem) })
	if !slices.Equal(listed, names[1:]) {
		return errUnlisted
	}
	got, err := log.Get(ctx, names[0])
	if err == nil && string(got) != names[0] {
		return errForgetful
	}
	return err
}
