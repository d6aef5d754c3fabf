package source

import (
	"testing"
	"time"

	"example.org/wick/lanternpost"
)

// The newsroom cannot be asked about an entry from before IDs, if its archive is down or the history is withheld.
func TestADocumentKeepsItsReceiptWhileTheNewsroomCannotBeAsked(t *testing.T) {
	document := &lanternpost.Document{Name: "ledger.txt", Hash: lanternpost.Hash{7}, Verdict: lanternpost.Verified}
	for standing, want := range map[lanternpost.Standing]string{
		lanternpost.Arrived:     document.Hash.String(),
		lanternpost.Unconfirmed: document.Hash.String(),
		lanternpost.Doubtful:    "",
		lanternpost.Forgotten:   "",
	} {
		e := lanternpost.Entry{Kind: lanternpost.Upload, Document: document, Standing: standing}
		if item := New(t.TempDir(), nil).item(e, lanternpost.Status{}, time.Now()); item.Receipt != want {
			t.Errorf("%q has the receipt %q", item.State, item.Receipt)
		}
	}
}
