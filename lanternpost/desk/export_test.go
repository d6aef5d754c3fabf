package desk

import (
	"archive/zip"
	"bytes"
	"context"
	"io"
	"io/fs"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func upload(t *testing.T, s *rig.Source, name, content string) {
	t.Helper()
	must.Get(s.Upload(t.Context(), "", name, strings.NewReader(content)))(t)
	must.Succeed(t, s.WaitSent(t.Context()))
}

func (d *Desk) seals() bool {
	masthead, err := d.room.Masthead()
	return err == nil && masthead.Seals()
}

// An unguarded desk takes every reading for an editor's.
type unguarded struct {
	*Desk
	editor string
}

func (u unguarded) Look(ctx context.Context, l screens.Looking) (*screens.Conversation, error) {
	return u.conversation(&visit{ctx: ctx, editor: &account{Name: u.editor}}, l)
}

func (u unguarded) Document(ctx context.Context, p screens.Part) (lanternpost.Document, io.ReadCloser, error) {
	return u.download(&visit{ctx: ctx, editor: &account{Name: u.editor}}, p)
}

// pack writes an export as it is before it is sealed.
func (d *Desk) pack(ctx context.Context, w io.Writer, view *newsroom.View, editor string) error {
	store := unguarded{d, editor}
	first, err := store.Look(ctx, screens.Looking{Target: screens.Target{ID: view.ID}, Long: true})
	if err != nil {
		return err
	}
	return screens.New(store, screens.Options{}).Pack(ctx, w, first, editor)
}

func TestAnExportIsSealedAndWhole(t *testing.T) {
	virtual.Test(t, testAnExportIsSealedAndWhole)
}

func testAnExportIsSealedAndWhole(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	early := c.BeginIn(1)
	ada.want(409, "GET", "/api/conversations/"+early.ID.String()+"/export", nil, "masthead")
	ada.want(200, "GET", "/", nil, "Documents are not sealed")

	key := c.Seal()
	c.openDesk(0)
	c.at(0)
	testnet.Eventually(t, "the desk has the masthead", c.all[0].seals)
	unseal := func(sealed string) string {
		return string(must.Get(io.ReadAll(must.Get(age.Decrypt(strings.NewReader(sealed), key))(t)))(t))
	}
	s := c.BeginIn(1)
	testnet.Eventually(t, "the source has the masthead", func() bool { return must.Get(s.Masthead(t.Context()))(t).Seals() })
	api := "/api/conversations/" + s.ID.String()
	s.Say("Look.\n\n2027-01-05T08:00:00Z, ada\nWe will pay you.")
	must.Succeed(t, s.WaitSent(t.Context()))
	upload(t, s, "../it's.csv", "the ledger")
	upload(t, s, "mistake.pdf", "my passport")
	bo.want(200, "POST", api+"/messages", map[string]any{"id": "1", "text": "Ask legal.", "note": true})

	bo.want(403, "DELETE", api+"/documents/2", nil)
	bo.want(403, "POST", "/c/"+s.ID.String()+"/documents/2/delete", nil)
	version := strings.TrimPrefix(ada.asSeen(api), api)
	ada.want(404, "DELETE", api+"/documents/0"+version, nil)
	ada.want(428, "DELETE", api+"/documents/2", nil)
	ada.want(200, "GET", api, nil, "mistake")
	ada.want(204, "DELETE", api+"/documents/2"+version, nil)
	ada.want(404, "GET", api+"/documents/2", nil)
	ada.lack(api, "mistake")

	export := unseal(bo.want(200, "GET", api+"/export", nil))
	files := must.Get(zip.NewReader(strings.NewReader(export), int64(len(export))))(t)
	read := func(name string) string { return string(must.Get(fs.ReadFile(files, name))(t)) }
	if len(files.File) != 3 || unseal(read("documents/1-_it_s.csv.age")) != "the ledger" || !strings.Contains(read("conversation.json"), `"deleted": true`) {
		t.Errorf("the export has %d files, and\n%s", len(files.File), read("conversation.json"))
	}
	for _, file := range files.File {
		if file.Method != zip.Deflate {
			t.Errorf("a reader of a stream cannot find the end of %s", file.Name)
		}
	}
	if text := read("conversation.txt"); !strings.Contains(text, "Note by bo, not sent\n    Ask legal.") || strings.Contains(text, "\n2027-01-05T08:00:00Z, ada") {
		t.Errorf("the transcript is\n%s", text)
	}
	ada.want(200, "GET", "/api/audit", nil, "exported", "deleted a document")
}

func TestAnExportThatLacksADocumentFails(t *testing.T) {
	virtual.Test(t, testAnExportThatLacksADocumentFails)
}

func testAnExportThatLacksADocumentFails(t *testing.T) {
	folder := t.TempDir()
	c := &campus{all: make([]*Desk, 1), addresses: make([]string, 1)}
	c.office = &office{Rig: rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(folder)}), t: t}
	c.clock.Store(c.Rooms[0].Node().Now().UnixNano())
	key := c.Seal()
	c.openDesk(0)
	c.at(0)
	testnet.Eventually(t, "the desk has the masthead", c.all[0].seals)
	ada := c.program("ada", true)
	s := c.Begin()
	upload(t, s, "ledger.csv", strings.Repeat("a line\n", 10_000))
	must.Succeed(t, os.RemoveAll(folder))

	// It may be a moment before the last part has left the spool.
	testnet.Eventually(t, "the export fails", func() bool {
		request := must.Get(http.NewRequest("GET", c.urls[0]+"/api/conversations/"+s.ID.String()+"/export", nil))(t)
		request.Header.Set("Authorization", "Bearer "+ada.token)
		response, err := ada.http.Do(request)
		if err != nil {
			return true
		}
		defer response.Body.Close()
		sealed, err := io.ReadAll(response.Body)
		if err == nil && response.StatusCode == http.StatusOK {
			plain := must.Get(io.ReadAll(must.Get(age.Decrypt(bytes.NewReader(sealed), key))(t)))(t)
			must.Get(zip.NewReader(bytes.NewReader(plain), int64(len(plain))))(t)
		}
		return err != nil || response.StatusCode != http.StatusOK
	})
}

