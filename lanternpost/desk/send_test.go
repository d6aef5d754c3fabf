package desk

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// program returns an editor who has a token for the API.
func (o *office) program(name string, admin bool) *client {
	c := o.editor(name, admin)
	o.pass(time.Minute)
	c.login(200, name, passphrase, o.code())
	return c
}

// batch makes a request's body from messages written as "id:text".
func batch(messages ...string) map[string]any {
	var list []map[string]string
	for _, m := range messages {
		id, text, _ := strings.Cut(m, ":")
		list = append(list, map[string]string{"id": id, "text": text})
	}
	return map[string]any{"messages": list}
}

func TestABatchIsTakenInOrderAndEachMessageOnce(t *testing.T) {
	virtual.Test(t, testABatchIsTakenInOrderAndEachMessageOnce)
}

func testABatchIsTakenInOrderAndEachMessageOnce(t *testing.T) {
	o := open(t)
	c := o.program("ada", false)
	s := o.Begin()
	path := "/api/conversations/" + s.ID.String() + "/batch"
	c.want(200, "POST", path, batch("a:one", "b:two"), "[0,1]")
	c.want(200, "POST", path, batch("b:two", "c:three", "c:three"), "[1,2,2]")
	c.want(409, "POST", path, batch("d:four", "a:not one", "e:overtakes"))
	c.want(400, "POST", path, batch("f:five", ":no id"))
	c.want(400, "POST", path, batch("f:five", "g:"))
	c.want(400, "POST", path, batch())
	c.want(400, "POST", path, batch(slices.Repeat([]string{"f:five"}, newsroom.MaxBatch+1)...))

	var texts []string
	for _, e := range must.Get(o.Rooms[0].History(t.Context(), s.ID))(t) {
		texts = append(texts, string(e.Text))
	}
	if want := []string{"one", "two", "three", "four"}; !slices.Equal(texts, want) {
		t.Errorf("the conversation has %q, want %q", texts, want)
	}
}

// The desk that was asked may die before it can add an outcome, so here none does.
func TestABatchsOwnCommitSaysThatItWasTakenInPart(t *testing.T) {
	virtual.Test(t, testABatchsOwnCommitSaysThatItWasTakenInPart)
}

func testABatchsOwnCommitSaysThatItWasTakenInPart(t *testing.T) {
	o := open(t)
	d := o.desks[0]
	line := d.auditLine(event{Action: actionReply, result: result{Outcome: "done"}})
	messages := []newsroom.Message{{ID: "a", Text: []byte("one")}, {ID: "a", Text: []byte("not one")}}
	if _, err := d.room.Submit(t.Context(), o.Begin().ID, messages, line); err != newsroom.ErrIDTaken {
		t.Fatal(err)
	}
	if saved := decoded[event](must.Get(d.node.Get(t.Context(), line.Key))(t).Value); saved.Outcome != "partly" {
		t.Errorf("the line says %+v", saved)
	}
}

func TestEveryAttemptToWriteIsAuditedOnceAndOutlivesItsConversation(t *testing.T) {
	virtual.Test(t, testEveryAttemptToWriteIsAuditedOnceAndOutlivesItsConversation)
}

