package device

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strconv"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

// Records are a folder's, within one atomic step.
type Records interface {
	Get(key string) []byte
	Put(key string, value []byte)
}

// A Map is Records in memory.
type Map map[string][]byte

// Get implements Records.
func (m Map) Get(key string) []byte { return m[key] }

// Put implements Records.
func (m Map) Put(key string, value []byte) { m[key] = value }

// A Device is a folder's conversation, open for one step. After any error that step must be dropped.
type Device struct {
	Head
	// News has the entries that this step has brought or settled, and Freed the copies that it has no more use for.
	News  []Entry
	Freed []Copy
	// Abandoned has the streams of the downloads that this step has stopped.
	Abandoned []uint32

	records Records
	key     [32]byte // hides a document's Original from the newsroom
	loaded  []byte   // the head, as it was
	err     error    // the first record that could not be read

	session SessionID // the present one
	order   Runs      // see runs

	dress  dress
	behind bool // as in Hearing
	trust  *sealing.Trust
	thread *sealing.Thread // has the source's keys; its state is not used

	documentKeys map[uint16][]string // by team
}

// Load opens the conversation in some records, which may be empty. The key is the same on all of a source's devices.
func Load(records Records, key [32]byte) (*Device, error) {
	d := &Device{records: records, key: key, loaded: records.Get(headKey)}
	if d.loaded == nil {
		d.Version = Format.Newest
		return d, nil
	}
	if err := json.Unmarshal(d.loaded, &d.Head); err != nil {
		return nil, err
	}
	if err := Format.Check(d.Version); err != nil {
		return nil, err
	}
	return d, d.upgrade()
}

// New reports that the folder has had no hello, and holds nothing.
func (d *Device) New() bool { return d.loaded == nil }

// Save ends the step.
func (d *Device) Save() error {
	head, _ := json.Marshal(&d.Head) // records are plain structs, which always encode
	if d.err == nil && !bytes.Equal(head, d.loaded) {
		d.records.Put(headKey, head)
	}
	return d.err
}

// Err returns the error of the first record that could not be read.
func (d *Device) Err() error { return d.err }

func keyAt(prefix string, position int) string { return fmt.Sprintf("%s%08x", prefix, position) }
func idKey(id format.EntryID) string           { return fmt.Sprintf("%s%016x", idPrefix, uint64(id)) }
func nameKey(name sealing.Name) string         { return fmt.Sprintf("%s%x", namePrefix, name[:]) }

func labelKey(label string) string {
	sum := sha256.Sum256([]byte(label))
	return fmt.Sprintf("%s%x", labelPrefix, sum[:16])
}

// Entry returns the entry at a position.
func (d *Device) Entry(position int) Entry {
	e := Entry{Position: position}
	err := json.Unmarshal(d.records.Get(keyAt(entryPrefix, position)), &e)
	d.err = cmp.Or(d.err, err)
	return e
}

// Body returns a message's or a reply's text, which must not be changed. It is nil unless the entry has a good verdict.
func (d *Device) Body(position int) []byte { return d.Text(d.Entry(position)) }

// Text is Body, for an entry that is at hand.
func (d *Device) Text(e Entry) []byte {
	if e.Unopened || !d.Verdict(e).Good() {
		return nil
	}
	return d.body(e.Position)
}

// Size returns how long the body at a position is, opened or not.
func (d *Device) Size(position int) int { return len(d.body(position)) }

func (d *Device) body(position int) []byte { return d.records.Get(keyAt(bodyPrefix, position)) }

func (d *Device) put(e Entry) {
	record, _ := json.Marshal(e)
	d.records.Put(keyAt(entryPrefix, e.Position), record)
}

func (d *Device) index(key string, position int) {
	d.records.Put(key, strconv.AppendInt(nil, int64(position), 10))
}

func (d *Device) position(key string) (position int, found bool) {
	position, err := strconv.Atoi(string(d.records.Get(key)))
	return position, err == nil
}

func (d *Device) lookUp(key string) (Entry, bool) {
	position, found := d.position(key)
	if !found {
		return Entry{}, false
	}
	return d.Entry(position), true
}

// Labelled returns the entry that the application gave a label to.
func (d *Device) Labelled(label string) (Entry, bool) { return d.lookUp(labelKey(label)) }

func (d *Device) find(id format.EntryID) (Entry, bool) { return d.lookUp(idKey(id)) }

// append adds an entry to the log, and sets its position.
func (d *Device) append(e *Entry, body []byte) {
	e.Position = d.Entries
	d.Entries++
	d.Count[slot(e.Kind)] = max(d.Count[slot(e.Kind)], e.Number+1)
	d.put(*e)
	d.index(idKey(e.ID), e.Position)
	if e.Label != "" {
		d.index(labelKey(e.Label), e.Position)
	}
	if e.Document == nil || e.Unopened {
		d.records.Put(keyAt(bodyPrefix, e.Position), body)
	}
}

func slot(kind format.Kind) format.Kind {
	if kind >= kinds {
		return 0
	}
	return kind
}

// veil hides the hash of a sealed document's original, or shows it again. Each entry has another pad, so the
// newsroom cannot tell that two are alike.
func (d *Device) veil(id format.EntryID, original [32]byte) (veiled [32]byte) {
	if original == veiled {
		return veiled
	}
	pad := hmac.New(sha256.New, d.key[:])
	pad.Write(binary.BigEndian.AppendUint64(nil, uint64(id)))
	subtle.XORBytes(veiled[:], original[:], pad.Sum(nil))
	return veiled
}
