package newsroom_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/sealing"
)

// A caller is a source that writes its own frames, and so can be plain, sealed or both.
type caller struct {
	t       *testing.T
	r       *rig.Rig
	office  *rig.Office // nil while it sends plain entries
	proof   format.Proof
	keys    *sealing.Keys
	thread  *sealing.Thread
	session *wick.Session
	id      lanternpost.ID
}

func call(t *testing.T, r *rig.Rig, office *rig.Office) *caller {
	c := &caller{t: t, r: r, office: office, keys: sealing.NewSeed().Keys()}
	rand.Read(c.proof[:])
	c.thread = c.freshThread()
	opening := format.Encode(format.Hello{Proof: c.proof})
	if office != nil {
		opening = append(opening, c.frame(format.Entry{Kind: format.Introduction})...)
	}
	c.session = raw(t, r, [][]byte{opening}, nil)
	c.id = firstFrame(t, c.session).(format.Welcome).Conversation
	return c
}

func (c *caller) freshThread() *sealing.Thread {
	return sealing.NewThread(c.keys, sealing.Source, [16]byte{}, nil)
}

func (c *caller) frame(e format.Entry) []byte {
	e.ID = format.NewEntryID()
	if c.office != nil {
		e = must.Get(c.thread.Seal(c.office.Trust, e))(c.t)[0].Entry
	}
	return format.Encode(e)
}

func (c *caller) head() conversation.Head {
	stored := must.Get(c.r.Rooms[0].Node().Record(c.t.Context(), wick.SessionID(c.id), conversation.HeadKey))(c.t)
	return must.Get(conversation.DecodeHead(stored))(c.t)
}

// write waits until the newsroom has filed one more entry.
func (c *caller) write(fn wick.Handler) {
	arrived := c.head().Arrived
	must.Succeed(c.t, c.session.Update(c.t.Context(), fn))
	testnet.Eventually(c.t, "it is filed", func() bool {
		h := c.head()
		return h.Arrived > arrived && len(h.Uploads) == 0
	})
}

func (c *caller) say(text string) {
	c.write(func(tx *wick.Tx) error {
		_, err := tx.Write(tx.Status().Streams[0].ID, c.frame(format.Entry{Kind: format.Message, Body: []byte(text)}))
		return err
	})
}

func (c *caller) upload(name string) {
	content := []byte("the minutes")
	offer := c.frame(format.Entry{Kind: format.Document, Body: []byte(name), File: &format.File{Size: int64(len(content)), Hash: sha256.Sum256(content)}})
	c.write(func(tx *wick.Tx) error {
		stream := must.Get(tx.Open(wick.Bulk))(c.t)
		must.Get(tx.Write(stream, append(offer, content...)))(c.t)
		return tx.CloseWrite(stream)
	})
}

func (c *caller) choose(option format.Option) {
	must.Succeed(c.t, c.session.Update(c.t.Context(), func(tx *wick.Tx) error {
		_, err := tx.Write(tx.Status().Streams[0].ID, format.Encode(format.Choice{Option: option}))
		return err
	}))
	testnet.Eventually(c.t, "it is chosen", func() bool { return new(c.head()).HasChosen(option) })
}

func (c *caller) comeBack() {
	c.session.Close()
	c.session = raw(c.t, c.r, [][]byte{format.Append(format.Encode(format.Hello{Return: true, Proof: c.proof}), format.Ask{})}, nil)
}

// expect waits until the session has been sent so much, and checks what a device with no memory makes of it.
func (c *caller) expect(trust *sealing.Trust, want ...string) {
	c.t.Helper()
	var got []string
	testnet.Eventually(c.t, fmt.Sprint("the source has ", want), func() bool {
		got = nil
		thread := c.freshThread()
		must.Succeed(c.t, c.session.Update(c.t.Context(), func(tx *wick.Tx) error {
			for rest := tx.Peek(tx.Status().Streams[0].ID); ; {
				frame, size, err := format.Decode(rest)
				switch f := frame.(type) {
				case nil:
					return err
				case format.Entry:
					got = append(got, describe(f.Kind, thread.Open(trust, f)))
				case format.Welcome:
					got = append(got, "welcome")
				case format.Gap:
					got = append(got, fmt.Sprint("gap, stored: ", f.Stored))
				}
				rest = rest[size:]
			}
		}))
		got = slices.Compact(got)
		return len(got) >= len(want)
	})
	same(c.t, got, want...)
}

