package migrate

// The staff's memo has every account without its secrets, and the sign-ins and invitations that have ended. So it can
// only shut out. The key store's is a whole copy.

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"strings"
	"time"

	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/keystore"
)

// An account is one without its secrets.
type account struct {
	Name                string
	Tag                 string `json:",omitempty"`
	Admin, Removed      bool
	Removals, Settled   int
	Changed             time.Time
	Enrolled, Appointed time.Time `json:",omitzero"`
}

func (a account) enrolled() time.Time  { return cmp.Or(a.Enrolled, a.Changed) }
func (a account) appointed() time.Time { return cmp.Or(a.Appointed, a.Changed) }

func (a account) outranks(b account) bool {
	order := cmp.Or(cmp.Compare(a.Removals, b.Removals), a.Changed.Compare(b.Changed))
	return order > 0 || order == 0 && a.Removed && !b.Removed
}

// redoStaff reports whether there is a memo, and all its parts are sound.
func (m *Memos) redoStaff(ctx context.Context, w *rewrite.Rewrite) (whole bool, err error) {
	sound := true
	for _, key := range m.DeskKeys {
		mac := hmac.New(sha256.New, key[:])
		mac.Write([]byte("memo\x00"))
		parts, err := m.open(ctx, conversation.Key(mac.Sum(nil)))
		if err != nil {
			return false, err
		}
		for _, part := range parts {
			var staff map[string][]byte
			sound = json.Unmarshal(part, &staff) == nil && sound
			whole = true
			for key, value := range staff {
				shutOut(w, key, value)
			}
		}
	}
	return whole && sound, nil
}

// shutOut has an entry of the staff allow no more than the memo's copy does.
func shutOut(w *rewrite.Rewrite, key string, value []byte) {
	var theirs struct {
		account
		Ended bool
	}
	json.Unmarshal(value, &theirs) // its seal shows that a desk wrote it
	if w.Entry(key) == nil || theirs.Ended {
		w.PutEntry(key, value)
		return
	}
	if !strings.HasPrefix(key, "account/") {
		return
	}
	later := entryOf[account](w, key)
	earlier := theirs.account
	if earlier.outranks(later) {
		later, earlier = earlier, later
		w.PutEntry(key, value)
	}
	// A cell that was cut off may have changed its secrets or its role, unknown to the later change.
	missed := earlier.enrolled().After(later.enrolled()) || earlier.appointed().After(later.appointed())
	if missed && !later.Removed && earlier.Tag == later.Tag {
		later.Admin = later.Admin && earlier.Admin
		later.Changed = later.Changed.Add(time.Nanosecond)
		later.Enrolled = time.Time{}
		later.Appointed = time.Time{}
		putJSON(w, key, later)
	}
}

func (m *Memos) redoKeyStore(ctx context.Context, w *rewrite.Rewrite) error {
	for _, key := range m.StoreKeys {
		parts, err := m.open(ctx, key)
		if err != nil {
			return err
		}
		for _, part := range parts {
			var items map[string][]byte
			json.Unmarshal(part, &items) // any editor's program puts back what is damaged
			for key, value := range items {
				w.PutEntry(key, keystore.Merged(key, w.Entry(key), value))
			}
		}
	}
	return nil
}
