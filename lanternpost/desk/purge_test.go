package desk

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestAPurgeTakesOnlyWhatNoEditorHasTouched(t *testing.T) {
	virtual.Test(t, testAPurgeTakesOnlyWhatNoEditorHasTouched)
}

func testAPurgeTakesOnlyWhatNoEditorHasTouched(t *testing.T) {
	o := open(t)
	ctx := t.Context()
	room := o.Rooms[0]
	o.clock.Store(time.Now().UnixNano())
	tip := func(changes ...newsroom.Change) *rig.Source {
		s := o.Begin()
		s.Say("a tip")
		must.Succeed(t, s.WaitSent(ctx))
		for _, change := range changes {
			must.Succeed(t, room.Change(ctx, s.ID, change))
		}
		return s
	}
	earlier := tip()
	window := Window{Since: time.Now(), Until: time.Now().Add(time.Hour)}
	idle := must.Get(wick.Dial(ctx, o.Address, wick.Config{Network: o.Network, Dir: t.TempDir(), Key: [32]byte{1}}))(t)
	defer idle.Close()
	empty := o.Begin()
	unread := tip()
	spam := tip(newsroom.Change{Spam: new(true)})
	labelled := tip(newsroom.Change{Label: "city"})
	putBack := tip(newsroom.Change{Read: new(1)}, newsroom.Change{Read: new(0)})

	operator := Operator{URL: o.urls[0], Key: Key{1}, Client: http.DefaultClient}
	testnet.Eventually(t, "the survey counts them all", func() bool {
		got := must.Get(operator.Survey(ctx, window))(t)[0]
		return got.Idle == 1 && got.Empty == 1 && got.Unread == 1 && got.Spam == 1 && got.Kept == 2
	})
	check := func(aside bool, sources ...*rig.Source) {
		t.Helper()
		for i, s := range sources {
			if must.Get(room.Look(ctx, s.ID))(t).Aside != aside {
				t.Errorf("conversation %d is set aside: %t", i, !aside)
			}
		}
	}
	if purged := must.Get(operator.Purge(ctx, Purge{Window: window}))(t); purged != (Purged{Sessions: 1, Conversations: 2, Aside: 1}) {
		t.Errorf("purged %+v", purged)
	}
	if _, err := room.Look(ctx, empty.ID); !errors.Is(err, newsroom.ErrNotFound) {
		t.Errorf("the empty one gives %v", err)
	}
	check(true, spam)
	check(false, unread)
	must.Get(operator.Purge(ctx, Purge{Window: window, Unread: true}))(t)
	check(true, unread)
	check(false, earlier, labelled, putBack)
	testnet.Eventually(t, "the idle session fails", func() bool { return idle.Err() != nil })
}

// A flood can have all its conversations set apart, by voiding their codenames.
func TestTheNoteOnAConversationThatIsSetApartIsNoEditors(t *testing.T) {
	virtual.Test(t, testTheNoteOnAConversationThatIsSetApartIsNoEditors)
}

func testTheNoteOnAConversationThatIsSetApartIsNoEditors(t *testing.T) {
	o := open(t)
	ctx := t.Context()
	o.clock.Store(time.Now().UnixNano())
	window := Window{Since: time.Now().Add(-time.Minute), Until: time.Now().Add(time.Hour)}
	for codename := range byte(2) {
		_, chat := o.sayHello(codename + 1)
		must.Get(chat.Write(sayAndVoid("junk")))(t)
	}

	operator := Operator{URL: o.urls[0], Key: Key{1}, Client: http.DefaultClient}
	var got Leavings
	testnet.Eventually(t, "the survey counts both", func() bool {
		got = must.Get(operator.Survey(ctx, window))(t)[0]
		return got.Unread+got.Kept == 2
	})
	if got.Kept > 0 {
		t.Errorf("no purge would take it: %+v", got)
	}
}

// A node that wakes from a pause goes on with its purge before its catalogue has caught up.
func TestAPurgeWithAnOldIndexSparesWhatEditorsHaveSinceTouched(t *testing.T) {
	virtual.Test(t, testAPurgeWithAnOldIndexSparesWhatEditorsHaveSinceTouched)
}

