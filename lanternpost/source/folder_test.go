package source

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// A person has a secret in place of a codename, which saves the stretching.
type person struct {
	t       *testing.T
	network *wick.Network
	address wick.Address
	secret  lanternpost.Secret
	id      *lanternpost.ID // of the conversation that was entered last
}

func newPerson(t *testing.T, network *wick.Network, address wick.Address) person {
	p := person{t: t, network: network, address: address, id: new(lanternpost.ID)}
	rand.Read(p.secret[:])
	return p
}

func (p person) start(dir string) *Client {
	c := New(dir, p.network)
	p.t.Cleanup(c.Lock)
	return c
}

func (p person) enter(dir string, e Entrance) *Client {
	p.t.Helper()
	c := p.start(dir)
	must.Succeed(p.t, c.Enter(p.t.Context(), p.prepare(c, e)))
	*p.id = c.current().conversation.ID()
	return c
}

// prepare stands for the drawing and the stretching of a codename.
func (p person) prepare(c *Client, e Entrance) Entrance {
	e.Address = p.address
	e.drawn = &drawing{address: p.address}
	var salt settingsSalt
	rand.Read(salt[:])
	c.prepared = preparation{address: p.address, await: func() (lanternpost.Secret, settingsKey) { return p.secret, salt.key(p.secret) }}
	return e
}

func (p person) unlock(dir string) *Client {
	p.t.Helper()
	c := p.start(dir)
	must.Succeed(p.t, c.unlock(p.t.Context(), false, func(settingsSalt) lanternpost.Secret { return p.secret }))
	return c
}

// sees returns the texts and names of the entries that a client shows.
func (p person) sees(c *Client) string {
	p.t.Helper()
	var all []string
	for _, item := range must.Get(c.View(p.t.Context()))(p.t).Items {
		if !item.Notice {
			all = append(all, item.Text+item.Name)
		}
	}
	return strings.Join(all, ", ")
}

// answer has an editor reply once the session is over, and returns the reply's position.
func (p person) answer(room *newsroom.Newsroom, text string) int {
	ctx := p.t.Context()
	testnet.Eventually(p.t, "the newsroom knows that the session is over", func() bool {
		view, err := room.Look(ctx, *p.id)
		return err == nil && view.Over
	})
	return must.Get(room.Send(ctx, *p.id, newsroom.Message{Text: []byte(text)}))(p.t)
}

func (p person) awaitSaved(room *newsroom.Newsroom, position int) {
	testnet.Eventually(p.t, "the desk shows the reply as saved", func() bool {
		history, err := room.History(p.t.Context(), *p.id)
		return err == nil && history[position].Delivery == wick.DeliverySaved
	})
}

// reconnecting starts a reconnection, and returns once its session is opening. result waits for its end.
func reconnecting(ctx context.Context, t *testing.T, c *Client) (result func() error) {
	old := c.current().conversation.Session()
	done := make(chan error, 1)
	go func() { done <- c.Reconnect(ctx) }()
	testnet.Eventually(t, "the new session", func() bool { return c.current().conversation.Session() != old })
	return func() error { return <-done }
}

func awaitEnd(t *testing.T, c *Client) {
	testnet.Eventually(t, "the session's end", func() bool { return c.current().conversation.Session().Err() != nil })
}

// strand leaves a client with a document that has not arrived, and a session that is over.
func strand(t *testing.T, r *rig.Rig, c *Client) {
	r.Stop(0)
	must.Get(c.current().conversation.Upload(t.Context(), "", "proof", strings.NewReader("the only copy")))(t)
	failSession(t, c)
	r.Restart(0)
}

func TestAReconnectionThatIsGivenUpLosesNoReply(t *testing.T) {
	virtual.Test(t, testAReconnectionThatIsGivenUpLosesNoReply)
}

