package newsroom

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

// startOn starts the node with an archive, and folds at once.
func (r *loneRoom) startOn(store Archive) {
	room := must.Get(Open(r.ctx, Config{Intake: r.service.Configs[0], Archive: store, FoldAfter: time.Millisecond}))(r.t)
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
	store := Folder(t.TempDir())
	r.startOn(store)
	return r, store
}

func TestWhatIsSaidAfterARevocationIsNotUnderAStolenKey(t *testing.T) {
	virtual.Test(t, testWhatIsSaidAfterARevocationIsNotUnderAStolenKey)
}

func testWhatIsSaidAfterARevocationIsNotUnderAStolenKey(t *testing.T) {
	r, store := startArchivingRoom(t)
	var secret lanternpost.Secret
	c := r.open(secret, false)
	sayAndFold := func(text string) (h head) {
		e := must.Get(c.Send(r.ctx, "", []byte(text+strings.Repeat(" ", leastFold))))(t)
		testnet.Eventually(t, "it is folded", func() bool {
			h, _ = r.savedHead(r.ctx, boxOf(c))
			return h.Folded() > e.Position
		})
		return h
	}
	stolen := sayAndFold("before").Key

	r.revoke()
	h := sayAndFold("after")
	number := h.Segments[1].Number(1)
	if _, err := (*format.DocumentKey)(&stolen).Open(number, must.Get(store.Get(r.ctx, stolen.Name(), number))(t)); err == nil {
		t.Error("the stolen key opens the later segment")
	}
	if got := initials(must.Get(r.History(r.ctx, c.ID()))(t)); got != "ba" {
		t.Errorf("editors see %q", got)
	}
}

// As a rule a source has left before its last words are folded.
func TestWhatIsFoldedAfterASessionHasEndedIsNotUnderAStolenKey(t *testing.T) {
	virtual.Test(t, testWhatIsFoldedAfterASessionHasEndedIsNotUnderAStolenKey)
}

func testWhatIsFoldedAfterASessionHasEndedIsNotUnderAStolenKey(t *testing.T) {
	r, store := startArchivingRoom(t)
	var secret lanternpost.Secret
	c := r.open(secret, false)
	session := boxOf(c)
	awaitFolded := func(e lanternpost.Entry) (h head) {
		testnet.Eventually(t, "it is folded", func() bool {
			h, _ = r.savedHead(r.ctx, session)
			return h.Folded() > e.Position
		})
		return h
	}
	stolen := awaitFolded(must.Get(c.Send(r.ctx, "", make([]byte, leastFold)))(t)).Key

	r.revoke()
	r.Close()
	r.Newsroom = must.Get(Open(r.ctx, Config{Intake: r.service.Configs[0], Archive: store, FoldAfter: time.Hour}))(t)
	defer r.Close()
	last := must.Get(c.Send(r.ctx, "", []byte("after")))(t)
	must.Succeed(t, c.End(r.ctx))
	testnet.Eventually(t, "only its records to be left", func() bool {
		status, err := r.node.Status(r.ctx, session)
		return err == nil && status.Heard.IsZero()
	})
	must.Get(r.fold(r.ctx, session))(t)
	h := awaitFolded(last)
	number := h.Segments[1].Number(1)
	if _, err := (*format.DocumentKey)(&stolen).Open(number, must.Get(store.Get(r.ctx, stolen.Name(), number))(t)); err == nil {
		t.Error("the stolen key opens the later segment")
	}
	if history := must.Get(r.History(r.ctx, c.ID()))(t); string(history[last.Position].Text) != "after" {
		t.Errorf("editors see %v", history)
	}
}

func TestTheRestOfADocumentIsNotUnderAStolenKey(t *testing.T) {
	virtual.Test(t, testTheRestOfADocumentIsNotUnderAStolenKey)
}