func testAPurgeWithAnOldIndexSparesWhatEditorsHaveSinceTouched(t *testing.T) {
	o := open(t)
	ctx := t.Context()
	room := o.Rooms[0]
	purge := Purge{Window: Window{Until: time.Now().Add(time.Hour)}, Unread: true}
	for name, changes := range map[string]struct{ before, after newsroom.Change }{
		"labelled":       {after: newsroom.Change{Label: "city"}},
		"no longer spam": {before: newsroom.Change{Spam: new(true)}, after: newsroom.Change{Spam: new(false)}},
	} {
		s := o.Begin()
		s.Say("a tip")
		must.Succeed(t, s.WaitSent(ctx))
		must.Succeed(t, room.Change(ctx, s.ID, changes.before))
		seen := must.Get(room.Look(ctx, s.ID))(t)
		var old *newsroom.Card
		testnet.Eventually(t, "its card", func() bool {
			old = room.Catalogue().Card(s.ID)
			return old != nil && old.Filing() == seen.Filing()
		})
		must.Succeed(t, room.Change(ctx, s.ID, changes.after))

		gone := must.Get(o.desks[0].purgeOne(ctx, purge, old))(t)
		if err := room.Discard(ctx, &seen.Summary, time.Time{}); err != newsroom.ErrChanged { // had it paused after reading the head
			t.Errorf("%s: discarding it: %v", name, err)
		}
		if aside := must.Get(room.Look(ctx, s.ID))(t).Aside; gone || aside {
			t.Errorf("%s: counted as gone: %t; set aside: %t", name, gone, aside)
		}
	}
}

func TestOnlyOperatorsAndAdministratorsPurge(t *testing.T) {
	virtual.Test(t, testOnlyOperatorsAndAdministratorsPurge)
}

func testOnlyOperatorsAndAdministratorsPurge(t *testing.T) {
	o := open(t)
	purge := Purge{Window: Window{Since: o.now(), Until: o.now().Add(time.Hour)}}
	c := o.stranger()
	for _, token := range []string{"", "operator.", Key{2}.operatorToken(o.now().Unix()), Key{1}.operatorToken(o.now().Add(-time.Hour).Unix())} {
		c.token = token
		c.want(401, "POST", "/api/purge", purge)
	}
	c.token = Key{1}.operatorToken(o.now().Unix())
	c.want(200, "POST", "/api/purge", purge)
	c.want(401, "GET", "/api/conversations", nil) // the key is no way to read

	for name, status := range map[string]int{"ada": 200, "bo": 403} {
		c = o.editor(name, status == 200)
		o.pass(time.Minute)
		c.login(200, name, passphrase, o.code())
		c.want(status, "POST", "/api/purge", purge)
	}
}

func TestAPurgeSaysThatItsDeskHasNoMajority(t *testing.T) {
	virtual.Test(t, testAPurgeSaysThatItsDeskHasNoMajority)
}

func testAPurgeSaysThatItsDeskHasNoMajority(t *testing.T) {
	c := openCells(t, 1, 3)
	c.Stop(1)
	c.Stop(2)
	ctx, cancel := context.WithTimeout(t.Context(), 6*screens.Patience)
	defer cancel()
	operator := Operator{URL: c.urls[0], Key: Key{1}, Client: http.DefaultClient}
	_, err := operator.Purge(ctx, Purge{Window: Window{Since: time.Now(), Until: time.Now().Add(time.Hour)}})
	if !strings.Contains(fmt.Sprint(err), "cluster did not answer") {
		t.Errorf("the purge gives %v", err)
	}
}

// Its catalogue stands still, and the others may have taken any number of tips since.
func TestADeskWithNoMajorityGivesNoSurvey(t *testing.T) {
	virtual.Test(t, testADeskWithNoMajorityGivesNoSurvey)
}

func testADeskWithNoMajorityGivesNoSurvey(t *testing.T) {
	c := openCells(t, 1, 3)
	operator := Operator{URL: c.urls[0], Key: Key{1}, Client: http.DefaultClient}
	window := Window{Since: time.Now(), Until: time.Now().Add(time.Hour)}
	must.Get(operator.Survey(t.Context(), window))(t)
	c.Stop(1)
	c.Stop(2)
	if rows, err := operator.Survey(t.Context(), window); err == nil {
		t.Errorf("it gives %d rows", len(rows))
	}
}

// The purge's first line is in the audit log by then.
func TestAPurgeEndsIfItsCellLosesItsMajority(t *testing.T) {
	virtual.Test(t, testAPurgeEndsIfItsCellLosesItsMajority)
}

func testAPurgeEndsIfItsCellLosesItsMajority(t *testing.T) {
	c := openCells(t, 1, 3)
	s := c.Begin()
	testnet.Eventually(t, "its card", func() bool { return c.all[0].catalogue.Card(s.ID) != nil })
	c.Stop(1)
	c.Stop(2)
	ctx, cancel := context.WithTimeout(t.Context(), 6*screens.Patience)
	defer cancel()
	order := c.all[0].orderPurge(Purge{Window: Window{Until: time.Now().Add(time.Hour)}}, event{})
	if _, err := c.all[0].purgeHere(ctx, order); err == nil || ctx.Err() != nil {
		t.Errorf("the purge gives %v, and its caller's wait %v", err, ctx.Err())
	}
}