func testAReconnectionThatIsGivenUpLosesNoReply(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	dir := t.TempDir()
	c := p.enter(dir, Entrance{NoHistory: true})
	strand(t, r, c)
	position := p.answer(r.Rooms[0], "stay away")

	r.Stop(0)
	trying, giveUp := context.WithCancel(t.Context())
	result := reconnecting(trying, t, c)
	giveUp()
	if result() == nil {
		t.Error("it has reconnected to a newsroom that is down")
	}
	r.Restart(0)
	p.awaitSaved(r.Rooms[0], position)
	if got := p.sees(c); got != "stay away, proof" {
		t.Errorf("the source sees %q", got)
	}
	c.Lock()
	c = p.unlock(dir)
	must.Succeed(t, c.Reconnect(t.Context()))
	must.Succeed(t, c.current().conversation.WaitSent(t.Context()))
	if got := p.sees(c); got != "stay away, proof" || c.CheckSent() != nil {
		t.Errorf("after a restart, the source sees %q, and is told %v", got, c.CheckSent())
	}
	if left := must.Get(os.ReadDir(dir))(t); len(left) != 2 {
		t.Errorf("the folder has %v", left)
	}
}

func TestAReturnThatCrashesLosesNoReply(t *testing.T) {
	virtual.Test(t, testAReturnThatCrashesLosesNoReply)
}

func testAReturnThatCrashesLosesNoReply(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	failSession(t, p.enter(t.TempDir(), Entrance{NoHistory: true}))
	position := p.answer(r.Rooms[0], "stay away")

	dir := t.TempDir()
	c := p.enter(dir, Entrance{Return: true})
	p.awaitSaved(r.Rooms[0], position)
	c.Lock()
	must.Succeed(t, os.Remove(filepath.Join(dir, settingsFile))) // which is written last
	if got := p.sees(p.enter(dir, Entrance{Return: true})); got != "stay away" {
		t.Errorf("the source sees %q", got)
	}
}

func TestAReturnThatCrashesThenBringsWhatCameMeanwhile(t *testing.T) {
	virtual.Test(t, testAReturnThatCrashesThenBringsWhatCameMeanwhile)
}

func testAReturnThatCrashesThenBringsWhatCameMeanwhile(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	p.enter(t.TempDir(), Entrance{}).Lock()
	dir := t.TempDir()
	p.enter(dir, Entrance{Return: true}).Lock()
	must.Succeed(t, os.Remove(filepath.Join(dir, settingsFile))) // which is written last
	must.Get(r.Rooms[0].Send(t.Context(), *p.id, newsroom.Message{Text: []byte("stay away")}))(t)
	if got := p.sees(p.enter(dir, Entrance{Return: true})); got != "stay away" {
		t.Errorf("the source sees %q", got)
	}
}

func TestErasingLocksAProgramThatIsRunning(t *testing.T) {
	virtual.Test(t, testErasingLocksAProgramThatIsRunning)
}

func testErasingLocksAProgramThatIsRunning(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	for name, act := range map[string]func(c *Client, erase func()) error{
		"it shows nothing": func(c *Client, erase func()) error {
			erase()
			_, err := c.View(ctx)
			return err
		},
		"it does not reconnect": func(c *Client, erase func()) error {
			erase()
			return c.Reconnect(ctx)
		},
		"nor finish reconnecting": func(c *Client, erase func()) error {
			r.Stop(0)
			result := reconnecting(ctx, t, c)
			erase()
			r.Restart(0)
			return result()
		},
	} {
		dir := filepath.Join(t.TempDir(), "folder")
		c := newPerson(t, r.Network, r.Address).enter(dir, Entrance{})
		strand(t, r, c)
		err := act(c, func() { New(dir, nil).Erase() })
		if left, _ := os.ReadDir(dir); err == nil || c.Unlocked() || len(left) > 0 {
			t.Errorf("%s: got %v, and the folder has %v", name, err, left)
		}
	}
}

func TestAProgramNeverActsOnSettingsThatAnotherCopyHasChanged(t *testing.T) {
	virtual.Test(t, testAProgramNeverActsOnSettingsThatAnotherCopyHasChanged)
}

