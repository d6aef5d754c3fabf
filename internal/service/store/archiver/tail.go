package archiver

import (
	"container/list"
	"slices"

	"example.org/wick/internal/service/store/archivelog"
)

const (
	// mostKept is half a minute of a full line. An archive that needs more is sent a snapshot.
	mostKept = 64 << 20
	// keptOverhead is the memory that a change takes beside its bytes.
	keptOverhead = 256
)

// A tail has the latest change to each key since some beat. A change sets or deletes its key outright, so earlier ones do not matter.
type tail struct {
	oldest  uint64 // all changes after the beat of this number are kept
	changes list.List
	byKey   map[string]*list.Element
	size    int
}

// A kept change came before a beat, and after the one before that.
type kept struct {
	archivelog.Change
	beat uint64
}

func (k *kept) size() int { return len(k.Key) + len(k.Value) + keptOverhead }

func newTail(oldest uint64) *tail { return &tail{oldest: oldest, byKey: map[string]*list.Element{}} }

// add takes the changes that led up to a beat.
func (t *tail) add(beat uint64, changes []archivelog.Change) {
	for _, c := range changes {
		if e := t.byKey[string(c.Key)]; e != nil {
			t.remove(e)
		}
		k := &kept{c, beat}
		t.byKey[string(c.Key)] = t.changes.PushBack(k)
		t.size += k.size()
	}
}

func (t *tail) remove(e *list.Element) {
	k := t.changes.Remove(e).(*kept)
	delete(t.byKey, string(k.Key))
	t.size -= k.size()
}

// since returns the changes after a beat, which may not be before the oldest.
func (t *tail) since(beat uint64) (changes []archivelog.Change) {
	for e := t.changes.Back(); e != nil && e.Value.(*kept).beat > beat; e = e.Prev() {
		changes = append(changes, e.Value.(*kept).Change)
	}
	slices.Reverse(changes)
	return changes
}

// trim drops the changes up to the beat that every archive has. Over mostKept it drops more, but none after the beat that is held.
func (t *tail) trim(archived, held uint64) {
	for e := t.changes.Front(); e != nil; e = t.changes.Front() {
		beat := e.Value.(*kept).beat
		if beat > held || beat > archived && t.size <= mostKept {
			return
		}
		t.oldest = max(t.oldest, beat)
		t.remove(e)
	}
}