func testEveryAttemptToWriteIsAuditedOnceAndOutlivesItsConversation(t *testing.T) {
	o := open(t)
	c := o.program("ada", false)
	s := o.Begin()
	api := "/api/conversations/" + s.ID.String()
	write := func(status int, path string, body any) {
		t.Helper()
		o.pass(time.Second)
		c.want(status, "POST", path, body)
	}
	write(200, api+"/messages", map[string]any{"id": "a", "text": "one"})
	write(200, api+"/messages", map[string]any{"id": "a", "text": "one"})
	write(409, api+"/messages", map[string]any{"id": "a", "text": "a guess"})
	write(200, api+"/messages", map[string]any{"id": "n", "text": "aside", "note": true})
	write(200, api+"/batch", batch("b:two", "c:three"))
	must.Succeed(t, o.Rooms[0].Delete(t.Context(), s.ID))
	write(404, api+"/messages", map[string]any{"id": "d", "text": "too late"})

	events, _, err := o.desks[0].events(t.Context(), "")
	must.Succeed(t, err)
	var got []string
	for _, e := range slices.Backward(events) {
		if slices.Equal(e.Conversations, []lanternpost.ID{s.ID}) {
			got = append(got, fmt.Sprintf("%s %s (%s)", e.Editor, e.Action, e.Detail))
		}
	}
	const wrote = "ada wrote to the source ()"
	want := []string{wrote, "ada wrote to the source (" + repeatWords + ")", wrote, "ada added a note ()", "ada wrote to the source (2 messages)", wrote}
	if !slices.Equal(got, want) {
		t.Errorf("the log has %q, want %q", got, want)
	}
}

func TestAVoidedLoginIsRefusedEverywhereOnceThatIsConfirmed(t *testing.T) {
	for name, void := range map[string]func(admin, bo *client){
		"signed out": func(_, bo *client) { bo.want(204, "POST", "/api/logout", nil) },
		"removed":    func(admin, _ *client) { admin.want(200, "POST", "/people", url.Values{"remove": {"bo"}}) },
		"replaced":   func(admin, _ *client) { admin.editor("bo", false) },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			o := open(t)
			admin := o.editor("ada", true)
			bo := o.program("bo", false)
			for range o.desks {
				bo.want(200, "GET", "/api/conversations", nil)
			}
			void(admin, bo)
			for range o.desks {
				bo.want(401, "GET", "/api/conversations", nil)
			}
		})
	}
}

func TestABatchOfTheLongestRepliesIsTakenByAnotherCell(t *testing.T) {
	virtual.Test(t, testABatchOfTheLongestRepliesIsTakenByAnotherCell)
}

func testABatchOfTheLongestRepliesIsTakenByAnotherCell(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", false)
	s := c.BeginIn(1)
	path := "/api/conversations/" + s.ID.String()
	c.at(0)
	ada.await(path, "entries", true)
	var messages []string
	for i := range newsroom.MaxBatch {
		messages = append(messages, string(rune('a'+i))+":"+strings.Repeat("<", lanternpost.MaxText))
	}
	ada.want(200, "POST", path+"/batch", batch(messages...), "14,15]")
}

func TestAScriptMarksAsReadOnlyWhatItWasGiven(t *testing.T) {
	virtual.Test(t, testAScriptMarksAsReadOnlyWhatItWasGiven)
}