func testAProgramNeverActsOnSettingsThatAnotherCopyHasChanged(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	for name, change := range map[string]func(*Client) error{
		"it has erased, and begun another": func(c *Client) error {
			must.Succeed(t, c.Erase())
			return c.Enter(ctx, newPerson(t, r.Network, r.Address).prepare(c, Entrance{}))
		},
		"it has chosen constant pacing": func(c *Client) error { return c.SetPacing(ctx, wick.Constant) },
	} {
		p := newPerson(t, r.Network, r.Address)
		dir := t.TempDir()
		first := p.enter(dir, Entrance{})
		second := p.unlock(dir)
		must.Succeed(t, change(second))
		second.Lock()
		sent := first.Send(ctx, "", "hello?")
		if err := first.Reconnect(ctx); sent == nil || !errors.Is(err, ErrLocked) {
			t.Errorf("%s, and the first copy gives %v, and then %v", name, sent, err)
		}
	}
}

// There is one subfolder for all sessions, so a copy that reconnects takes the conversation as it now is.
func TestACopyThatTakesTheFolderBackLosesNothingOfAnothersReconnection(t *testing.T) {
	virtual.Test(t, testACopyThatTakesTheFolderBackLosesNothingOfAnothersReconnection)
}

func testACopyThatTakesTheFolderBackLosesNothingOfAnothersReconnection(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	p := newPerson(t, r.Network, r.Address)
	dir := t.TempDir()
	first := p.enter(dir, Entrance{})
	second := p.unlock(dir)
	failSession(t, second)
	must.Succeed(t, second.Reconnect(ctx))
	r.Stop(0)
	must.Succeed(t, second.Send(ctx, "", "the tip"))
	second.Lock()
	r.Restart(0)
	if first.Send(ctx, "", "hello?") == nil {
		t.Error("the first copy has sent in a session that it has lost")
	}
	must.Succeed(t, first.Reconnect(ctx))
	must.Succeed(t, first.current().conversation.WaitSent(ctx))
	if got := p.sees(first); got != "the tip" || first.CheckSent() != nil {
		t.Errorf("it shows %q, and says %v", got, first.CheckSent())
	}
}

func TestVoidingOvertakesNoMessage(t *testing.T) {
	virtual.Test(t, testVoidingOvertakesNoMessage)
}

func testVoidingOvertakesNoMessage(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	c := newPerson(t, r.Network, r.Address).enter(t.TempDir(), Entrance{})
	id := c.current().conversation.ID()
	const messages = 1600 // three times what is in flight at once
	r.Stop(0)
	sent := make(chan error)
	for i := range messages {
		go func() { sent <- c.Send(ctx, "", fmt.Sprint(i)) }()
	}
	for range messages {
		must.Succeed(t, <-sent)
	}
	go func() { sent <- c.Void(ctx) }()
	r.Restart(0)
	must.Succeed(t, <-sent)
	testnet.Eventually(t, "the newsroom has every message", func() bool {
		arrived := 0
		history, _ := r.Rooms[0].History(ctx, id)
		for _, e := range history {
			if e.Kind == lanternpost.FromSource {
				arrived++
			}
		}
		return arrived == messages
	})
}

func TestTheScreenIsNotGreenWhileAVoidingIsOnItsWay(t *testing.T) {
	virtual.Test(t, testTheScreenIsNotGreenWhileAVoidingIsOnItsWay)
}

func testTheScreenIsNotGreenWhileAVoidingIsOnItsWay(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	c := newPerson(t, r.Network, r.Address).enter(t.TempDir(), Entrance{})
	r.Stop(0)
	testnet.Eventually(t, "the choice is written, and its wait given up", func() bool {
		voiding, giveUp := context.WithTimeout(t.Context(), time.Second)
		defer giveUp()
		c.Void(voiding)
		return must.Get(c.current().conversation.Voiding(t.Context()))(t)
	})
	v := must.Get(c.View(t.Context()))(t)
	v.Connection.Tone = Good // as it is until the silence is noticed
	if v.Tone() == Good {
		t.Error("it is green")
	}
}

func TestNoMessageIsTakenBehindAVoiding(t *testing.T) {
	virtual.Test(t, testNoMessageIsTakenBehindAVoiding)
}

