package newsroom

import (
	"context"
	"errors"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/service/limits"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
)

// dial is open, without waiting for what comes of it.
func (r *loneRoom) dial(secret lanternpost.Secret, returning bool) *lanternpost.Conversation {
	c := must.Get(lanternpost.Open(r.ctx, r.service.Address, lanternpost.Config{Wick: r.service.Source(), Secret: secret, Return: returning}))(r.t)
	r.t.Cleanup(func() { c.Close() })
	return c
}

// tip begins a conversation, and returns once its first message is acknowledged or its session is over.
func (r *loneRoom) tip(secret lanternpost.Secret) *lanternpost.Conversation {
	c := r.dial(secret, false)
	c.Send(r.ctx, "", []byte("tip"))
	c.WaitSent(r.ctx)
	return c
}

// expectCodename fails unless the codename comes to lead to a session, with its tip.
func (r *loneRoom) expectCodename(secret lanternpost.Secret, c *lanternpost.Conversation) {
	r.t.Helper()
	testnet.Eventually(r.t, "the beginning to be settled", func() bool {
		v, err := r.Look(r.ctx, secret.ID())
		return err == nil && v.Session == c.Session().ID() || c.Session().Err() != nil
	})
	must.Succeed(r.t, c.Session().Err())
	if got := initials(must.Get(r.History(r.ctx, secret.ID()))(r.t)); got != "t" {
		r.t.Errorf("the codename leads to %q", got)
	}
}

// edit changes a session's head, and starts no job.
func (r *loneRoom) edit(session wick.SessionID, change func(*head)) {
	const method intake.SessionMethod[none, none] = "test.edit"
	method.Serve(r.node, func(tx *wick.Tx, _ none) (none, error) {
		h, err := decodeHead(tx.Get(ledger.Head))
		change(&h)
		tx.Put(ledger.Head, encode(h.fields))
		return none{}, err
	})
	must.Get(method.Ask(r.ctx, r.node, session, none{}))(r.t)
}

// holdJobs keeps sessions from being settled, as a slow disk or a long queue does.
func (r *loneRoom) holdJobs() (release func()) {
	for range maxSettling {
		r.settling <- struct{}{}
	}
	return func() {
		for range maxSettling {
			<-r.settling
		}
	}
}

func (r *loneRoom) awaitStage(session wick.SessionID, wanted stage) (h head) {
	testnet.Eventually(r.t, "the session's next stage", func() bool {
		h = must.Get(r.savedHead(r.ctx, session))(r.t)
		return h.Stage == wanted
	})
	return h
}

// No fence guards a line. So a job that ran before its step was saved could name a session that has no head.
func TestNoJobStartsForAStepThatIsNotSaved(t *testing.T) {
	t.Parallel()
	ctx := testservice.Context(t)
	n, service := startWithHandlerPutOff(t)
	session := must.Get(service.Dial(service.Source()))(t)
	chat := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
	must.Get(chat.Write(format.Encode(format.Hello{})))(t)
	must.Succeed(t, chat.WaitSaved(ctx))

	const method intake.SessionMethod[none, none] = "test.undone"
	method.Serve(n.node, func(tx *wick.Tx, _ none) (none, error) {
		return none{}, errors.Join(n.step(tx, nil), errors.New("the step is undone"))
	})
	method.Ask(ctx, n.node, session.ID(), none{})
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.jobs) > 0 {
		t.Error("a job was asked for")
	}
}

// A crash between the last two steps of a deletion leaves the first, and a return that met a deletion the second.
func TestAPlaceWithNoConversationKeepsNoCodename(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	gone := lanternpost.Secret{1}
	must.Succeed(t, r.startLine(r.ctx, gone.ID(), wick.SessionID{1}))
	r.expectCodename(gone, r.tip(gone))

	unknown := lanternpost.Secret{2}
	back := r.dial(unknown, true)
	r.awaitStage(back.Session().ID(), turnedAway)
	back.Close()
	must.Succeed(t, r.startLine(r.ctx, unknown.ID(), back.Session().ID()))
	r.expectCodename(unknown, r.tip(unknown))
}

func TestABeginningWaitsForADeletion(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	first := r.tip(secret)
	r.expectCodename(secret, first)
	release := r.holdJobs()
	must.Succeed(t, callDelete.tell(r.ctx, r.Newsroom, first.Session().ID(), asking[deletion]{ID: secret.ID()}))
	second := r.tip(secret)
	r.settle(r.ctx, second.Session().ID())
	release()
	r.expectCodename(secret, second)
}

// Its source was told that the codename is unknown, and began again. The hello of the first try came in between.
func TestABeginningThatWasGivenUpKeepsNoCodename(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	r.open(secret, false).Close()
	r.expectCodename(secret, r.tip(secret))
}

