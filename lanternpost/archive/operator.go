package archive

// This file is an operator's side of mark.go. None of it needs a node.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.org/wick"
	"example.org/wick/internal/base/durable"
)

// CheckMark fails if the node whose spool is in dir would refuse an archive. The archive may be nil.
func CheckMark(ctx context.Context, a Archive, dir string) error {
	u, found, err := loadUser(dir)
	if found && err == nil {
		_, err = u.check(ctx, a, true)
	}
	return err
}

// CheckNew fails if a cell has used an archive, which may be nil.
func CheckNew(ctx context.Context, a Archive, address wick.Address, cell wick.Cell) error {
	s, err := user{Address: address.String(), Cell: cell}.check(ctx, a, false)
	if err == nil && s.tenancy.Era != 0 {
		return fmt.Errorf("cell %d has used this folder or bucket before, and an empty cluster in its place would call its codenames unknown", cell)
	}
	return err
}

// CheckSigned fails if an archive is known to have nothing of a cell's.
func CheckSigned(ctx context.Context, a Archive, cell wick.Cell) error {
	return user{Cell: cell}.checkSigned(ctx, a, false)
}

// CheckTenancy fails if another cluster has an archive than that of the node whose spool is in dir, or may have.
func CheckTenancy(ctx context.Context, a Archive, dir string, cell wick.Cell) error {
	u, found, err := loadUser(dir)
	if err == nil && (!found || u.Era != 0 && lacksSpool(dir)) { // it may have just been restored
		used, err := readMark(ctx, a, tenancyName(cell), new(tenancy))
		if used {
			return ErrNotStarted
		}
		return err
	}
	if err != nil || u.Era == 0 {
		return err
	}
	return CheckTenant(ctx, a, u.Cell, u.Era)
}

// CheckTenant fails if a cell's tenancy of an archive is another cluster's than that of this era.
func CheckTenant(ctx context.Context, a Archive, cell wick.Cell, era uint64) error {
	var t tenancy
	_, err := readMark(ctx, a, tenancyName(cell), &t)
	if (user{Era: era}).yieldsTo(t) {
		return errOtherCluster
	}
	return err
}

// UsedBy reports whether an archive with these names shows that a cell has used it, or the one that it was copied from.
func UsedBy(listed map[string]bool, cell wick.Cell) bool {
	return listed[tenancyName(cell)] || listed[signatureName(cell)]
}

// TakeOver gives an archive's tenancy to the cluster of the node whose spool is in dir. The cluster that had it
// refuses the archive from then on.
func TakeOver(ctx context.Context, a Archive, dir string) error {
	u, _, err := loadUser(dir)
	if err != nil || u.Era == 0 || lacksSpool(dir) {
		return cmp.Or(err, ErrNotStarted)
	}
	u.Noted = false
	s, err := u.check(ctx, a, true)
	if err == nil && s.unclaimed() { // the tenancy will hide that from the desks
		err = leaveGap(ctx, a)
	}
	if err != nil {
		return err
	}
	if err := writeMark(ctx, a, tenancyName(u.Cell), tenancy{u.Era}); err != nil {
		return err
	}
	return u.hold(ctx, a)
}

// TakeOverAtStart has the node whose spool has just been restored to dir do as [TakeOver] does, once it runs.
func TakeOverAtStart(dir string) error {
	return durable.WriteFile(filepath.Join(dir, takingFile), nil, 0o600)
}

// CheckUnused fails unless an archive, which may be nil, is empty. One with no mark may be the target of a move.
func CheckUnused(ctx context.Context, a Archive) error {
	if a == nil {
		return nil
	}
	for _, err := range (timed{a}).Parts(ctx) {
		return cmp.Or(err, errors.New("the folder or bucket has been used, and may be the live one: rehearse on an empty one"))
	}
	return nil
}

// Reserve keeps cells that are about to be restored from the tenancy of an archive that is in use and has none,
// as one of an earlier release has not.
func Reserve(ctx context.Context, a Archive, cells []wick.Cell) error {
	used, err := readMark(ctx, a, markName, new(mark))
	for _, cell := range cells {
		if !used || err != nil {
			break
		}
		var t tenancy
		_, err = readMark(ctx, a, tenancyName(cell), &t)
		if err == nil && t.Era == 0 {
			err = writeMark(ctx, a, tenancyName(cell), tenancy{someEra})
		}
	}
	return err
}

// ForgetCluster has a folder that is about to get a restored spool name no earlier cluster.
func ForgetCluster(dir string) error {
	return errors.Join(unlessMissing(durable.Remove(filepath.Join(dir, markedFile))), unlessMissing(durable.Remove(filepath.Join(dir, takingFile))))
}

// ForgetLostCluster is [ForgetCluster] for a node that is about to start, if its data has gone: it may be given a restored cluster's.
func ForgetLostCluster(dir string) error {
	if !lacksSpool(dir) {
		return nil
	}
	return ForgetCluster(dir)
}

func lacksSpool(dir string) bool {
	data, err := os.ReadDir(filepath.Join(dir, "member"))
	return len(data) == 0 && unlessMissing(err) == nil
}