func TestAPurgeKeepsATeamsTipUntilAMemberCallsItSpam(t *testing.T) {
	virtual.Test(t, testAPurgeKeepsATeamsTipUntilAMemberCallsItSpam)
}

func testAPurgeKeepsATeamsTipUntilAMemberCallsItSpam(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	bo := c.program("bo", true)
	c.seal(false, map[uint16][]string{0: {"ada", "bo"}, 1: {"bo"}})
	purge := Purge{Window: Window{Since: time.Now().Add(-time.Hour), Until: time.Now().Add(time.Hour)}, Unread: true}
	s := c.Begin()
	empty := must.Get(c.Rooms[0].Look(t.Context(), s.ID))(t)
	testnet.Eventually(t, "the source has the teams", func() bool { return s.ChooseTeam(t.Context(), 1) == nil })
	_, api := c.tip(s, "for Bo")
	bo.await("/", "Inbox <span>1</span>", true)

	ada.want(200, "POST", "/api/purge", purge, `"conversations":0`)
	counts := func(editor *client, part string) bool {
		return strings.Contains(editor.want(200, "POST", "/api/survey", purge.Window), part)
	}
	if counts(ada, `"kept":1`) || !counts(bo, `"kept":1`) {
		t.Error("a survey counts a team's conversation for an outsider, or not for a member")
	}
	bo.want(200, "POST", "/api/purge", purge, `"conversations":0`)
	if err := c.Rooms[0].Discard(t.Context(), &empty.Summary, time.Time{}); err != newsroom.ErrChanged {
		t.Errorf("a purge that looked before the tip came gives %v", err)
	}
	bo.want(204, "PATCH", api, map[string]any{"spam": true})
	bo.await("/?view=spam", s.ID.String(), true)
	ada.want(200, "POST", "/api/purge", purge, `"conversations":0`)
	bo.want(200, "POST", "/api/purge", purge, `"conversations":1`)
}

func TestAPurgeKeepsWhatWasSentAfterItsWindow(t *testing.T) {
	virtual.Test(t, testAPurgeKeepsWhatWasSentAfterItsWindow)
}

func testAPurgeKeepsWhatWasSentAfterItsWindow(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	s := c.Begin()
	c.tip(s, "hello")
	c.tip(c.Begin(), "junk")
	window := Window{Since: time.Now().Add(-time.Hour), Until: c.Rooms[0].Node().Now()}
	_, api := c.tip(s, "the proof")
	ada.await("/", "the proof", true)
	ada.want(200, "POST", "/api/purge", Purge{Window: window, Unread: true}, `"conversations":1`)
	ada.want(200, "GET", api, nil, "the proof")
}

func TestAnOperatorAsksNoEarlierDeskToPurge(t *testing.T) {
	virtual.Test(t, testAnOperatorAsksNoEarlierDeskToPurge)
}

func testAnOperatorAsksNoEarlierDeskToPurge(t *testing.T) {
	earlier := http.NewServeMux()
	earlier.HandleFunc("POST /api/purge", func(http.ResponseWriter, *http.Request) { t.Error("it purges by its own rule") })
	server := virtual.NewServer(earlier)
	defer server.Close()
	_, err := Operator{URL: server.URL, Client: server.Client()}.Purge(t.Context(), Purge{Unread: true})
	if !strings.Contains(fmt.Sprint(err), "upgrade it first") {
		t.Errorf("the purge gives %v", err)
	}
}

// A node that was paused may serve its copy of the order long after the purge has returned.
func TestALateCopyOfAPurgeTakesNothingThatOpenedSince(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		o := open(t)
		ctx := t.Context()
		d := o.desks[0]
		before := o.Begin()
		order := d.orderPurge(Purge{Window: Window{Since: time.Now().Add(-time.Hour), Until: time.Now().Add(time.Hour)}}, event{})
		time.Sleep(time.Second)
		since := o.Begin()
		idle := must.Get(wick.Dial(ctx, o.Address, wick.Config{Network: o.Network, Dir: t.TempDir(), Key: [32]byte{1}}))(t)
		defer idle.Close()
		time.Sleep(10 * time.Second)
		purged := must.Get(d.purgeHere(ctx, order))(t)
		if purged != (Purged{Conversations: 1}) || d.catalogue.Card(since.ID) == nil {
			t.Errorf("it purged %+v, where only %v had opened", purged, before.ID)
		}
	})
}