func testTheRestOfADocumentIsNotUnderAStolenKey(t *testing.T) {
	r, store := startArchivingRoom(t)
	const rest = 100
	content := make([]byte, format.PartSize+rest)
	bulk := must.Get(r.rawChat(format.Hello{}).Session().OpenStream(r.ctx, wick.Bulk))(t)
	must.Get(bulk.Write(offer("minutes", format.File{Size: int64(len(content)), Hash: sha256.Sum256(content)})))(t)
	must.Get(bulk.Write(content[:format.PartSize]))(t)
	id := r.rawID()
	awaitSaved := func(size int) (saved conversation.Document) {
		testnet.Eventually(t, "the archive to have it", func() bool {
			stored := must.Get(r.node.Record(r.ctx, wick.SessionID(id), conversation.DocumentKey(0)))(t)
			return json.Unmarshal(stored, &saved) == nil && saved.Document.Saved == int64(size)
		})
		return saved
	}
	stolen := awaitSaved(format.PartSize).Parts

	r.revoke()
	must.Get(bulk.Write(content[format.PartSize:]))(t)
	awaitSaved(len(content))
	number := conversation.PartNumber(format.PartSize, rest)
	if _, err := stolen.Key.Open(number, must.Get(store.Get(r.ctx, stolen.Name, number))(t)); err == nil {
		t.Error("the stolen key opens the later part")
	}
	download := func() {
		_, reader, err := r.Document(r.ctx, id, 0)
		must.Succeed(t, err)
		must.Get(io.Copy(io.Discard, reader))(t) // which checks the hash
	}
	download()

	// The part was on its way before the revocation too. That copy lands late, or comes back from a backup.
	must.Succeed(t, store.Put(r.ctx, stolen.Name, number, stolen.Key.Seal(number, content[format.PartSize:])))
	download()
}

// A stuckFolder takes no part of a document.
type stuckFolder struct{ Folder }

func (f stuckFolder) Put(ctx context.Context, name string, number int, part []byte) error {
	if number == 0 {
		return f.Folder.Put(ctx, name, number, part)
	}
	<-ctx.Done()
	return ctx.Err()
}

// The backup has bytes that have yet to be moved. After a revocation, the rehearsal draws a key for them that the live desks never had.
func TestARehearsalAfterARevocationSpoilsNoLiveDocument(t *testing.T) {
	t.Parallel()
	for name, ends := range map[string]bool{"from the stream": false, "from the records of a session that has ended": true} {
		virtual.Run(t, name, func(t *testing.T) {
			rehearseAfterRevocation(t, ends)
		})
	}
}

func rehearseAfterRevocation(t *testing.T, ends bool) {
	r := &loneRoom{t: t, ctx: testservice.Context(t), service: testservice.New(t, testnet.Options{}, intake.Config{})}
	live := Folder(t.TempDir())
	r.startOn(stuckFolder{live})
	must.Succeed(t, r.archive.Claim(r.ctx))
	content := []byte("the minutes")
	session := r.rawChat(format.Hello{}).Session()
	id := r.rawID()
	box := wick.SessionID(id)
	bulk := must.Get(session.OpenStream(r.ctx, wick.Bulk))(t)
	must.Get(bulk.Write(append(offer("minutes", format.File{Size: int64(len(content)), Hash: sha256.Sum256(content)}), content...)))(t)
	testnet.Eventually(t, "the bytes to be on their way", func() bool { return r.isMoving(box) })
	must.Get(r.node.Status(r.ctx, box)) // which answers once they are saved
	cfg := &r.service.Configs[0]
	admin := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(*cfg))(t)))(t)
	defer admin.Close()
	var backup bytes.Buffer
	must.Succeed(t, admin.Backup(r.ctx, &backup))
	downloads := func() bool {
		r.node.Status(r.ctx, box) // which loads the session
		_, reader, err := r.Document(r.ctx, id, 0)
		if err != nil {
			return false
		}
		got, err := io.ReadAll(reader)
		return err == nil && bytes.Equal(got, content)
	}
	r.Close()
	r.startOn(live)
	testnet.Eventually(t, "the live desk to have the document", downloads)
	session.Close()
	r.revoke()
	r.Close()

	original := cfg.Dir
	rehearsal := t.TempDir()
	cfg.Dir = rehearsal
	cfg.Archives = live.Logs()
	must.Get(intake.Recover(r.ctx, *cfg, intake.Recovery{Copy: bytes.NewReader(backup.Bytes()), GoBack: true, Rehearse: true}))(t)
	if ends {
		r.startOn(stuckFolder{live})
		const cut intake.SessionMethod[none, none] = "test.cut"
		cut.Serve(r.node, func(tx *wick.Tx, _ none) (none, error) {
			if err := r.step(tx, nil); err != nil { // which draws the new key
				return none{}, err
			}
			tx.Abort("cut")
			return none{}, r.step(tx, nil)
		})
		must.Get(cut.Ask(r.ctx, r.node, box, none{}))(t)
		r.Close()
	}
	r.startOn(live)
	moved := func() bool {
		for range r.node.Records(r.ctx, box, conversation.PartTable) {
			return false
		}
		return true
	}
	downloads()
	time.Sleep(5 * time.Second) // in which it would move the part
	r.Close()
	cfg.Dir = original
	r.startOn(live)
	testnet.Eventually(t, "the live desk to have the document still", downloads)

	r.Close()
	cfg.Dir = t.TempDir()
	must.Get(intake.Recover(r.ctx, *cfg, intake.Recovery{Copy: &backup, GoBack: true, Force: true}))(t)
	r.startOn(live)
	testnet.Eventually(t, "a restore in earnest to move it", func() bool { return downloads() && moved() })
}