func testNoMessageIsTakenBehindAVoiding(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	c := newPerson(t, r.Network, r.Address).enter(t.TempDir(), Entrance{})
	r.Stop(0)
	voiding, giveUp := context.WithCancel(t.Context())
	gaveUp := make(chan error)
	go func() { gaveUp <- c.Void(voiding) }()
	testnet.Eventually(t, "a message is refused", func() bool { return c.Send(t.Context(), "", "one more") != nil })
	giveUp()
	<-gaveUp
}

func TestANameThatIsNotUTF8EndsNoConversation(t *testing.T) {
	virtual.Test(t, testANameThatIsNotUTF8EndsNoConversation)
}

func testANameThatIsNotUTF8EndsNoConversation(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	conversation := r.Begin()
	name := strings.Repeat("\xce\xf2\xf7\xe5\xf2 ", 17) + ".doc" // 106 bytes of Windows-1251
	must.Get(conversation.Upload(t.Context(), "", name, strings.NewReader("a report")))(t)
	must.Succeed(t, conversation.WaitSent(t.Context()))
}

func TestASlowUploadKeepsLittleInTheSessionsLog(t *testing.T) {
	virtual.Test(t, testASlowUploadKeepsLittleInTheSessionsLog)
}

func testASlowUploadKeepsLittleInTheSessionsLog(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	c := newPerson(t, r.Network, r.Address).enter(t.TempDir(), Entrance{})
	const size = 8 << 20
	document := must.Get(c.Stage("scan", strings.NewReader(strings.Repeat("x", size))))(t)
	defer document.Close()
	must.Succeed(t, c.Upload(t.Context(), document, "scan"))
	testnet.Eventually(t, "some of it arrives", func() bool {
		streams := c.current().conversation.Session().Status().Streams
		for _, stream := range streams {
			if ahead := stream.Written - stream.Saved; 6*ahead > lanternpost.WorkingRoom(wick.Stepped, []int64{size}) {
				t.Fatalf("the log has %d bytes of it", ahead)
			}
		}
		return slices.ContainsFunc(streams, func(s wick.StreamStatus) bool { return s.Saved > 200<<10 })
	})
}

func TestNothingIsCalledSentThatHasNotArrived(t *testing.T) {
	virtual.Test(t, testNothingIsCalledSentThatHasNotArrived)
}

func testNothingIsCalledSentThatHasNotArrived(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	p := newPerson(t, r.Network, r.Address)
	dir := t.TempDir()
	c := p.enter(dir, Entrance{})
	r.Stop(0)
	must.Succeed(t, c.Send(ctx, "", "a tip"))

	second := p.unlock(dir) // so that the first cannot save
	if c.Send(ctx, "", "more") == nil || p.sees(c) != "a tip" || c.CheckSent() != ErrUnsent {
		t.Errorf("a session that cannot save shows %q, and gives %v", p.sees(c), c.CheckSent())
	}
	failSession(t, second)
	if err := second.CheckSent(); err != ErrMissing {
		t.Errorf("a session that has failed gives %v", err)
	}
	second.Lock()
	if err := second.CheckSent(); err != ErrMissing {
		t.Errorf("once it is locked it gives %v", err)
	}
}

func TestAFileThatHasChangedSinceItsCheckIsNotRead(t *testing.T) {
	const before = "the first page"
	write := func(path, text string) { must.Succeed(t, os.WriteFile(path, []byte(text), 0o600)) }
	for name, change := range map[string]func(path string){
		"nothing":    func(string) {},
		"it grows":   func(path string) { write(path, before+", and the rest") },
		"it shrinks": func(path string) { write(path, "the") },
		"its size and time stay": func(path string) {
			changed := must.Get(os.Stat(path))(t).ModTime()
			write(path, strings.ToUpper(before))
			must.Succeed(t, os.Chtimes(path, changed, changed))
		},
		"another takes its name": func(path string) {
			write(path+".new", "cleaned")
			must.Succeed(t, os.Rename(path+".new", path))
		},
	} {
		path := filepath.Join(t.TempDir(), "report.txt")
		write(path, before)
		d := must.Get(OpenDocument(t.Context(), path))(t)
		change(path)
		if _, err := io.ReadAll(d.reader(func() {})); (err == ErrChanged) == (name == "nothing") {
			t.Errorf("%s: got %v", name, err)
		}
		d.Close()
	}
}

