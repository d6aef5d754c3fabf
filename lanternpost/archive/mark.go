package archive

// A newsroom that is given another archive, or none, would take all that it had kept for lost. So it marks
// the first that it is given with its address, and notes that in the spool. From then on one with no mark,
// or with another's, counts as down. The mark moves only with all the rest.
//
// A restore makes a second cluster with the same address, and nothing but the operator can say whether the first is gone
// or only stopped, as it may be for a rehearsal. So each cell's first cluster puts a tenancy beside the mark, and only
// [TakeOver] or [TakeOverAtStart] gives that to another. Until then a restored cluster reads and adds, and removes nothing.
// One that has had a tenancy refuses an archive that has another's.
//
// The mark does not say which cells have used an archive, and tenancies are not copied. So each cell also signs it,
// with a part that is copied like any other, and refuses one that is of its newsroom but has no trace of the cell.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/version"
)

const (
	markName      = "mark"
	tenancyPrefix = "mark-"
	// MarkedKey is the shared entry, which names the cluster whose tenancy stands. markedFile is
	// its copy beside the spool, for a check that runs no node.
	MarkedKey  = "archive"
	markedFile = "archive-is-marked"
	// takingFile is beside a restored spool whose cluster is to take the tenancy, until it has.
	takingFile = "archive-is-to-be-taken"

	// signedName is in an archive that each of its cells has signed from the first, and in its copies.
	signedName = "marked-by"

	// someEra stands for a cluster that has used an archive, and left no tenancy.
	someEra = 1
)

// markFormat is that of a mark, a tenancy and markedFile: its line, and then JSON. Version 1 had no line, and said nothing.
var markFormat = version.Format{Name: "archive mark", Oldest: 2, Newest: 2}

var (
	// ErrOtherArchive means that an archive is not the one that has the newsroom's documents and history.
	ErrOtherArchive = errors.New("the newsroom's documents and history are in another folder or bucket: " +
		"go back to that, and add this one as a [[mirror]] until it is filled; or bring them here with `lanternpost-desk restore --archive-only`")

	errBackup        = errors.Join(errors.New("the folder or bucket is a backup's copy"), ErrOtherArchive)
	errOtherNewsroom = errors.New("the folder or bucket is another newsroom's")
	errOtherCluster  = errors.New("another copy of this newsroom uses the folder or bucket, as when a restore is rehearsed: " +
		"give each its own, or if the other has stopped for good, run `lanternpost-desk take-over`")
	errOtherCell = errors.New("the folder or bucket has nothing of this cell's, and only to go on without that, run `lanternpost-desk take-over`")
	errNotTenant = errors.New("this cell or its folder or bucket was restored, or a lost cell had its number, so it deletes nothing there that earlier desks may need: " +
		"if there are none, or they are gone for good, run `lanternpost-desk take-over`")

	// ErrNotStarted means that a node has yet to say which cluster it is of.
	ErrNotStarted = errors.New("this desk has not yet served with a folder or bucket: start every desk of its cell first")
)

// A mark says whose an archive is. Any file will do for one, and then names nobody.
type mark struct {
	Address string `json:",omitempty"`
	Backup  bool   `json:",omitempty"` // it is a backup's copy, from which no desk may delete
}

// agrees fails if the two name different newsrooms.
func (m mark) agrees(other mark) error {
	if m.Address != "" && other.Address != "" && m.Address != other.Address {
		return errors.Join(errOtherNewsroom, ErrOtherArchive)
	}
	return nil
}

// A tenancy says which cluster of a cell may remove from an archive. It names that by its era.
type tenancy struct {
	Era uint64 `json:",omitempty"`
}

func tenancyName(cell wick.Cell) string { return tenancyPrefix + strconv.Itoa(int(cell)) }

// visitName is beside a reservation once a restored cluster of the cell has used the archive.
func visitName(cell wick.Cell) string { return tenancyName(cell) + "-visited" }

// heldName is a spare of the tenancy. It says only whose a reservation may stand for, and lets nobody remove.
func heldName(cell wick.Cell) string { return tenancyName(cell) + "-held" }

func signatureName(cell wick.Cell) string { return signedName + "-" + strconv.Itoa(int(cell)) }

func isSignature(p Part) bool { return strings.HasPrefix(p.Name, signedName) }

// isMark reports whether a part belongs to its archive, and so to no copy of that.
func isMark(p Part) bool { return p.Name == markName || strings.HasPrefix(p.Name, tenancyPrefix) }

// A user is who would use an archive.
type user struct {
	Address string
	Cell    wick.Cell
	Era     uint64
	Noted   bool // its tenancy has stood, and it has noted that
}

// yieldsTo reports whether a tenancy is another cluster's.
func (u user) yieldsTo(t tenancy) bool { return t.Era != 0 && t.Era != u.Era }