func describe(kind format.Kind, o sealing.Opened) string {
	if kind == format.Audience {
		return fmt.Sprint(o.Verdict, " audience ", o.Serial)
	}
	return fmt.Sprintf("%v: %s", o.Verdict, o.Text)
}

func same(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("got  %.40q\nwant %.40q", got, want)
	}
}

func (c *caller) awaitFolded(entries int) {
	testnet.Eventually(c.t, "it is folded", func() bool { return new(c.head()).Folded() >= entries })
}

func TestSealedEntriesOfEveryKindOutlastFolding(t *testing.T) {
	virtual.Test(t, testSealedEntriesOfEveryKindOutlastFolding)
}

func testSealedEntriesOfEveryKindOutlastFolding(t *testing.T) {
	r, _ := startFolding(t, 1)
	office := r.SealMessages(false)
	watch(t, r.Rooms[0])
	office.Publish(map[uint16][]string{0: {"ana", "ben"}})
	ana := office.Editor("ana")
	c := call(t, r, office)
	ana.Write(c.id, lanternpost.FromEditor, "we write first")
	c.say("a tip")
	if h := c.head(); h.Introduction.ID != 0 || h.Preview != nil || !h.Keyed || h.PlainEnd != 0 {
		t.Errorf("the head is %+v", h)
	}
	c.upload("minutes.pdf")
	ana.Write(c.id, lanternpost.Note, "check it")
	before := c.head()
	ana.Restrict(c.id, "ana")
	share := ana.Seal(c.id, lanternpost.Share, sealing.ShareText([]sealing.Shared{{Salt: sealing.Salt{1}}}))
	first := must.Get(r.Rooms[0].Send(ana.Context(), c.id, share))(t)
	if h := c.head(); h.Unshown != 2 || h.Count != before.Count || h.Arrived != before.Arrived || !h.Active.Equal(before.Active) {
		t.Errorf("what is not shown has changed the head to %+v", h)
	}
	c.expect(office.Trust, "welcome", "verified: we write first", "verified audience 1")
	if _, err := r.Rooms[0].Look(office.Editor("ben").Context(), c.id); !errors.Is(err, newsroom.ErrNotFound) {
		t.Errorf("an editor who is shut out gets %v", err)
	}

	c.awaitFolded(6)
	if again := must.Get(r.Rooms[0].Send(ana.Context(), c.id, share))(t); again != first {
		t.Errorf("a retry is filed at %d, and not %d", again, first)
	}
	same(t, ana.Read(c.id), "verified: we write first", "verified: a tip", "verified: minutes.pdf", "verified: check it")
	c.comeBack()
	c.expect(office.Trust, "verified: we write first", "verified: a tip", "verified: minutes.pdf", "verified audience 1", "welcome")
}

func TestASealedNewsroomRefusesWhatItShould(t *testing.T) {
	virtual.Test(t, testASealedNewsroomRefusesWhatItShould)
}

