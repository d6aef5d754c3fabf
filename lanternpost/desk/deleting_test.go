package desk

import (
	"bytes"
	"crypto/sha256"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/newsroom"
)

// sayHello opens a conversation whose frames the test writes itself.
func (o *office) sayHello(codename byte) (lanternpost.ID, *wick.Stream) {
	t := o.t
	cfg := wick.Config{Network: o.Network, Proxy: wick.NoProxy, Dir: t.TempDir(), Key: [32]byte{codename}, Pacing: wick.Fast}
	session := must.Get(wick.Dial(t.Context(), o.Address, cfg))(t)
	t.Cleanup(func() { session.Close() })
	chat := must.Get(session.OpenStream(t.Context(), wick.Interactive))(t)
	hello := format.Hello{Proof: format.Proof{codename}}
	must.Get(chat.Write(format.Encode(hello)))(t)
	var id lanternpost.ID
	testnet.Eventually(t, "it is listed", func() bool {
		id, _ = o.Rooms[0].Find(t.Context(), hello.LookupKey())
		return o.Rooms[0].Catalogue().Card(id) != nil
	})
	return id, chat
}

func TestALatePurgeTakesWholeDaysOrNothing(t *testing.T) {
	virtual.Test(t, testALatePurgeTakesWholeDaysOrNothing)
}

func testALatePurgeTakesWholeDaysOrNothing(t *testing.T) {
	o := open(t)
	ctx := t.Context()
	room := o.Rooms[0]
	s := o.Begin()
	s.Say("a tip")
	must.Succeed(t, s.WaitSent(ctx))
	midnight := newsroom.DayOf(must.Get(room.Look(ctx, s.ID))(t).Opened)
	o.pass(72 * time.Hour)
	testnet.Eventually(t, "it keeps only its day", func() bool {
		must.Succeed(t, o.desks[0].sweep(ctx))
		card := room.Catalogue().Card(s.ID)
		return card != nil && card.Opened().Equal(midnight)
	})
	c := o.stranger()
	c.token = Key{1}.operatorToken(o.now().Unix())
	night := Window{Since: midnight.Add(-time.Minute), Until: midnight.Add(time.Minute)}
	noon := Window{Since: midnight.Add(11 * time.Hour), Until: midnight.Add(13 * time.Hour)}
	day := Window{Since: midnight, Until: midnight.AddDate(0, 0, 1)}
	c.want(400, "POST", "/api/purge", Purge{Window: night, Unread: true}, "only the day")
	c.want(400, "POST", "/api/purge", Purge{Window: noon, Unread: true}, day.Until.Format(time.RFC3339))
	// As when its time is blurred while a purge runs.
	if purged := must.Get(o.desks[0].purgeHere(ctx, o.desks[0].orderPurge(Purge{Window: night, Unread: true}, event{})))(t); purged.Conversations > 0 {
		t.Error("a window that has only the day's midnight takes it")
	}
	c.want(200, "POST", "/api/survey", noon, `"until":"`+day.Until.Format(time.RFC3339)+`","idle":0,"empty":0,"spam":0,"unread":1`)
	c.want(200, "POST", "/api/purge", Purge{Window: day, Unread: true}, `"conversations":1`)
}

// confirm presses the button on the page that asks whether to delete.
func (c *client) confirm(asking string, parts ...string) {
	c.t.Helper()
	c.want(200, "POST", "/bulk", confirming(asking), parts...)
}

func confirming(asking string) url.Values {
	form := url.Values{"do": {"delete"}}
	for _, field := range regexp.MustCompile(`type="hidden" name="(\w+)" value="([^"]*)"`).FindAllStringSubmatch(asking, -1) {
		form.Add(field[1], field[2])
	}
	return form
}

func TestDeletingSparesWhatHasChangedSinceItWasShown(t *testing.T) {
	virtual.Test(t, testDeletingSparesWhatHasChangedSinceItWasShown)
}

func testDeletingSparesWhatHasChangedSinceItWasShown(t *testing.T) {
	o := open(t)
	ctx := t.Context()
	room := o.Rooms[0]
	ada := o.editor("ada", true)
	ticking := func(path string, id lanternpost.ID) url.Values {
		ada.await(path, id.String(), true)
		box := regexp.MustCompile(`name="id" value="(` + id.String() + `[^"]*)"`).FindStringSubmatch(ada.want(200, "GET", path, nil))
		return url.Values{"do": {"delete"}, "id": {box[1]}}
	}
	ask := func(form url.Values) string { return ada.want(200, "POST", "/bulk", form, "Delete for good") }

	tip := o.Begin()
	ticked := ticking("/?view=silent", tip.ID)
	opened := ticking("/c/"+tip.ID.String(), tip.ID)
	all := ask(url.Values{"do": {"delete"}, "all": {"on"}, "view": {"silent"}})
	tip.Say("the tip that took ten minutes to type")
	must.Succeed(t, tip.WaitSent(ctx))
	for _, asking := range []string{all, ask(ticked), ask(opened)} {
		ada.confirm(asking, "0 conversations: deleted", "1 conversation: kept")
	}

	must.Succeed(t, room.Change(ctx, tip.ID, newsroom.Change{Spam: new(true)}))
	asSpam := ask(ticking("/?view=spam", tip.ID))
	must.Succeed(t, room.Change(ctx, tip.ID, newsroom.Change{Spam: new(false)}))
	ada.confirm(asSpam, "1 conversation: kept")

	must.Succeed(t, room.Change(ctx, tip.ID, newsroom.Change{Spam: new(true)}))
	ada.confirm(asSpam, "1 conversation: kept") // it may have been given up, and the tip been filed twice since
	asSpam = ask(ticking("/?view=spam", tip.ID))
	tip.Say("it is no spam: here is the proof")
	must.Succeed(t, tip.WaitSent(ctx))
	ada.confirm(asSpam, "1 conversation: kept")
	ada.await("/?view=spam", "here is the proof", true)
	ada.confirm(ask(ticking("/?view=spam", tip.ID)), "1 conversation: deleted")
}