func encodeMark(v any) []byte {
	text, _ := json.Marshal(v) // numbers and text always encode
	return append([]byte(markFormat.Line(markFormat.Newest)), text...)
}

// decodeMark leaves v empty if text is of no version.
func decodeMark(text []byte, v any) error {
	end := bytes.IndexByte(text, '\n') + 1
	_, err := markFormat.CheckLine(text[:end])
	if version.Foreign(err) {
		return err
	}
	if err == nil {
		json.Unmarshal(text[end:], v) // what is damaged names nobody
	}
	return nil
}

// readMark reads a mark or a tenancy, and reports whether there is one.
func readMark(ctx context.Context, a Archive, name string, v any) (found bool, err error) {
	if a == nil {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	text, err := a.Get(ctx, name, 0)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case errors.Is(err, ErrLost):
		return true, nil
	case err != nil:
		return false, err
	}
	return true, decodeMark(text, v)
}

func writeMark(ctx context.Context, a Archive, name string, v any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return putAndReadBack(ctx, a, name, 0, encodeMark(v))
}

// findMark fails if there is none.
func findMark(ctx context.Context, a Archive) (m mark, err error) {
	found, err := readMark(ctx, a, markName, &m)
	if err == nil && !found {
		err = ErrOtherArchive
	}
	return m, err
}

// A standing is what a node has found in its archive, and in the spool.
type standing struct {
	mark    mark
	tenancy tenancy
	note    intake.Entry
	found   bool // there is a mark
	guest   bool // the tenancy is another cluster's
	vacant  bool // it is a reservation, and no restored cluster has come
}

// check fails unless u may use an archive. If it has been marked, it must still have its mark.
func (u user) check(ctx context.Context, a Archive, marked bool) (s standing, err error) {
	s.found, err = readMark(ctx, a, markName, &s.mark)
	switch {
	case err != nil:
		return s, err
	case !s.found && marked:
		return s, ErrOtherArchive
	case !s.found:
		return s, nil
	case s.mark.Backup:
		return s, errBackup
	}
	if err := s.mark.agrees(mark{Address: u.Address}); err != nil {
		return s, err
	}
	hasTenancy, err := readMark(ctx, a, tenancyName(u.Cell), &s.tenancy)
	if err == nil && u.Noted && !hasTenancy {
		return s, u.checkSigned(ctx, a, s.mark.Address != "")
	}
	if err == nil && s.tenancy.Era == someEra {
		var visited bool
		visited, err = readMark(ctx, a, visitName(u.Cell), new(tenancy))
		s.vacant = !visited
	}
	if err != nil || !u.Noted || !u.yieldsTo(s.tenancy) || s.vacant { // a vacant one may stand for u itself
		return s, err
	}
	var held tenancy
	if s.tenancy.Era == someEra {
		_, err = readMark(ctx, a, heldName(u.Cell), &held)
	}
	if err == nil && held.Era != u.Era {
		err = errOtherCluster
	}
	return s, err
}

// checkSigned fails if an archive is known never to have been used by u's cell, nor given a copy of one that was.
// If it is in use, it must show that, whether or not its cells have signed from the first.
func (u user) checkSigned(ctx context.Context, a Archive, inUse bool) error {
	for _, name := range []string{signatureName(u.Cell), heldName(u.Cell)} {
		found, err := readMark(ctx, a, name, new(tenancy))
		if found || err != nil {
			return err
		}
	}
	signed, err := readMark(ctx, a, signedName, new(tenancy))
	if signed || inUse {
		return errors.Join(ErrOtherArchive, errOtherCell)
	}
	return err
}

// sign sees that an archive has the cell's signature. A new one is also told that all its cells will sign.
// Either is mended if it has rotted, or every copy would name it as lost.
func (u user) sign(ctx context.Context, a Archive, isNew bool) error {
	for name, wanted := range map[string]bool{signatureName(u.Cell): true, signedName: isNew} {
		var t tenancy
		found, err := readMark(ctx, a, name, &t)
		if err == nil && t.Era == 0 && (found || wanted) {
			err = writeMark(ctx, a, name, tenancy{someEra})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hold gives the spare of the tenancy to u.
func (u user) hold(ctx context.Context, a Archive) error {
	var held tenancy
	_, err := readMark(ctx, a, heldName(u.Cell), &held)
	if err != nil || held.Era == u.Era {
		return err
	}
	return writeMark(ctx, a, heldName(u.Cell), tenancy{u.Era})
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func loadUser(dir string) (u user, found bool, err error) {
	text, err := os.ReadFile(filepath.Join(dir, markedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return u, false, nil
	}
	if err != nil {
		return u, false, err
	}
	err = decodeMark(text, &u)
	return u, true, err
}

func saveUser(dir string, u user) error {
	if saved, _, _ := loadUser(dir); saved == u {
		return nil
	}
	return durable.WriteFile(filepath.Join(dir, markedFile), encodeMark(u), 0o600)
}
