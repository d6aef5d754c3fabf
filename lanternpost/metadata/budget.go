package metadata

import (
	"errors"
	"io"
)

// Work is counted, and not timed, so that a file gives the same result on every
// computer. A unit is roughly a nanosecond of the slowest input that we could make.
const (
	baseBudget    = 2_000_000_000
	budgetPerByte = 16 // of the file itself: enough to search the largest to its end

	costOfCall    = 2000 // of a read or a finding, however small
	costOfHit     = 200  // of coming upon a mark
	costToRead    = 1    // each byte
	costToSearch  = 8    // each byte, for all the marks
	costToUnpack  = 8    // each byte that comes out of a compressed part
	costToInflate = 64   // each byte that goes into it, even if nothing comes out
	costToParse   = 64   // each byte of XML, or given to a regular expression
	costToOpen    = 50_000
)

// maxPart is the most bytes unpacked of one part, which is held in memory.
const maxPart = 32 << 20

var errSpent = errors.New("the budget is spent")

// spend pays for some work, and reports whether it may be done.
func (i *inspector) spend(cost int) bool {
	i.budget -= int64(cost)
	if i.budget < 0 {
		i.unseen(unseenTooLarge)
	}
	return i.budget >= 0
}

// read returns up to n bytes from an offset: fewer at the end of r, and none once the budget is spent.
func (i *inspector) read(r *io.SectionReader, offset, n int64) []byte {
	n = min(n, r.Size()-offset)
	if offset < 0 || n <= 0 || !i.spend(costOfCall+costToRead*int(n)) {
		return nil
	}
	b := make([]byte, n)
	got, _ := r.ReadAt(b, offset)
	if got < len(b) {
		i.unseen(unseenDamaged)
	}
	return b[:got]
}

// A meter is how a library reads a file: it pays for every byte, and stops when it cannot.
type meter struct {
	i       *inspector
	r       *io.SectionReader
	perByte int
}

func (m *meter) ReadAt(p []byte, offset int64) (int, error) {
	rest := max(m.r.Size()-offset, 0)
	there := min(int64(len(p)), rest)
	if !m.i.spend(costOfCall + m.perByte*int(there)) {
		return 0, errSpent
	}
	return m.r.ReadAt(p, offset)
}

// compressed returns r for a decompressor to read.
func (i *inspector) compressed(r *io.SectionReader) io.Reader {
	return io.NewSectionReader(&meter{i: i, r: r, perByte: costToInflate}, 0, r.Size())
}

// unpack reads what open decompresses, or as much of it as is allowed, and gives it to use.
func (i *inspector) unpack(open func() (io.ReadCloser, error), use func(part []byte)) {
	if i.depth == maxDepth || !i.spend(costToOpen) {
		i.unseen(unseenTooLarge)
		return
	}
	r, err := open()
	if err != nil {
		i.failed(err)
		return
	}
	defer r.Close()
	part, err := io.ReadAll(io.LimitReader(r, maxPart))
	if err != nil {
		i.failed(err)
	}
	if len(part) == maxPart {
		i.unseen(unseenTooLarge)
	}
	i.spend(costToUnpack * len(part))
	i.depth++
	use(part)
	i.depth--
}

// failed notes that a library gave up on some part.
func (i *inspector) failed(err error) {
	if !errors.Is(err, errSpent) { // which spend has noted
		i.unseen(unseenDamaged)
	}
}
