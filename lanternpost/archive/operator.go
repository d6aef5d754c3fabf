package archive

// This file is an operator's side of mark.go. None of it needs a node.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/wick"
)

// CheckMark fails if the node whose spool is in dir would refuse an archive. The archive may be nil.
func CheckMark(ctx context.Context, a Archive, dir string) error {
	u, found, err := loadUser(dir)
	if found && err == nil {
		_, _, err = u.check(ctx, a, true)
	}
	return err
}

// CheckOwner fails if an archive is another newsroom's, or a backup's copy.
func CheckOwner(ctx context.Context, a Archive, address wick.Address) error {
	return inEach(a, func(one Archive) error {
		_, _, err := user{Address: address.String()}.check(ctx, one, false)
		return err
	})
}

// CheckNamed fails unless the mark of each of an archive's copies names this newsroom. A mark that names nobody may be anybody's.
func CheckNamed(ctx context.Context, a Archive, address wick.Address) error {
	return inEach(a, func(one Archive) error {
		m, err := findMark(ctx, one)
		if err == nil && m.Address == "" {
			return errors.New("its mark does not say whose it is: see that the desk's file names the right one, and let the desks run with that for a minute")
		}
		return cmp.Or(err, m.admits(address.String()))
	})
}

// CheckBackup fails if a backup's copy of the archive is another newsroom's.
func CheckBackup(ctx context.Context, kept Archive, address wick.Address) error {
	var m mark
	_, err := readMark(ctx, kept, markName, &m)
	if err == nil && m.agrees(mark{Address: address.String()}) != nil {
		err = errOtherNewsroom
	}
	return failureIn(kept, err)
}

// NameSilent asks each of an archive's copies for its mark, in the background, and calls silent with any that has neither answered nor refused in time.
func NameSilent(ctx context.Context, a Archive, patience time.Duration, silent func(Archive)) {
	for _, one := range Copies(a) {
		go func() {
			late := time.AfterFunc(patience, func() { silent(one) })
			defer late.Stop()
			findMark(ctx, one) // whoever uses the archive finds its faults
		}()
	}
}

// CheckNew fails if a cell has used an archive, which may be nil.
func CheckNew(ctx context.Context, a Archive, address wick.Address, cell wick.Cell) error {
	used, err := readMark(ctx, a, signatureName(cell), new(signature))
	if used {
		return fmt.Errorf("cell %d has used this folder or bucket before, and an empty cluster in its place would call its codenames unknown", cell)
	}
	return errors.Join(err, CheckOwner(ctx, a, address))
}

// UsedBy reports whether an archive with these names shows that a cell has used it, or the one that it was copied from.
func UsedBy(listed map[string]bool, cell wick.Cell) bool { return listed[signatureName(cell)] }

// Working returns those of an archive's copies that the node whose spool is in dir could use now, and why any other is left out.
func Working(ctx context.Context, a Archive, dir string) (working Archive, leftOut error) {
	var copies []Archive
	for _, one := range Copies(a) {
		_, err := findMark(ctx, one)
		if err == nil {
			err = CheckMark(ctx, one, dir)
		}
		if err == nil {
			copies = append(copies, one)
		}
		leftOut = errors.Join(leftOut, failureIn(one, err))
	}
	if len(copies) == 0 {
		return nil, leftOut
	}
	return Mirror(copies...), leftOut
}