// withOtherKey returns a room with one document, what its backup needs, and a copy of its archive as
// another copy of the spool would have left it after a revocation.
func withOtherKey(t *testing.T) (r *loneRoom, needed []archive.Part, live, other Folder) {
	r, live = startArchivingRoom(t)
	must.Succeed(t, r.archive.Claim(r.ctx))
	content := make([]byte, format.PartSize+100)
	bulk := must.Get(r.rawChat(format.Hello{}).Session().OpenStream(r.ctx, wick.Bulk))(t)
	must.Get(bulk.Write(append(offer("minutes", format.File{Size: int64(len(content)), Hash: sha256.Sum256(content)}), content...)))(t)
	must.Get(io.ReadAll(bulk))(t) // its receipt
	cfg := r.service.Configs[0]
	admin := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(cfg))(t)))(t)
	defer admin.Close()
	var spool bytes.Buffer
	must.Succeed(t, admin.Backup(r.ctx, &spool))
	file := filepath.Join(t.TempDir(), "spool.backup")
	must.Succeed(t, os.WriteFile(file, spool.Bytes(), 0o600))
	needed = must.Get(archive.Needed(cfg, file, func(intake.Entry) Key { return Key{} }))(t)

	other = Folder(t.TempDir())
	must.Get(archive.Copy(r.ctx, other, live, needed...))(t)
	last := needed[len(needed)-1]
	key := format.NewDocumentKey()
	must.Succeed(t, other.Put(r.ctx, last.Name, last.Number, key.Seal(last.Number, content[:last.Number%format.SealedPartSize])))
	return r, needed, live, other
}

func TestNoCopySucceedsWithAPartThatItsSpoolCannotOpen(t *testing.T) {
	virtual.Test(t, testNoCopySucceedsWithAPartThatItsSpoolCannotOpen)
}

func testNoCopySucceedsWithAPartThatItsSpoolCannotOpen(t *testing.T) {
	r, needed, live, other := withOtherKey(t)
	last := needed[len(needed)-1]
	before := must.Get(other.Get(r.ctx, last.Name, last.Number))(t)
	if _, err := archive.Copy(r.ctx, Folder(t.TempDir()), other, needed...); !errors.Is(err, ErrLost) {
		t.Errorf("a restore from a folder that has it gives %v", err)
	}
	if _, err := archive.Copy(r.ctx, other, live, needed...); !errors.Is(err, ErrLost) {
		t.Errorf("a restore to a bucket that has it gives %v", err)
	}
	if _, err := archive.BackUp(r.ctx, other, live, needed...); !errors.Is(err, ErrLost) {
		t.Errorf("a backup to a folder that has it gives %v", err)
	}
	if !bytes.Equal(must.Get(other.Get(r.ctx, last.Name, last.Number))(t), before) {
		t.Error("the other spool has lost its part")
	}
	must.Get(archive.BackUp(r.ctx, Folder(t.TempDir()), live, needed...))(t)

	must.Get(archive.Overrule(r.ctx, other, live, needed...))(t) // as a restore does, for the spool that it has made
	must.Succeed(t, archive.Verify(r.ctx, other, needed...))
}