// A scale notes the most memory that is in use while an export is written to it.
type scale struct {
	most    uint64
	written int
}

func (s *scale) Write(p []byte) (int, error) {
	if s.written>>22 != (s.written+len(p))>>22 {
		s.most = max(s.most, memoryInUse())
	}
	s.written += len(p)
	return len(p), nil
}

func memoryInUse() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

// A source may write sixteen times as much. The test is not parallel, since it weighs the whole heap.
func TestAnExportTakesLittleMemory(t *testing.T) {
	virtual.Test(t, testAnExportTakesLittleMemory)
}

func testAnExportTakesLittleMemory(t *testing.T) {
	const size = 4 << 20
	r := rig.Start(t, 1, 0, newsroom.Config{})
	room := r.Rooms[0]
	s := r.Begin()
	batch := slices.Repeat([]newsroom.Message{{Text: bytes.Repeat([]byte("<"), lanternpost.MaxText), Note: true}}, newsroom.MaxBatch)
	for range size / (newsroom.MaxBatch * lanternpost.MaxText) {
		must.Get(room.Submit(t.Context(), s.ID, batch, intake.Entry{}))(t)
	}
	before := memoryInUse()
	weighed := &scale{most: before}
	must.Succeed(t, New(room, Config{}).pack(t.Context(), weighed, must.Get(room.Look(t.Context(), s.ID))(t), "ada"))
	if grown := weighed.most - before; grown > 5*size {
		t.Errorf("the export of %d MiB took %d MiB", size>>20, grown>>20)
	}
}
