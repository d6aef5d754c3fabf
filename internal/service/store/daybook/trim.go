package daybook

import (
	"cmp"
	"encoding/binary"
	"strconv"
	"strings"

	"example.org/wick/internal/service/store/replica"
)

// A trimmer keeps out of a backup the notes that no longer count. They may hold what has been deleted.
type trimmer struct {
	marks  marks
	latest map[shardKey]place // among the pages
}

type shardKey struct {
	shard int
	key   string
}

// A place orders a shard's notes as [Open] does.
type place struct {
	epoch uint64
	page  string
	index int
}

// NewTrimmer returns one for one backup.
func NewTrimmer() replica.Trimmer { return &trimmer{latest: map[shardKey]place{}} }

func (*trimmer) Wants(key string) bool {
	return strings.HasPrefix(key, markSpace) || strings.HasPrefix(key, pageSpace) || strings.HasPrefix(key, sheetSpace)
}

func (t *trimmer) See(e replica.Entry) {
	if shard, err := strconv.Atoi(strings.TrimPrefix(e.Key, markSpace)); err == nil && shard >= 0 && shard < len(t.marks) {
		t.marks[shard].epoch, _ = binary.Uvarint(e.Value)
	}
	if !strings.HasPrefix(e.Key, pageSpace) {
		return
	}
	notes, _ := parsePage(e, everyNote) // one that cannot be read outdates nothing
	for i, n := range notes {
		key := shardKey{n.shard, n.key}
		if last := t.latest[key]; cmp.Or(cmp.Compare(n.epoch, last.epoch), cmp.Compare(e.Key, last.page)) >= 0 {
			t.latest[key] = place{n.epoch, e.Key, i}
		}
	}
}

func (t *trimmer) Trim(e replica.Entry) (value []byte) {
	notes, err := parsePage(e, everyNote)
	if err != nil || strings.HasPrefix(e.Key, markSpace) {
		return e.Value
	}
	for i, n := range notes {
		last, noted := t.latest[shardKey{n.shard, n.key}]
		counts := strings.HasPrefix(e.Key, sheetSpace)
		if noted && t.marks.unposted(n.shard, last.epoch) {
			counts = last == place{n.epoch, e.Key, i}
		}
		if counts {
			value = n.append(value)
		}
	}
	return value
}