func TestAConversationThatIsNoLongerBlankDoesNotGiveWay(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	c := r.tip(secret)
	r.expectCodename(secret, c)
	if err := callGiveWay.tell(r.ctx, r.Newsroom, c.Session().ID(), secret.ID()); err != errMoved {
		t.Errorf("it gives %v", err)
	}
}

// A tip is acknowledged before its session is put in a line, and a return's job may run before that one does.
func TestNoCodenameIsUnknownWhileItsBeginningWaits(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	release := r.holdJobs()
	r.tip(secret).Close()
	back := r.dial(secret, true)
	r.awaitStage(back.Session().ID(), joining)
	testnet.Eventually(t, "the node to hear of the return", func() bool { return !r.Loiterers()[back.Session().ID()].IsZero() })
	r.settle(r.ctx, back.Session().ID())
	if found, err := r.claimHere(r.ctx, secret.ID()); found == nil && err == nil {
		t.Error("another cell would be told that this one has nothing")
	}
	release()
	must.Succeed(t, back.WaitReady(r.ctx))
	if got := initials(must.Get(back.History(r.ctx))(t)); got != "t" {
		t.Errorf("the return brings %q", got)
	}
}

// startLaggingRoom returns a room whose catalogue is whole, and hears of nothing more, and a secret whose tip waits there for its job.
func startLaggingRoom(t *testing.T) (r *loneRoom, secret lanternpost.Secret, release func()) {
	r = &loneRoom{t: t, ctx: testservice.Context(t), service: testservice.New(t, testnet.Options{}, intake.Config{})}
	r.Newsroom = must.Get(Open(r.ctx, Config{Intake: r.service.Configs[0]}))(t)
	t.Cleanup(func() { r.Close() })
	r.catalogue.noteWhole()
	release = r.holdJobs()
	r.tip(secret).Close()
	return r, secret, release
}

func TestANodeWhoseCatalogueLagsTellsNoReturnThatItIsUnknown(t *testing.T) {
	t.Parallel()
	r, secret, release := startLaggingRoom(t)
	back := r.dial(secret, true)
	r.awaitStage(back.Session().ID(), joining)
	r.settle(r.ctx, back.Session().ID())
	release()
	must.Succeed(t, back.WaitReady(r.ctx))
}

func TestANodeWhoseCatalogueLagsTellsNoOtherCellThatItHasNothing(t *testing.T) {
	t.Parallel()
	r, secret, release := startLaggingRoom(t)
	defer release()
	if found, err := r.claimHere(r.ctx, secret.ID()); found == nil && err == nil {
		t.Error("it says so, though it has acknowledged a tip")
	}
}

// The source gave a return up, and then opened the session that it uses. The nodes' clocks may say otherwise.
func TestAReturnThatWasGivenUpAMomentAgoEndsNoLiveSession(t *testing.T) {
	t.Parallel()
	for _, later := range []time.Duration{time.Second, -time.Second, -10 * time.Minute, 10 * time.Minute} {
		t.Run(later.String(), func(t *testing.T) {
			t.Parallel()
			r := startLoneRoom(t)
			late := must.Get(r.service.Dial(r.service.Source()))(t)
			inUse := r.rawChat(format.Hello{}).Session()
			release := r.holdJobs()
			defer release()
			must.Get(must.Get(late.OpenStream(r.ctx, wick.Interactive))(t).Write(format.Encode(format.Hello{Return: true})))(t)
			accepted := r.awaitStage(late.ID(), joining).Accepted
			late.Close()
			r.edit(inUse.ID(), func(h *head) { h.Accepted = accepted.Add(later) })
			for range 3 {
				must.Succeed(t, r.settle(r.ctx, late.ID()))
			}
			if v := must.Get(r.Look(r.ctx, format.Hello{}.ID()))(t); v.Session != inUse.ID() || v.Over {
				t.Errorf("the session in use has lost its conversation: %+v", v.Summary)
			}
		})
	}
}

// The source answered while another session had the conversation. It gave up before its job went on, and returned again.
func TestAnAnswerToAHailEndsNoSessionThatOpenedAfterIt(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	r.expectCodename(secret, r.tip(secret))
	release := r.holdJobs()
	defer release()
	answer := func() *lanternpost.Conversation {
		c := r.dial(secret, true)
		r.awaitStage(c.Session().ID(), joining)
		l := must.Get(r.line(r.ctx, secret.ID()))(t)
		testnet.Eventually(t, "its answer", func() bool { return must.Get(r.isThere(r.ctx, c.Session().ID(), l))(t) })
		return c
	}
	givenUp := answer()
	givenUp.Close()
	inUse := answer()
	must.Succeed(t, r.settle(r.ctx, inUse.Session().ID()))
	must.Succeed(t, r.settle(r.ctx, inUse.Session().ID()))
	r.edit(inUse.Session().ID(), func(h *head) { h.Accepted = h.Accepted.Add(-time.Hour) })
	must.Succeed(t, r.settle(r.ctx, givenUp.Session().ID()))
	if v := must.Get(r.Look(r.ctx, secret.ID()))(t); v.Session != inUse.Session().ID() || v.Over {
		t.Errorf("the session in use has lost its conversation: %+v", v.Summary)
	}
}

