package source

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// elsewhere returns to the conversation on a new device.
func (s sender) elsewhere() sender {
	s.Client = s.person.enter(s.t.TempDir(), Entrance{Return: true})
	return s
}

func TestAWaitingDocumentGoesThoughAnotherDeviceSentItsBytesUnderAnotherName(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1037", "the waiting document has vanished") {
		return
	}
	r := rig.Start(t, 1, 0, newsroom.Config{})
	r.SealMessages(false).Publish(map[uint16][]string{0: {"ana"}})
	p := newPerson(t, r.Network, r.Address)
	first := sender{p, p.enter(t.TempDir(), Entrance{}), r}
	first.Lock()
	second := first.elsewhere()
	uploadAs(t, second.Client, "invoice", "the same bytes")
	second.settle()
	second.Lock()

	r.Stop(0) // so that the first has yet to hear that its session has ended
	first.Client = p.unlock(first.dir)
	uploadAs(t, first.Client, "as filed", "the same bytes")
	r.Restart(0)
	first.reconnect()
	if got := p.sees(first.Client); !strings.Contains(got, "as filed") || len(first.filed()) != 2 {
		t.Errorf("the waiting document has vanished: the source sees %q, and the newsroom has %d", got, len(first.filed()))
	}
}

func TestEveryDeviceMissesADocumentThatWasDeletedAsItArrived(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1087", "the other device misses nothing") {
		return
	}
	s := newSender(t, newsroom.Config{})
	awaitSendings := func(count int) {
		testnet.Eventually(t, "the document to be arriving", func() bool { return len(s.filed()) == count })
	}
	s.upload(16 << 20) // which takes minutes
	awaitSendings(1)
	other := s.elsewhere()
	awaitEnd(t, s.Client)
	must.Succeed(t, s.Reconnect(t.Context()))
	awaitSendings(2)
	must.Succeed(t, s.rig.Rooms[0].DeleteDocument(t.Context(), *s.id, s.filed()[1].Position))
	s.settle()
	if !must.Get(s.View(t.Context()))(t).Missing() {
		t.Fatal("the sender misses nothing")
	}
	other.reconnect()
	if !must.Get(other.View(t.Context()))(t).Missing() {
		t.Error("the other device misses nothing")
	}
}

func TestEveryDeviceMissesADocumentThatWasDeclined(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "K29", "the other device misses nothing") {
		return
	}
	s := newSender(t, newsroom.Config{})
	s.spam(true)
	s.upload(10)
	s.settle()
	if !must.Get(s.View(t.Context()))(t).Missing() {
		t.Fatal("the sender misses nothing")
	}
	if !must.Get(s.elsewhere().View(t.Context()))(t).Missing() {
		t.Error("the other device misses nothing")
	}
}

// Another copy erases while this one is reserving room, which is the last thing before the document is copied.
func TestErasingJustAfterASendLeavesNoCopy(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1070", "erasing has left") {
		return
	}
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	dir := filepath.Join(t.TempDir(), "folder")
	c := p.enter(dir, Entrance{})
	conversation := c.current().conversation
	must.Succeed(t, p.start(dir).Erase())
	if _, err := conversation.Upload(t.Context(), "", "proof", strings.NewReader("the only copy")); err == nil {
		t.Error("an erased conversation takes a document")
	}
	c.Lock()
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if path != dir {
			t.Error("erasing has left", path[len(dir):])
		}
		return nil
	})
}

func TestErasingLeavesTheUsersLinkToTheFolder(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1072", "the link is gone") {
		return
	}
	link := filepath.Join(t.TempDir(), "link")
	must.Succeed(t, os.Symlink(writeTree(t, map[string]string{"holiday.jpg": ""}), link))
	must.Succeed(t, settings{}.save(link, new(settingsSalt).key(lanternpost.Secret{})))
	must.Succeed(t, New(link, nil).Erase())
	if _, err := os.Stat(filepath.Join(link, "holiday.jpg")); err != nil {
		t.Error("the link is gone:", err)
	}
}

// FAT and exFAT number a file afresh whenever it comes back into the kernel's cache.
func TestAFileThatHasOnlyANewNumberHasNotChanged(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1101", "Quill/a has changed since it was checked") {
		return
	}
	dir := writeTree(t, map[string]string{"a": "text"})
	twin := writeTree(t, map[string]string{"a": "text"}) + "/a"
	d := must.Get(OpenBundle(t.Context(), []string{dir}))(t)
	defer d.Close()
	written := must.Get(os.Stat(dir + "/a"))(t).ModTime()
	must.Succeed(t, errors.Join(os.Chtimes(twin, written, written), os.Rename(twin, dir+"/a")))
	must.Get(io.ReadAll(d.reader(func() {})))(t)
}

func TestADisksOwnLostAndFoundIsLeftOut(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1104", "lost+found is not left out") {
		return
	}
	dir := writeTree(t, map[string]string{"a": "text"})
	must.Succeed(t, os.Mkdir(dir+"/lost+found", 0))
	d, err := OpenBundle(t.Context(), []string{dir})
	if err != nil { // as for any user but root
		t.Fatal("lost+found is not left out:", err)
	}
	defer d.Close()
	if !slices.Equal(d.Skipped, []string{"Quill/lost+found"}) {
		t.Errorf("lost+found is not left out and listed: the list is %q", d.Skipped)
	}
}

func TestANeutralNameIsNotTakenForTheCodename(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1107", "survey.shp has words of your codename") {
		return
	}
	codename := must.Get(lanternpost.ParseCodename("abacus document abdomen abide ability ablaze able"))(t)
	c := New(t.TempDir(), nil)
	c.codename.Store(&codename)
	dir := writeTree(t, map[string]string{"a.txt": "one", "survey.shp": "two"})
	d := must.Get(OpenBundle(t.Context(), []string{dir + "/a.txt", dir + "/survey.shp"}))(t)
	defer d.Close()
	must.Succeed(t, c.checkDocument(t.Context(), d, d.Name))
}
