// Package archive keeps a newsroom's documents and old history outside its spool, in a folder or a bucket, and copies
// those for a backup or a restore.
//
// It promises that a part counts as stored only once the newsroom's own archive has given it back; that a part is called
// lost only on that archive's own word; and that no part is removed until the log has the commit that dropped it.
//
//	archive.go   what an archive is; folder.go and bucket.go are the two kinds, and mirror.go makes one of several
//	client.go    how a node uses one; health.go, whether it works; room.go, whether it is full
//	scrub.go     comparing the archives with holding.go, what the spool needs; mend.go, findings.go and filled.go, what comes of that
//	mark.go      whose it is; claim.go is a node's side of that, and operator.go an operator's
//	guard.go     keeping out of one that is another's; known.go, what a node remembers of each
//	copy.go      backing up and restoring; needed.go, what a spool refers to; sweep.go, removing the rest
//	memos.go     what earlier releases left for a restore
package archive

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"
	"strconv"
	"strings"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/conversation"
)

// An Archive keeps the parts of documents, segments of history, and the log of each cell, outside the spool. It sees only
// ciphertext and random names. Every node must be given the same one.
type Archive interface {
	// Put stores a part, replacing any earlier copy. A name's numbers have gaps. It returns nil only once
	// the part would survive a power cut.
	Put(ctx context.Context, name string, n int, part []byte) error
	// Get gives [fs.ErrNotExist] if the archive works and has no such part, and [ErrLost] if that is damaged.
	Get(ctx context.Context, name string, n int) ([]byte, error)
	// Delete removes all of a name's parts, if it has any.
	Delete(ctx context.Context, name string) error
	// Numbers returns those of a name's parts, in no order.
	Numbers(ctx context.Context, name string) ([]int, error)
	// Parts yields every part's name and number, in no order.
	Parts(ctx context.Context) iter.Seq2[Part, error]
	// Logs returns the same place, or places, for [intake.Config.Archives]. What is kept there is no part.
	Logs() []intake.Archive
	// String names it for its operator, with no secret.
	String() string
}

// A Part is one thing in an archive.
type Part struct {
	Name   string
	Number int
	of     *conversation.Parts // the document's keys, if it comes from [Needed]
}

// maxPart is more than any part or segment takes.
const maxPart = 4 << 20

// maxMemo is far more, since the key store's memo grows with every editor and key.
const maxMemo = 256 << 20

// maxStored returns how much is read of a part with this name.
func maxStored(name string) int64 {
	if strings.HasSuffix(name, MemoSuffix) {
		return maxMemo
	}
	return maxPart
}

// parsePart reads a name, a slash and a number. What is not a part, such as a file that is half written or one in a folder of
// somebody else's, is not ok. Nor is a name by which a bucket could lead a backup out of its folder.
func parsePart(at string) (p Part, ok bool) {
	name, digits, _ := strings.Cut(at, "/")
	number, err := strconv.Atoi(digits)
	return Part{Name: name, Number: number}, err == nil && digits == strconv.Itoa(number) && name != "" && !strings.HasPrefix(name, ".")
}

// withSum returns a part as it is stored. The checksum is for a backup, which has no key to tell damage by.
func withSum(part []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(part), crc32.ChecksumIEEE(part))
}

// checkSum takes what a read of the stored form has returned.
func checkSum(stored []byte, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	end := len(stored) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(stored[end:]) != crc32.ChecksumIEEE(stored[:end]) {
		return nil, ErrLost
	}
	return stored[:end], nil
}
