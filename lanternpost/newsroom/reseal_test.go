package newsroom_test

import (
	"bytes"
	"io"
	"testing"

	"filippo.io/age"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestADocumentChosenOfflineIsSealedToThePresentKey(t *testing.T) {
	virtual.Test(t, testADocumentChosenOfflineIsSealedToThePresentKey)
}

func testADocumentChosenOfflineIsSealedToThePresentKey(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	sawNoKey := r.Begin()
	sawNoKey.Close()
	removed := r.Seal()
	sawOldKey := r.Begin()
	sawOldKey.Close()
	present := r.Seal()

	figures := bytes.Repeat([]byte("the figures"), 30_000)
	for _, s := range []*rig.Source{sawNoKey, sawOldKey} {
		connect := s.ResumeOffline()
		must.Get(s.Upload(t.Context(), "", "ledger.txt", bytes.NewReader(figures)))(t)
		connect()
		must.Succeed(t, s.WaitSent(t.Context()))

		doc, content, err := r.Rooms[0].Document(t.Context(), s.ID, 0)
		sealed := must.Get(io.ReadAll(must.Get(content, err)(t)))(t)
		if _, err := age.Decrypt(bytes.NewReader(sealed), removed); err == nil {
			t.Fatal("the removed key opens the document")
		}
		opened := must.Get(io.ReadAll(must.Get(age.Decrypt(bytes.NewReader(sealed), present))(t)))(t)
		if !doc.Sealed || !bytes.Equal(opened, figures) {
			t.Error("the document is not as it was chosen, or is not marked as sealed")
		}
	}
}
