package keystore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

// Prefix begins the key of each of the store's shared entries. Their values are JSON.
const Prefix = "keys/"

const (
	changedKey      = Prefix + "changed" // written after any other, so that nodes need watch only this
	itemPrefix      = Prefix + "item/"
	listsKey        = itemPrefix + "lists"      // the latest lists, the last first
	wrapsPrefix     = itemPrefix + "wraps/"     // and a key's ID: its wraps, sorted
	applicantPrefix = itemPrefix + "applicant/" // and a hash of an account: its latest filing.Applicant

	// keptLists have different personnel. A view is seldom even one behind.
	keptLists = 3
)

// A list is a key list, with its personnel.
type list struct {
	// Root is the serial of the card that named its signer. Serial is its own.
	Root, Serial uint64
	// Signed is empty if the list was learnt from a view, which gives only its Text.
	Signed, Text []byte
	Personnel    []byte
}

// A wrap is a [filing.Wrap], under its key's ID, with the editor who first gave it.
type wrap struct {
	To     sealing.Fingerprint
	Sealed []byte
	Giver  string
}

// contents are some items' values, by key. Copies merge to the same result in any order, however late and however often.
type contents map[string][]byte

func encoded(v any) []byte {
	b, _ := json.Marshal(v) // plain structs always encode
	return b
}

// decoded takes a value that is missing or damaged as empty.
func decoded[T any](b []byte) (v T) {
	json.Unmarshal(b, &v)
	return v
}

func wrapsKey(id [8]byte) string { return fmt.Sprintf("%s%x", wrapsPrefix, id) }

// applicantKey does not show the account, since keys are not encrypted at rest.
func applicantKey(account string) string {
	sum := sha256.Sum256([]byte(account))
	return fmt.Sprintf("%s%x", applicantPrefix, sum[:16])
}

// Merged returns all that two copies of an item say. Either may be nil.
func Merged(key string, a, b []byte) []byte {
	switch {
	case bytes.Equal(a, b):
		return a
	case key == listsKey:
		return encoded(latestLists(append(decoded[[]list](a), decoded[[]list](b)...)))
	case strings.HasPrefix(key, wrapsPrefix):
		return encoded(distinctWraps(append(decoded[[]wrap](a), decoded[[]wrap](b)...)))
	}
	byTime := decoded[filing.Applicant](a).Time.Compare(decoded[filing.Applicant](b).Time)
	if cmp.Or(byTime, bytes.Compare(a, b)) < 0 {
		return b
	}
	return a
}

func latestLists(all []list) (kept []list) {
	slices.SortFunc(all, func(a, b list) int {
		return cmp.Or(cmp.Compare(b.Root, a.Root), cmp.Compare(b.Serial, a.Serial), bytes.Compare(b.Signed, a.Signed))
	})
	for _, l := range all {
		renewed := slices.ContainsFunc(kept, func(later list) bool { return bytes.Equal(later.Personnel, l.Personnel) })
		if !renewed && len(kept) < keptLists {
			kept = append(kept, l)
		}
	}
	return kept
}

func compareWraps(a, b wrap) int {
	return cmp.Or(bytes.Compare(a.To[:], b.To[:]), bytes.Compare(a.Sealed, b.Sealed))
}

func distinctWraps(all []wrap) []wrap {
	slices.SortFunc(all, func(a, b wrap) int { return cmp.Or(compareWraps(a, b), cmp.Compare(a.Giver, b.Giver)) })
	return slices.CompactFunc(all, func(a, b wrap) bool { return compareWraps(a, b) == 0 })
}

// newsIn returns those of another copy's items that would change this one.
func (c contents) newsIn(other contents) contents {
	news := contents{}
	for key, value := range other {
		if strings.HasPrefix(key, itemPrefix) && !bytes.Equal(Merged(key, c[key], value), c[key]) {
			news[key] = value
		}
	}
	return news
}

func (c contents) digest() string {
	sum := sha256.Sum256(encoded(c))
	return hex.EncodeToString(sum[:16])
}

func (c contents) lists() []list { return decoded[[]list](c[listsKey]) }

// shown returns the contents as an editors' program is given them.
func (c contents) shown() (all filing.KeyStore) {
	for _, l := range c.lists() {
		if all.Personnel == nil {
			all.List = l.Signed
		}
		all.Personnel = append(all.Personnel, l.Personnel)
	}
	for _, key := range slices.Sorted(maps.Keys(c)) {
		if digits, ok := strings.CutPrefix(key, wrapsPrefix); ok {
			var id sealing.KeyID
			id.UnmarshalText([]byte(digits)) // wrapsKey wrote it
			for _, w := range decoded[[]wrap](c[key]) {
				all.Wraps = append(all.Wraps, filing.Wrap{Key: id, To: w.To, Sealed: w.Sealed})
			}
		}
		if strings.HasPrefix(key, applicantPrefix) {
			all.Applicants = append(all.Applicants, decoded[filing.Applicant](c[key]))
		}
	}
	return all
}