func TestTwoRepliesOfTheSameWordsStayTwo(t *testing.T) {
	virtual.Test(t, testTwoRepliesOfTheSameWordsStayTwo)
}

func testTwoRepliesOfTheSameWordsStayTwo(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{NoHistory: true})
	for _, want := range []string{"yes", "yes, yes"} {
		failSession(t, c)
		position := p.answer(r.Rooms[0], "yes")
		must.Succeed(t, c.Reconnect(t.Context()))
		p.awaitSaved(r.Rooms[0], position)
		if got := p.sees(c); got != want {
			t.Errorf("the source sees %q, not %q", got, want)
		}
	}
}

func TestTwoRepliesOfTheSameWordsStayTwoAcrossAnotherDevicesReturn(t *testing.T) {
	virtual.Test(t, testTwoRepliesOfTheSameWordsStayTwoAcrossAnotherDevicesReturn)
}

func testTwoRepliesOfTheSameWordsStayTwoAcrossAnotherDevicesReturn(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{NoHistory: true})
	failSession(t, c)
	position := p.answer(r.Rooms[0], "yes")
	must.Succeed(t, c.Reconnect(t.Context()))
	p.awaitSaved(r.Rooms[0], position)
	failSession(t, c)
	failSession(t, p.enter(t.TempDir(), Entrance{Return: true}))
	p.answer(r.Rooms[0], "yes")
	must.Succeed(t, c.Reconnect(t.Context()))
	if got := p.sees(c); got != "yes, yes" {
		t.Errorf("the source sees %q", got)
	}
}

func TestAFolderWithNoRoomToOpenCanDropItsDocuments(t *testing.T) {
	virtual.Test(t, testAFolderWithNoRoomToOpenCanDropItsDocuments)
}

func testAFolderWithNoRoomToOpenCanDropItsDocuments(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	dir := t.TempDir()
	c := p.enter(dir, Entrance{})
	r.Stop(0)
	must.Get(c.current().conversation.Upload(t.Context(), "", "scan", strings.NewReader(strings.Repeat("x", 4<<20))))(t)
	rewritten := filepath.Join(dir, c.current().settings.Folder, "session", "session.new")
	c.Lock()

	must.Succeed(t, os.Mkdir(rewritten, 0o700)) // in the way, as a full disk would be
	err := c.unlock(t.Context(), false, func(settingsSalt) lanternpost.Secret { return p.secret })
	if !errors.Is(err, ErrCrowded) {
		t.Fatalf("got %v", err)
	}
	must.Succeed(t, errors.Join(c.DropDocuments(), os.Remove(rewritten)))
	if copies, _ := filepath.Glob(filepath.Join(dir, "*", "outbox", "*")); len(copies) > 0 {
		t.Errorf("it still has %v", copies)
	}
	if got := p.sees(p.unlock(dir)); got != "scan" {
		t.Errorf("the source sees %q", got)
	}
}

// Another copy erases while this one is reserving room, which is the last thing before the document is copied.
func TestErasingJustAfterASendLeavesNoCopy(t *testing.T) {
	virtual.Test(t, testErasingJustAfterASendLeavesNoCopy)
}

func testErasingJustAfterASendLeavesNoCopy(t *testing.T) {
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
	link := filepath.Join(t.TempDir(), "link")
	must.Succeed(t, os.Symlink(writeTree(t, map[string]string{"holiday.jpg": ""}), link))
	must.Succeed(t, settings{}.save(link, new(settingsSalt).key(lanternpost.Secret{})))
	must.Succeed(t, New(link, nil).Erase())
	if _, err := os.Stat(filepath.Join(link, "holiday.jpg")); err != nil {
		t.Error("the link is gone:", err)
	}
}
