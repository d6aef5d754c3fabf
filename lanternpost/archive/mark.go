package archive

// A newsroom that is given another archive, or none, would take all that it had kept for lost. So it marks
// the first that it is given with its address, and notes that in the spool. From then on one with no mark,
// or with another's, counts as down. The mark moves only with all the rest.
//
// The mark does not say which cells have used an archive. So each cell also signs it,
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
	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/version"
)

const (
	markName = "mark"
	// MarkedKey is the shared entry that says that the cell has had an archive. It is noteSigned once the cell has signed that.
	// markedFile is its copy beside the spool, for a check that runs no node.
	MarkedKey  = "archive"
	noteSigned = "signed"
	markedFile = "archive-is-marked"

	// signedName is in an archive that each of its cells has signed from the first, and in its copies.
	signedName = "marked-by"
)

// markFormat is that of a mark, a signature and markedFile: its line, and then JSON. Version 1 had no line, and said nothing.
var markFormat = version.Format{Name: "archive mark", Oldest: 2, Newest: 2}

var (
	// ErrOtherArchive means that an archive is not the one that has the newsroom's documents and history.
	ErrOtherArchive = errors.New("the newsroom's documents and history are in another folder or bucket: " +
		"go back to that, and add this one as a [[mirror]] until it is filled; or bring them here with `lanternpost-desk restore --archive-only`")

	errBackup        = errors.Join(errors.New("the folder or bucket is a backup's copy"), ErrOtherArchive)
	errOtherNewsroom = errors.New("the folder or bucket is another newsroom's")
	errDamagedMark   = errors.New("the folder or bucket has a damaged mark, and may be another newsroom's. Only if it is yours, remove mark/0 from a bucket, or ma/mark/0 from a folder")
	errOtherCell     = errors.New("the folder or bucket has nothing of this cell's. Only to go on without that, put any file at marked-by-N/0 in a bucket, or ma/marked-by-N/0 in a folder, where N is the cell's number")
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

// admits fails unless the newsroom of this address may use the archive.
func (m mark) admits(address string) error {
	if m.Backup {
		return errBackup
	}
	return m.agrees(mark{Address: address})
}

func signatureName(cell wick.Cell) string { return signedName + "-" + strconv.Itoa(int(cell)) }

func isSignature(p Part) bool { return strings.HasPrefix(p.Name, signedName) }

// A signature says that it is sound, and no more.
type signature struct{ Era uint64 }

// A user is who would use an archive.
type user struct {
	Address string
	Cell    wick.Cell
	Signed  bool // it has signed, and has noted that
}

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

// readMark reads a mark or a signature, and reports whether there is one.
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

// marked returns those of an archive's copies that have a mark. If none has, the archive is new, and it returns them all.
func marked(ctx context.Context, a Archive) (copies []Archive, isNew bool, err error) {
	for _, one := range Copies(a) {
		found, err := readMark(ctx, one, markName, new(mark))
		if err != nil {
			return nil, false, failureIn(one, err)
		}
		if found {
			copies = append(copies, one)
		}
	}
	if copies == nil {
		return Copies(a), true, nil
	}
	return copies, false, nil
}

// check fails unless u may use an archive. If it has been marked, it must still have its mark.
func (u user) check(ctx context.Context, a Archive, marked bool) (m mark, found bool, err error) {
	found, err = readMark(ctx, a, markName, &m)
	switch {
	case err != nil:
	case !found && marked:
		err = ErrOtherArchive
	default:
		err = m.admits(u.Address)
	}
	if err == nil && u.Signed {
		err = u.checkSigned(ctx, a, m.Address != "")
	}
	return m, found, err
}

// checkSigned fails if an archive is known never to have been used by u's cell, nor given a copy of one that was.
// If it is in use, it must show that, whether or not its cells have signed from the first.
func (u user) checkSigned(ctx context.Context, a Archive, inUse bool) error {
	found, err := readMark(ctx, a, signatureName(u.Cell), new(signature))
	if found || err != nil {
		return err
	}
	signed, err := readMark(ctx, a, signedName, new(signature))
	if signed || inUse {
		return errors.Join(ErrOtherArchive, errOtherCell)
	}
	return err
}

// sign sees that an archive has the cell's signature. A new one is also told that all its cells will sign.
// Either is mended if it has rotted, or every copy would name it as lost.
func (u user) sign(ctx context.Context, a Archive, isNew bool) error {
	for name, wanted := range map[string]bool{signatureName(u.Cell): true, signedName: isNew} {
		var t signature
		found, err := readMark(ctx, a, name, &t)
		if err == nil && t.Era == 0 && (found || wanted) {
			err = writeMark(ctx, a, name, signature{1})
		}
		if err != nil {
			return err
		}
	}
	return nil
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
