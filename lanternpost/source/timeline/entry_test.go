package timeline

import (
	"testing"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/words"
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
		if item := Describe(words.English, e, lanternpost.Status{}); item.Receipt != want {
			t.Errorf("%q has the receipt %q", item.State, item.Receipt)
		}
	}
}
