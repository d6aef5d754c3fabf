package newsroom_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/iotest"

	"filippo.io/age"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// unseal opens a download with the stock program.
func unseal(t *testing.T, key *age.X25519Identity, sealed io.Reader) []byte {
	t.Helper()
	keyFile := filepath.Join(t.TempDir(), "documents.key")
	must.Succeed(t, os.WriteFile(keyFile, []byte(key.String()+"\n"), 0o600))
	stock := exec.Command("age", "--decrypt", "-i", keyFile)
	stock.Stdin = sealed
	stock.Stderr = t.Output()
	plain, err := stock.Output()
	if errors.Is(err, exec.ErrNotFound) {
		t.Skip("this needs the age program, which `make test` installs")
	}
	must.Succeed(t, err)
	return plain
}

func TestASealedDocumentOpensWithAge(t *testing.T) {
	t.Parallel()
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	key := r.Seal()
	s := r.Begin()
	ctx := t.Context()
	contents := [][]byte{upload(t, s, 2*format.PartSize), upload(t, s, 0)}
	testnet.Eventually(t, "the first part has moved", func() bool {
		e := document(t, r.Rooms[0], s.ID, 0)
		return e.Document != nil && e.Document.Saved > 0
	})
	r.Stop(0)
	s.Resume()
	contents = append(contents, upload(t, s, 64<<10)) // the folder has the masthead
	if _, err := s.Upload(ctx, "", "cut", iotest.ErrReader(io.ErrUnexpectedEOF)); err == nil {
		t.Error("a reader that was cut off was taken for a whole document")
	}
	r.Restart(0)
	must.Succeed(t, s.WaitSent(ctx))

	for seq, sent := range must.Get(s.History(ctx))(t) {
		doc, sealed, err := r.Rooms[0].Document(ctx, s.ID, document(t, r.Rooms[0], s.ID, seq).Position)
		must.Succeed(t, err)
		if !bytes.Equal(unseal(t, key, sealed), contents[seq]) {
			t.Errorf("document %d opens as other bytes", seq)
		}
		original := lanternpost.Hash(sha256.Sum256(contents[seq]))
		if !doc.Sealed || doc.Hash == original || doc.Original == original {
			t.Errorf("the newsroom knows %+v", doc)
		}
		if d := sent.Document; d.Verdict != lanternpost.Verified || d.Hash != doc.Hash || d.Original != original {
			t.Errorf("the source's receipt is %+v", d)
		}
	}
}

// Whoever has seized a node may also have its key file from before there was a masthead.
func TestANodeCannotUnsealDocuments(t *testing.T) {
	virtual.Test(t, testANodeCannotUnsealDocuments)
}

func testANodeCannotUnsealDocuments(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	early := r.Begin()
	plain := upload(t, early, 100)
	must.Succeed(t, early.WaitSent(t.Context()))
	download(t, r.Rooms[0], early.ID, 0, plain)
	if document(t, r.Rooms[0], early.ID, 0).Document.Sealed {
		t.Error("a document is called sealed, though there was no key")
	}

	oldKeys := must.Get(os.ReadFile(r.KeyFile()))(t)
	r.Seal()
	testnet.Eventually(t, "an open conversation learns of it", func() bool { return must.Get(early.Masthead(t.Context()))(t).Seals() })
	must.Succeed(t, os.WriteFile(r.KeyFile(), oldKeys, 0o600))
	r.Restart(0)
	late := r.Begin()
	early.Resume()
	for seq, s := range []*rig.Source{late, early} {
		upload(t, s, 100)
		must.Succeed(t, s.WaitSent(t.Context()))
		if !document(t, r.Rooms[0], s.ID, seq).Document.Sealed {
			t.Error("a document went unsealed")
		}
	}
}
