package conversation

// Ending a session and deleting a conversation must not wait for the archive, since they free room
// just when a failing archive has made it short. What they need of it is noted as a chore: a
// record named after the document, the segments or the choice. A chore outlives the head.

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
)

// ChoiceName names the [ChoreConfirm] of a source's choice.
func ChoiceName(option format.Option) string { return fmt.Sprint("choice-", uint8(option)) }

// Name returns the name in the archive of what a key seals, which does not give the key away.
func (k Key) Name() string {
	sum := sha256.Sum256(append([]byte("lanternpost 1 segments "), k[:]...))
	return base32.StdEncoding.EncodeToString(sum[:15])
}

// Sweep returns the chore that removes all of a name's parts, from the archive and from a box, if any.
func Sweep(spool wick.SessionID) Chore { return Chore(spool.String()) }

// An Errand is a chore, and the name in the archive that it is for.
type Errand struct {
	Name  string
	Chore Chore
}

// Owe notes a chore, in place of any other for that name.
func (s *Step) Owe(e Errand) { s.tx.Put(ChoreTable+e.Name, []byte(e.Chore)) }

// Discharge removes a chore that is done, unless more has been asked meanwhile.
func (s *Step) Discharge(done Errand) {
	moreParts := done.Chore == ChoreMove && len(s.tx.KeysAfter(PartPrefix(done.Name), "", 1)) > 0
	if Chore(s.tx.Get(ChoreTable+done.Name)) != done.Chore || moreParts {
		return
	}
	s.tx.Delete(ChoreTable + done.Name)
	if done.Chore == ChoreMove {
		s.tellReceipt(done.Name)
	}
	for _, option := range []format.Option{format.NoHistory, format.Void} {
		if s.Stage == Live && done.Name == ChoiceName(option) {
			s.notify(format.Choice{Option: option})
		}
	}
}