// A full line begins 900,000 conversations a day, and nothing is deleted by default. This counts only their heads.
func TestAMonthOfAFullLineFitsTheDefaultSpool(t *testing.T) {
	t.Parallel()
	if known.Bug(t, 418) {
		return
	}
	const month = 30 * 900_000
	r, _ := startArchivingRoom(t)
	c := r.open(lanternpost.Secret{}, false)
	must.Get(c.Send(r.ctx, "", make([]byte, leastFold)))(t)
	must.Succeed(t, c.End(r.ctx))
	var h head
	testnet.Eventually(t, "it is over and folded", func() bool {
		h, _ = r.savedHead(r.ctx, c.Session().ID())
		return h.Over && h.folded() > 0
	})
	if kept := int64(len(encode(h.fields))); kept*month > limits.DefaultCap {
		t.Errorf("a conversation keeps %d bytes in the spool for good", kept)
	}
}

// A salvage has lost a line, and the node has started and has yet to read its catalogue.
func TestALostLineIsNotTakenForAnUnusedCodename(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	first := r.tip(secret)
	r.expectCodename(secret, first)
	must.Succeed(t, r.leave(r.ctx, secret.ID(), first.Session().ID()))
	r.Close()
	r.Newsroom = must.Get(Open(r.ctx, Config{Intake: r.service.Configs[0], Watched: true}))(t)

	second := r.tip(secret).Session()
	r.settle(r.ctx, second.ID())
	briefly, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	if v, err := r.Look(briefly, secret.ID()); err == nil || err == ErrNotFound {
		t.Errorf("an editor is given %v, %v", v, err)
	}
	go r.Watch(r.ctx)
	testnet.Eventually(t, "the second beginning to be set apart", func() bool { return second.Err() != nil })
	r.expectCodename(secret, first)
}

// A node that starts while most authorities are down goes by its own clock, and stamps its sessions with that.
func TestAClockThatWasAheadKeepsNoReturnOut(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	first := r.tip(secret)
	r.expectCodename(secret, first)
	r.edit(first.Session().ID(), func(h *head) { h.Accepted = h.Accepted.Add(10 * time.Minute) })
	must.Succeed(t, r.dial(secret, true).WaitReady(r.ctx))
}

// If they did, each message would in the end be a segment of its own, until the head was too large to save.
func TestReturnsDoNotCountTowardsAFullFold(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	first := r.tip(secret)
	r.expectCodename(secret, first)
	r.edit(first.Session().ID(), func(h *head) { h.Unfolded = fullFold - 1 })
	h := r.awaitStage(r.open(secret, true).Session().ID(), live)
	if _, now := h.worthFolding(); now {
		t.Errorf("it counts %d bytes", h.Unfolded)
	}
}

// A pausingContext stands for a node that is paused as a request reads a record.
type pausingContext struct {
	context.Context
	pause func()
}

func (c pausingContext) look() {
	if strings.Contains(string(debug.Stack()), "intake.(*Node).Record(") {
		c.pause()
	}
}

func (c pausingContext) Value(key any) any {
	c.look()
	return c.Context.Value(key)
}

// The request has found the session that has the conversation, and a return then takes its records.
func TestADocumentThatAReturnHasTakenIsNotCalledDeleted(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	first := r.open(secret, false)
	must.Get(first.Upload(r.ctx, "", "minutes", strings.NewReader("secret")))(t)
	must.Succeed(t, first.WaitSent(r.ctx))
	testnet.Eventually(t, "it is listed", func() bool { return r.catalogue.Card(secret.ID()) != nil })
	paused := false
	comeBack := sync.OnceFunc(func() {
		paused = true
		r.open(secret, true)
		r.awaitStage(first.Session().ID(), absent)
	})
	if _, _, err := r.Document(pausingContext{r.ctx, comeBack}, secret.ID(), 0); err != nil || !paused {
		t.Errorf("it gives %v, and was paused: %v", err, paused)
	}
}

// The node dies with a tip acknowledged and its job not yet run, and the source is not heard from again.
func TestATipWhoseBeginningWasCutShortIsFoundAfterARestart(t *testing.T) {
	t.Parallel()
	r, secret, _ := startLaggingRoom(t)
	r.Close()
	r.Newsroom = must.Get(Open(r.ctx, Config{Intake: r.service.Configs[0], Watched: true}))(t)
	go r.Watch(r.ctx)
	if got := initials(must.Get(r.History(r.ctx, secret.ID()))(t)); got != "t" {
		t.Errorf("the codename leads to %q", got)
	}
}