func testAScriptMarksAsReadOnlyWhatItWasGiven(t *testing.T) {
	o := open(t)
	ada := o.program("ada", false)
	s := o.Begin()
	path := "/api/conversations/" + s.ID.String()
	s.Say("a tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	ada.want(200, "POST", path+"/batch", batch("a:thanks"))
	s.Say("a later tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	ada.want(200, "POST", path+"/batch", batch("b:go on"))
	for length, unread := range []string{"2", "1", "1", "0"} {
		ada.want(204, "PATCH", path, map[string]any{"read": true, "length": length})
		ada.want(200, "GET", path, nil, `"unread":`+unread)
	}
}

func TestAFloodOfRepliesIsToldWhenToRetry(t *testing.T) {
	virtual.Test(t, testAFloodOfRepliesIsToldWhenToRetry)
}

func testAFloodOfRepliesIsToldWhenToRetry(t *testing.T) {
	var queue atomic.Int64
	o := openIn(t, rig.StartWithQueues(t, func() time.Duration { return time.Duration(queue.Load()) }, newsroom.Config{}))
	c := o.program("ada", false)
	pathOf := func(s *rig.Source) string { return "/api/conversations/" + s.ID.String() + "/messages" }
	light := o.Begin()
	var heavy []*rig.Source
	for range 12 {
		heavy = append(heavy, o.Begin())
	}
	queue.Store(int64(time.Second))
	var floods sync.WaitGroup
	flooding, stop := context.WithCancel(t.Context())
	defer floods.Wait()
	defer stop()
	for _, s := range heavy[1:] {
		floods.Go(func() {
			for ; flooding.Err() == nil; time.Sleep(200 * time.Millisecond) {
				o.Rooms[0].Send(flooding, s.ID, newsroom.Message{Text: []byte("more")})
			}
		})
	}

	taken := 0
	next := func() map[string]string { return map[string]string{"id": fmt.Sprint(taken), "text": "more"} }
	for ; ; taken++ {
		if status, _ := c.do("POST", pathOf(heavy[0]), next()); status == 503 {
			break
		} else if status != 200 || taken > 200 {
			t.Fatalf("reply %d got %d", taken, status)
		}
		time.Sleep(200 * time.Millisecond)
	}
	if seconds, _ := strconv.Atoi(c.header.Get("Retry-After")); seconds < 1 || seconds > 10 {
		t.Errorf("it is to retry after %q", c.header.Get("Retry-After"))
	}
	if history := must.Get(o.Rooms[0].History(t.Context(), heavy[0].ID))(t); len(history) != taken {
		t.Errorf("the conversation has %d entries, where %d were taken", len(history), taken)
	}
	c.want(200, "POST", pathOf(light), next())
	c.want(200, "POST", pathOf(heavy[0]), map[string]any{"id": "note", "text": "a note", "note": true})

	stop()
	queue.Store(0)
	time.Sleep(15 * time.Second)
	for range 20 {
		c.want(200, "POST", pathOf(heavy[0]), next(), fmt.Sprint(taken+1))
		taken++
	}
}

func TestAReplyThatIsCutShortHasItsLineInTheAuditLog(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		o := open(t)
		ada := o.program("ada", true)
		ctx, hangUp := context.WithCancel(ada.context())
		defer hangUp()
		reply := screens.Submission{Target: screens.Target{ID: o.Begin().ID}, Messages: []newsroom.Message{{ID: "a", Text: []byte("one")}}}
		err := perform(ctx, o.desks[0], editors, func(v *visit, s screens.Submission) error {
			hangUp()
			_, err := o.desks[0].send(v, s)
			return err
		}, reply)
		if err == nil {
			t.Fatal("the reply was confirmed")
		}
		ada.wantOutcomes("action=wrote", screens.OutcomeUnknown)
	})
}

func TestRepliesThatAreCutShortInAnOutageHaveTheirLinesOnceItEnds(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const replies = 3 * lateLinesAtOnce
		c := openCells(t, 1, 3)
		ada := c.program("ada", true)
		target := screens.Target{ID: c.Begin().ID}
		v := must.Get(c.all[0].greet(ada.context(), editors))(t)
		c.Stop(1)
		c.Stop(2)
		for i := range replies {
			ctx, cancel := context.WithTimeout(v.ctx, time.Second)
			began := time.Now()
			visit := &visit{ctx: ctx, editor: v.editor}
			_, err := c.all[0].send(visit, screens.Submission{Target: target, Messages: []newsroom.Message{{ID: fmt.Sprint(i), Text: []byte("one")}}})
			if c.all[0].conclude(visit, err) == nil || time.Since(began) > time.Second {
				t.Errorf("reply %d gave %v, after %v", i, err, time.Since(began))
			}
			cancel()
		}
		var back sync.WaitGroup
		back.Go(func() { c.restart(1) })
		back.Go(func() { c.restart(2) })
		back.Wait()
		testnet.Eventually(t, "each has a line", func() bool {
			_, log := ada.do("GET", "/api/audit?action=wrote", nil)
			return strings.Count(log, actionReply) == replies
		})
	})
}
