package newsroom

import (
	"crypto/sha256"
	"encoding/json"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
)

// startOn starts the node with an archive, and folds at once.
func (r *loneRoom) startOn(archive Archive) {
	room := must.Get(Open(r.ctx, Config{Intake: r.service.Configs[0], Archive: archive, FoldAfter: time.Millisecond}))(r.t)
	r.t.Cleanup(func() { room.Close() })
	go room.Watch(room.ctx)
	r.Newsroom = room
}

// revoke does so while the node is stopped.
func (r *loneRoom) revoke() {
	r.Close()
	nodes := filepath.Join(r.t.TempDir(), "service.key")
	must.Succeed(r.t, intake.Certify(r.service.Configs[0].Key, nodes, intake.Order{Add: []intake.Identity{{1}}, Revoke: true}))
	r.startOn(r.cfg.Archive)
}

func startArchivingRoom(t *testing.T) (*loneRoom, Folder) {
	r := &loneRoom{t: t, ctx: testservice.Context(t), service: testservice.New(t, testnet.Options{}, intake.Config{})}
	archive := Folder(t.TempDir())
	r.startOn(archive)
	return r, archive
}

func TestWhatIsSaidAfterARevocationIsNotUnderAStolenKey(t *testing.T) {
	t.Parallel()
	r, archive := startArchivingRoom(t)
	var secret lanternpost.Secret
	c := r.open(secret, false)
	sayAndFold := func(text string) (h head) {
		e := must.Get(c.Send(r.ctx, "", []byte(text+strings.Repeat(" ", leastFold))))(t)
		testnet.Eventually(t, "it is folded", func() bool {
			h, _ = r.savedHead(r.ctx, c.Session().ID())
			return h.folded() > e.Position
		})
		return h
	}
	stolen := sayAndFold("before").Key

	r.revoke()
	h := sayAndFold("after")
	number := segmentNumber(1, h.Segments[1])
	if _, err := (*format.DocumentKey)(&stolen).Open(number, must.Get(archive.Get(r.ctx, stolen.Name(), number))(t)); err == nil {
		t.Error("the stolen key opens the later segment")
	}

	// The spare has both keys too.
	removeMethod.Serve(r.node, func(tx *wick.Tx, key string) (none, error) {
		tx.Delete(key)
		return none{}, nil
	})
	must.Get(removeMethod.Ask(r.ctx, r.node, c.Session().ID(), ledger.Head))(t)
	if got := initials(must.Get(r.History(r.ctx, secret.ID()))(t)); got != "ban" {
		t.Errorf("editors see %q", got)
	}
}

func TestTheRestOfADocumentIsNotUnderAStolenKey(t *testing.T) {
	t.Parallel()
	r, archive := startArchivingRoom(t)
	const rest = 100
	id := format.Hello{}.ID()
	content := make([]byte, format.PartSize+rest)
	bulk := must.Get(r.rawChat(format.Hello{}).Session().OpenStream(r.ctx, wick.Bulk))(t)
	must.Get(bulk.Write(format.Encode(format.Offer{Size: int64(len(content)), Hash: sha256.Sum256(content)})))(t)
	must.Get(bulk.Write(content[:format.PartSize]))(t)
	awaitSaved := func(size int) (saved record) {
		testnet.Eventually(t, "the archive to have it", func() bool {
			stored := must.Get(r.documentRecord(r.ctx, id, 0))(t)
			return json.Unmarshal(stored, &saved) == nil && saved.Document.Saved == int64(size)
		})
		return saved
	}
	stolen := awaitSaved(format.PartSize).Parts

	r.revoke()
	must.Get(bulk.Write(content[format.PartSize:]))(t)
	awaitSaved(len(content))
	number := partNumber(format.PartSize, rest)
	if _, err := stolen.Key.Open(number, must.Get(archive.Get(r.ctx, stolen.Name, number))(t)); err == nil {
		t.Error("the stolen key opens the later part")
	}
	download := func() {
		_, reader, err := r.Document(r.ctx, id, 0)
		must.Succeed(t, err)
		must.Get(io.Copy(io.Discard, reader))(t) // which checks the hash
	}
	download()

	// The part was on its way before the revocation too. That copy lands late, or comes back from a backup.
	must.Succeed(t, archive.Put(r.ctx, stolen.Name, number, stolen.Key.Seal(number, content[format.PartSize:])))
	download()
}
