package daybook

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/service/store/replica"
)

const (
	markSpace  = "j/m/" // by shard: the first epoch that is not posted
	pageSpace  = "j/p/" // by tenure, group and part: notes
	sheetSpace = "j/s/" // by shard and part: the notes that were packed when it was last posted
	// readAtOnce is so few pages that no write waits long for their reader.
	readAtOnce = 32
	// maxSwept keeps a sweep within one write.
	maxSwept = 10_000
)

func markKey(shard int) string { return fmt.Sprintf("%s%02d", markSpace, shard) }

func sheetsOf(shard int) string { return fmt.Sprintf("%s%02d/", sheetSpace, shard) }

func sheetKey(shard, part int) string { return sheetsOf(shard) + strconv.Itoa(part) }

func pageKey(tenure string, group int64, part int) string {
	return fmt.Sprintf("%s%s/%012x%04x", pageSpace, tenure, group, part)
}

func (n *note) append(page []byte) []byte {
	page = wire.AppendUints(page, uint64(n.shard), n.epoch, uint64(len(n.key)))
	return wire.AppendBlob(wire.AppendFlags(append(page, n.key...), n.value != nil, n.packs), n.value)
}

// parsePage returns the notes of a page, or a sheet, that are wanted.
func parsePage(page replica.Entry, wanted func(shard int, epoch uint64) bool) (notes []*note, err error) {
	for r := wire.NewReader(page.Value); r.More(); {
		var sets, packs bool
		shard := r.Int(limits.Shards - 1)
		epoch := r.Uint()
		key := r.Blob()
		r.Flags(&sets, &packs)
		value := r.Blob()
		if r.Err() != nil {
			return nil, fmt.Errorf("the record %q: %w", page.Key, r.Err())
		}
		if !wanted(shard, epoch) {
			continue
		}
		n := &note{shard: shard, epoch: epoch, key: string(key), packs: packs}
		if sets {
			n.value = append([]byte{}, value...)
		}
		notes = append(notes, n)
	}
	return notes, nil
}

type marks [limits.Shards]struct {
	epoch    uint64
	revision int64 // at which it was written
}

func readMarks(read Pager) (m marks, err error) {
	entries, err := read(markSpace, "", 0)
	for shard := range m {
		if len(entries) > 0 && entries[0].Key == markKey(shard) {
			m[shard].epoch, _ = binary.Uvarint(entries[0].Value)
			m[shard].revision = entries[0].Revision
			entries = entries[1:]
		}
	}
	return m, err
}

func (m *marks) unposted(shard int, epoch uint64) bool { return epoch >= m[shard].epoch }

// A Writers returns the tenures that may have owned a shard after a revision, if it knows.
type Writers func(shard int, after int64) (tenures []string, known bool)

// Open returns the books of some shards, by shard, for their new owner. All reads must be of one instant, at which it owns them.
// A note that counts was written after its shard's mark, so only the writers' pages are read. writers may be nil.
func Open(read Pager, shards []int, writers Writers) (books [limits.Shards]*Book, err error) {
	m, err := readMarks(read)
	if err != nil {
		return books, err
	}
	for _, shard := range shards {
		books[shard] = newBook(shard)
		books[shard].epoch = m[shard].epoch
		if err := books[shard].readSheets(read); err != nil {
			return books, err
		}
	}
	var notes []*note
	for _, prefix := range m.pagesOf(shards, writers) {
		more, err := readNotes(read, prefix, func(shard int, epoch uint64) bool { return books[shard] != nil && m.unposted(shard, epoch) })
		if err != nil {
			return books, err
		}
		notes = append(notes, more...)
	}
	slices.SortStableFunc(notes, func(a, b *note) int { return cmp.Compare(a.epoch, b.epoch) })
	for _, n := range notes {
		b := books[n.shard]
		b.hold(n, false)
		b.open = true
		b.epoch = n.epoch + 1
	}
	for _, shard := range shards {
		for _, h := range books[shard].held {
			books[shard].show(h.note)
		}
	}
	return books, nil
}

// pagesOf returns the prefixes of the pages that may have notes of some shards which count.
func (m *marks) pagesOf(shards []int, writers Writers) (prefixes []string) {
	if writers == nil {
		return []string{pageSpace}
	}
	for _, shard := range shards {
		tenures, known := writers(shard, m[shard].revision)
		if !known {
			return []string{pageSpace}
		}
		for _, tenure := range tenures {
			prefixes = append(prefixes, pageSpace+tenure+"/")
		}
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes)
}

func (b *Book) readSheets(read Pager) error {
	sheets, err := read(sheetsOf(b.shard), "", 0)
	for _, sheet := range sheets {
		notes, err := parsePage(sheet, everyNote)
		if err != nil {
			return err
		}
		for _, n := range notes {
			if later := b.held[n.key]; later.note == nil || later.epoch < n.epoch { // a salvage may bring back an earlier sheet
				b.hold(n, true)
			}
		}
		part, _ := strconv.Atoi(strings.TrimPrefix(sheet.Key, sheetsOf(b.shard))) // and may have lost one before it
		b.sheets = max(b.sheets, part+1)
	}
	return err
}

func everyNote(int, uint64) bool { return true }

func readNotes(read Pager, prefix string, wanted func(shard int, epoch uint64) bool) (all []*note, err error) {
	for after := ""; ; {
		pages, err := read(prefix, after, readAtOnce)
		if len(pages) == 0 {
			return all, err
		}
		for _, page := range pages {
			notes, err := parsePage(page, wanted)
			if err != nil {
				return nil, err
			}
			all = append(all, notes...)
			after = page.Key
		}
	}
}

// Sweep returns the deletions of each tenure's oldest pages, as far as they are posted. A mark never goes back, so
// any node may make them, at any later time.
func Sweep(read Pager) (deletions []replica.Change, err error) {
	m, err := readMarks(read)
	if err != nil {
		return nil, err
	}
	for after := ""; len(deletions) < maxSwept; {
		pages, err := read(pageSpace, after, readAtOnce)
		if len(pages) == 0 {
			return deletions, err
		}
		for _, page := range pages {
			after = page.Key
			if notes, err := parsePage(page, m.unposted); len(notes) > 0 || err != nil {
				after = page.Key[:strings.LastIndexByte(page.Key, '/')] + "/~" // beyond its tenure
				break
			}
			deletions = append(deletions, replica.Change{Key: page.Key, Delete: true})
		}
	}
	return deletions, nil
}