func testASealedNewsroomRefusesWhatItShould(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	old := call(t, r, nil)
	office := r.SealMessages(true)
	office.Publish(map[uint16][]string{0: {"ana"}})
	ana := office.Editor("ana")
	c := call(t, r, office)
	sealed := ana.Seal(c.id, lanternpost.FromEditor, []byte("hello"))
	must.Get(r.Rooms[0].Send(ana.Context(), c.id, sealed))(t)
	must.Get(r.Rooms[0].Send(ana.Context(), old.id, newsroom.Message{Text: []byte("to a source with no key")}))(t)
	stale := newsroom.Shown(ana.Context(), newsroom.Version{Mark: 1})
	for name, bad := range map[string]struct {
		to   lanternpost.ID
		m    newsroom.Message
		want error
	}{
		"a plain reply":            {c.id, newsroom.Message{Text: []byte("x")}, filing.ErrSealed},
		"a plain note":             {old.id, newsroom.Message{Text: []byte("x"), Note: true}, filing.ErrSealed},
		"another text with its id": {c.id, newsroom.Message{ID: sealed.ID, Entry: 5, Text: sealed.Text}, filing.ErrIDTaken},
		"a body that is cut short": {c.id, newsroom.Message{Entry: 5, Text: sealed.Text[:20]}, filing.ErrBadSeal},
		"a document":               {c.id, newsroom.Message{Entry: 5, Text: sealed.Text, Kind: lanternpost.Upload}, filing.ErrBadSeal},
		"a plain audience":         {c.id, newsroom.Message{Text: sealed.Text, Kind: lanternpost.Audience}, filing.ErrBadSeal},
		"a reply that restricts":   {c.id, newsroom.Message{Entry: 5, Text: sealed.Text, Editors: &[]string{}}, filing.ErrBadSeal},
		"a late audience":          {c.id, newsroom.Message{Entry: 5, Text: sealed.Text, Kind: lanternpost.Audience, Editors: &[]string{}}, filing.ErrChanged},
		"a body that is too long":  {c.id, newsroom.Message{Entry: 5, Text: make([]byte, format.MaxFrame)}, lanternpost.ErrTooLong},
	} {
		if _, err := r.Rooms[0].Send(stale, bad.to, bad.m); !errors.Is(err, bad.want) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestAChoiceErasesTheSourcesWayIntoItsHistory(t *testing.T) {
	virtual.Test(t, testAChoiceErasesTheSourcesWayIntoItsHistory)
}

func testAChoiceErasesTheSourcesWayIntoItsHistory(t *testing.T) {
	r, _ := startFolding(t, 1)
	office := r.SealMessages(false)
	watch(t, r.Rooms[0])
	office.Publish(map[uint16][]string{0: {"ana"}})
	ana := office.Editor("ana")
	c := call(t, r, office)
	c.say("a tip")
	c.upload("minutes.pdf")
	ana.Restrict(c.id, "ana")
	ana.Write(c.id, lanternpost.FromEditor, "saved")
	c.awaitFolded(4)
	for _, e := range must.Get(r.Rooms[0].History(t.Context(), c.id))(t) {
		if o := c.freshThread().Open(office.Trust, e.Travelled()); o.Verdict.Good() != (e.Kind == lanternpost.Audience) {
			t.Errorf("as it is filed, the codename makes %v of the %v", o.Verdict, e.Kind)
		}
	}
	c.choose(format.NoHistory)
	c.session.Close()
	ana.Write(c.id, lanternpost.FromEditor, "waiting")
	if head := c.head().Masks; head.History != (conversation.Key{}) || head.Unsaved.Seq != 1 {
		t.Errorf("after a withholding the keys are %+v", head)
	}

	c.comeBack()
	c.expect(office.Trust, "verified audience 1", "verified: waiting", "welcome")
	testnet.Eventually(t, "the key of a reply goes once it is saved", func() bool {
		return c.head().Masks.Unsaved.Seq == 2
	})
	c.choose(format.Void)
	ana.Restrict(c.id)
	if head := c.head().Masks; head != (conversation.Masks{}) {
		t.Errorf("after a voiding the keys are %+v", head)
	}
	same(t, ana.Read(c.id)[:4], "verified: a tip", "verified: minutes.pdf", "verified: saved", "verified: waiting")
}

func TestOnlyATeamSeesItsConversations(t *testing.T) {
	virtual.Test(t, testOnlyATeamSeesItsConversations)
}

func testOnlyATeamSeesItsConversations(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana", "ben"}, 3: {"ben"}})
	room := r.Rooms[0]
	watch(t, room)
	ana := office.Editor("ana")
	ben := office.Editor("ben")
	c := call(t, r, office)
	tooSoon := ana.Seal(c.id, lanternpost.Audience, nil)
	tooSoon.Editors = &[]string{"ana"}
	if _, err := room.Send(ana.Context(), c.id, tooSoon); err != filing.ErrTooSoon {
		t.Errorf("a restriction that could keep the source's team out gives %v", err)
	}
	anas := follow(t, ana.Context())
	anas.await(room, c.id)

	c.thread.Team = 3
	c.say("for Ben")
	same(t, ben.Read(c.id), "verified: for Ben")
	anas.await(room)
	if _, err := room.Look(ana.Context(), c.id); !errors.Is(err, newsroom.ErrNotFound) || new(c.head()).TakenUp() {
		t.Errorf("another team's editor gets %v, and the head is %+v", err, c.head())
	}
	office.Publish(map[uint16][]string{0: {"ana"}})
	if _, err := room.Look(ana.Context(), c.id); !errors.Is(err, newsroom.ErrNotFound) {
		t.Errorf("once the team has ended, another editor gets %v", err)
	}
	found := must.Get(room.Look(t.Context(), c.id))(t).Version()
	if err := room.HandOver(t.Context(), c.id, newsroom.Version{Mark: 1}, "ana"); err != newsroom.ErrChanged {
		t.Errorf("a hand-over of another version gives %v", err)
	}
	for range 2 {
		must.Succeed(t, room.HandOver(t.Context(), c.id, found, "ana"))
	}
	anas.await(room, c.id) // for the safe
	same(t, ana.Read(c.id), "no_key: ")
}

func TestWhatWasStoredIsSealed(t *testing.T) {
	virtual.Test(t, testWhatWasStoredIsSealed)
}

func testWhatWasStoredIsSealed(t *testing.T) {
	const phrase = "the minister's yacht"
	long := phrase + strings.Repeat(".", 1500)
	r, archive := startFolding(t, 1)
	c := call(t, r, nil)
	c.say(long)
	c.upload(phrase + ".pdf")
	must.Get(r.Rooms[0].Send(t.Context(), c.id, newsroom.Message{Text: []byte(long)}))(t)
	c.awaitFolded(3)
	c.session.Close()
	reply(t, r.Rooms[0], c.id, "waiting") // so the rest stays in the spool
	for range 70 {                        // more than one step takes
		must.Get(r.Rooms[0].Send(t.Context(), c.id, newsroom.Message{Note: true, Text: []byte(long)}))(t)
	}
	must.Succeed(t, r.Rooms[0].Change(t.Context(), c.id, newsroom.Change{Editors: &[]string{"ana"}}))
	other := call(t, r, nil)
	other.say(phrase)
	other.choose(format.Void)
	must.Get(r.Rooms[0].Send(t.Context(), other.id, newsroom.Message{Text: []byte(phrase)}))(t) // which can never be saved
	before := c.head()

	office := r.SealMessages(true)
	room := r.Rooms[0]
	watch(t, room)
	if _, err := room.SealStored(t.Context()); !errors.Is(err, newsroom.ErrNotConverted) {
		t.Errorf("with no list it gives %v", err)
	}
	office.Publish(map[uint16][]string{0: {"ana", "ben"}})
	archive.down.Store(true)
	if _, err := room.SealStored(t.Context()); err == nil || c.head().PlainEnd == 0 {
		t.Errorf("with no archive it gives %v", err)
	}
	archive.down.Store(false)
	if done := must.Get(room.SealStored(t.Context()))(t); done.Waiting != 1 || done.Failed != nil || other.head().PlainEnd != 0 {
		t.Errorf("it has done %+v", done)
	}
	same(t, slices.Compact(office.Editor("ana").Read(c.id)), "stored: "+long, "stored: "+phrase+".pdf", "stored: "+long, "plain: waiting", "stored: "+long)
	same(t, slices.Delete(office.Editor("ben").Read(other.id), 1, 2), "stored: "+phrase, "stored: "+phrase) // around the note of the voiding

	c.comeBack()
	c.expect(office.Trust, "gap, stored: true", "plain: waiting", "welcome")
	testnet.Eventually(t, "the reply is saved", func() bool { return c.head().Out.Saved == 2 })
	if done := must.Get(room.SealStored(t.Context()))(t); done.Sealed != 1 || done.Waiting != 0 {
		t.Errorf("the next run has done %+v", done)
	}
	for _, id := range []lanternpost.ID{c.id, other.id} {
		for record, err := range room.Node().Records(t.Context(), wick.SessionID(id), "") {
			if err != nil || bytes.Contains(record.Value, []byte(phrase[:12])) || bytes.Contains(record.Value, before.Key[:]) {
				t.Errorf("%s has the phrase or the old key (%v)", record.Key, err)
			}
		}
	}
	testnet.Eventually(t, "the old segments are gone", func() bool {
		return len(must.Get(archive.Numbers(t.Context(), before.Key.Name()))(t)) == 0
	})
	must.Succeed(t, room.Change(t.Context(), c.id, newsroom.Change{Editors: &[]string{}}))
	same(t, slices.Compact(office.Editor("ben").Read(c.id)), "no_key: ")
}