func TestADocumentThatHasJustArrivedDoesNotExpire(t *testing.T) {
	virtual.Test(t, testADocumentThatHasJustArrivedDoesNotExpire)
}

func testADocumentThatHasJustArrivedDoesNotExpire(t *testing.T) {
	o := open(t)
	ctx := t.Context()
	room := o.Rooms[0]
	id, chat := o.sayHello(1)
	content := bytes.Repeat([]byte("the ledger"), 1000)
	offer := format.Encode(format.Entry{ID: 1, Kind: format.Document, File: &format.File{Size: int64(len(content)), Hash: sha256.Sum256(content)}, Body: []byte("ledger")})
	bulk := must.Get(chat.Session().OpenStream(ctx, wick.Bulk))(t)
	must.Get(bulk.Write(append(offer, content[:1000]...)))(t)
	var offered *newsroom.View
	testnet.Eventually(t, "the offer", func() bool {
		offered = must.Get(room.Look(ctx, id))(t)
		return offered.Arrived == 1
	})
	must.Get(bulk.Write(content[1000:]))(t)
	must.Get(io.ReadAll(bulk))(t) // its receipt

	d := New(room, Config{Keep: time.Hour, Log: slog.New(slog.DiscardHandler)})
	must.Succeed(t, d.expire(ctx, id, offered.Active.Add(time.Nanosecond)))
	must.Get(room.Look(ctx, id))(t)
}

// No sweep has taken the time of day off it, as when keep_days is 1, or the desks have been stopped.
func TestAConversationIsKeptFromTheEndOfItsDay(t *testing.T) {
	virtual.Test(t, testAConversationIsKeptFromTheEndOfItsDay)
}

func testAConversationIsKeptFromTheEndOfItsDay(t *testing.T) {
	const day = 24 * time.Hour
	o := open(t)
	d := o.desks[0]
	s := o.Begin()
	s.Say("a tip")
	o.editor("ada", true).await("/", "a tip", true)
	active := must.Get(o.Rooms[0].Look(t.Context(), s.ID))(t).Active
	o.clock.Store(newsroom.DayOf(active).Add(day + d.cfg.Keep - time.Minute).UnixNano())
	testnet.Eventually(t, "the time", func() bool {
		_, sure := d.date()
		return sure
	})
	must.Succeed(t, d.sweep(t.Context()))
	must.Get(o.Rooms[0].Look(t.Context(), s.ID))(t)
	o.pass(time.Hour)
	testnet.Eventually(t, "its deletion", func() bool {
		d.sweep(t.Context())
		return d.catalogue.Card(s.ID) == nil
	})
}

func sayAndVoid(text string) []byte {
	return format.Append(format.Encode(format.Entry{ID: 1, Kind: format.Message, Body: []byte(text)}), format.Choice{Option: format.Void})
}

func TestAFloodThatVoidsItsCodenamesCanBeCleared(t *testing.T) {
	virtual.Test(t, testAFloodThatVoidsItsCodenamesCanBeCleared)
}

func testAFloodThatVoidsItsCodenamesCanBeCleared(t *testing.T) {
	o := open(t)
	ada := o.editor("ada", true)
	id, chat := o.sayHello(1)
	must.Get(chat.Write(sayAndVoid("cheap watches")))(t)
	ada.await("/c/"+id.String(), "has voided", true)
	ada.await("/", "cheap watches", true)
	status, page := ada.do("POST", "/bulk", url.Values{"do": {"spam"}, "all": {"on"}, "q": {`"cheap watches"`}})
	if status != http.StatusOK || !strings.Contains(page, "1 conversation: marked as spam") {
		t.Errorf("no editor has touched the flood, and it is spared: %d", status)
	}
}

// ticked returns the form that a page gives for one conversation.
func (c *client) ticked(path string, id lanternpost.ID, do string) url.Values {
	c.await(path, id.String(), true)
	box := regexp.MustCompile(`name="id" value="(` + id.String() + `[^"]*)"`).FindStringSubmatch(c.want(200, "GET", path, nil))
	return url.Values{"do": {do}, "id": {box[1]}}
}

func TestAPageOfEarlierMessagesDeletesNoTipThatItHasNotShown(t *testing.T) {
	virtual.Test(t, testAPageOfEarlierMessagesDeletesNoTipThatItHasNotShown)
}

func testAPageOfEarlierMessagesDeletesNoTipThatItHasNotShown(t *testing.T) {
	o := open(t)
	ada := o.editor("ada", true)
	s := o.Begin()
	for range screens.ThreadSize {
		s.Say("junk")
	}
	s.Say("the tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	page := "/c/" + s.ID.String()
	deleteFrom := func(path, outcome string) {
		ada.confirm(ada.want(200, "POST", "/bulk", ada.ticked(path, s.ID, "delete"), "Delete for good"), outcome)
	}
	deleteFrom(page+"?from=0", "1 conversation: kept")
	ada.want(200, "GET", page, nil, "the tip")
	deleteFrom(page+"?from=0", "1 conversation: deleted")
}

func TestMarkingRowsHidesNoTipThatCameSinceTheyWereShown(t *testing.T) {
	virtual.Test(t, testMarkingRowsHidesNoTipThatCameSinceTheyWereShown)
}

func testMarkingRowsHidesNoTipThatCameSinceTheyWereShown(t *testing.T) {
	o := open(t)
	ada := o.editor("ada", true)
	s := o.Begin()
	say := func(text string) {
		s.Say(text)
		must.Succeed(t, s.WaitSent(t.Context()))
	}
	look := func() *newsroom.View { return must.Get(o.Rooms[0].Look(t.Context(), s.ID))(t) }

	asEmpty := ada.ticked("/?view=silent", s.ID, "spam")
	say("hello")
	ada.want(200, "POST", "/bulk", asEmpty, "1 conversation: kept")
	asRead := ada.ticked("/", s.ID, "read")
	asSpam := ada.ticked("/", s.ID, "spam")
	say("the tip")
	ada.want(200, "POST", "/bulk", asRead, "1 conversation: marked as read")
	ada.want(200, "POST", "/bulk", asSpam, "1 conversation: kept")
	if v := look(); v.Spam || v.Unread("ada") != 1 {
		t.Errorf("it is spam: %t, and has %d unread", v.Spam, v.Unread("ada"))
	}

	ada.await("/", "the tip", true)
	ada.want(200, "POST", "/bulk", ada.ticked("/", s.ID, "read"), "1 conversation: marked as read")
	ada.want(200, "POST", "/bulk", ada.ticked("/", s.ID, "spam"), "1 conversation: marked as spam")
	if v := look(); !v.Spam || v.Unread("ada") != 0 {
		t.Errorf("it is spam: %t, and has %d unread", v.Spam, v.Unread("ada"))
	}
}

func TestARowDeletesNoOtherConversationUnderItsCodename(t *testing.T) {
	virtual.Test(t, testARowDeletesNoOtherConversationUnderItsCodename)
}

func testARowDeletesNoOtherConversationUnderItsCodename(t *testing.T) {
	o := open(t)
	ctx := t.Context()
	ada := o.editor("ada", true)
	begin := func(text string) url.Values {
		s := o.Open(lanternpost.Config{Secret: lanternpost.Secret{1}})
		s.Say(text)
		must.Succeed(t, s.WaitSent(ctx))
		ada.await("/", text, true)
		return ada.ticked("/", s.ID, "delete")
	}
	deleteRow := func(row url.Values, outcome string) {
		ada.confirm(ada.want(200, "POST", "/bulk", row, "Delete for good"), outcome)
	}
	old := begin("the old tip")
	deleteRow(old, "1 conversation: deleted")
	inUse := begin("the new tip")
	ada.do("POST", "/bulk", url.Values{"id": old["id"], "do": {"delete"}, "sure": {"1"}})
	deleteRow(inUse, "1 conversation: deleted")
}

func TestARowMarksNoOtherConversationUnderItsCodenameAsRead(t *testing.T) {
	virtual.Test(t, testARowMarksNoOtherConversationUnderItsCodenameAsRead)
}

func testARowMarksNoOtherConversationUnderItsCodenameAsRead(t *testing.T) {
	o := open(t)
	ada := o.editor("ada", true)
	begin := func(text string) lanternpost.ID {
		s := o.Open(lanternpost.Config{Secret: lanternpost.Secret{1}})
		s.Say(text)
		must.Succeed(t, s.WaitSent(t.Context()))
		ada.await("/", text, true)
		return s.ID
	}
	id := begin("the old tip")
	old := ada.ticked("/", id, "read")
	must.Succeed(t, o.Rooms[0].Delete(t.Context(), id))
	id = begin("the new tip")
	ada.want(404, "POST", "/bulk", old)
	if must.Get(o.Rooms[0].Look(t.Context(), id))(t).Unread("ada") == 0 {
		t.Error("the new tip counts as read")
	}
}
