package newsroom

import (
	"errors"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/limits"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

// dial is open, without waiting for what comes of it.
func (r *loneRoom) dial(secret lanternpost.Secret, returning bool) *lanternpost.Conversation {
	c := must.Get(lanternpost.Open(r.ctx, r.service.Address, lanternpost.Config{Wick: r.service.Source(), Secret: secret, Return: returning}))(r.t)
	r.t.Cleanup(func() { c.Close() })
	return c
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

// tip begins a conversation, and returns once its first message is saved.
func (r *loneRoom) tip(secret lanternpost.Secret) *lanternpost.Conversation {
	c := r.dial(secret, false)
	must.Get(c.Send(r.ctx, "", []byte("tip")))(r.t)
	must.Succeed(r.t, c.WaitSent(r.ctx))
	return c
}

// expectCodename fails unless the codename leads to a source's conversation, with its session and its tip.
func (r *loneRoom) expectCodename(secret lanternpost.Secret, c *lanternpost.Conversation) {
	r.t.Helper()
	v := must.Get(r.Look(r.ctx, must.Get(r.Find(r.ctx, secret.ID()))(r.t)))(r.t)
	if got := initials(must.Get(r.History(r.ctx, v.ID))(r.t)); got != "t" || v.ID != c.ID() || v.Session != c.Session().ID() || v.Over {
		r.t.Errorf("the codename leads to %q, in %+v", got, v)
	}
}

// point sets a name's pointer, as a crash or a salvage may leave it.
func (r *loneRoom) point(name lanternpost.ID, box wick.SessionID) {
	must.Succeed(r.t, r.repoint(r.ctx, must.Get(r.pointer(r.ctx, name))(r.t), box))
}

// awaitVisit waits until a return's visit is as it is wanted.
func (r *loneRoom) awaitVisit(session wick.SessionID, wanted func(*conversation.Visit) bool) {
	testnet.Eventually(r.t, "the visit to move on", func() bool {
		v := conversation.DecodeVisit(must.Get(r.node.Record(r.ctx, session, conversation.VisitKey))(r.t))
		return v != nil && v.Stage == conversation.Returning && wanted(v)
	})
}

func anyVisit(*conversation.Visit) bool { return true }

// awaitClaiming returns the box of a beginning whose job has yet to run.
func (r *loneRoom) awaitClaiming() (box wick.SessionID) {
	testnet.Eventually(r.t, "a beginning", func() bool {
		must.Succeed(r.t, r.readTable(r.ctx, conversation.HeadKey, func(record intake.Record) {
			if h, _ := conversation.DecodeHead(record.Value); h.Stage == conversation.Claiming {
				box = record.Session
			}
		}))
		return box != wick.SessionID{}
	})
	return box
}

// No fence guards a pointer. So a job that ran before its step was saved could name a box that has no head.
func TestNoJobStartsForAStepThatIsNotSaved(t *testing.T) {
	virtual.Test(t, testNoJobStartsForAStepThatIsNotSaved)
}

func testNoJobStartsForAStepThatIsNotSaved(t *testing.T) {
	ctx := testservice.Context(t)
	n, service := startWithHandlerPutOff(t)
	session := must.Get(service.Dial(service.Source()))(t)
	chat := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
	must.Get(chat.Write(format.Encode(format.Hello{})))(t)
	must.Succeed(t, chat.WaitSaved(ctx))

	const method intake.SessionMethod[none, none] = "test.undone"
	method.Serve(n.node, func(tx *wick.Tx, _ none) (none, error) {
		return none{}, errors.Join(n.handle(tx), errors.New("the step is undone"))
	})
	method.Ask(ctx, n.node, session.ID(), none{})
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.jobs) > 0 {
		t.Error("a job was asked for")
	}
}

func TestAPointerWithNoConversationKeepsNoCodename(t *testing.T) {
	virtual.Test(t, testAPointerWithNoConversationKeepsNoCodename)
}

func testAPointerWithNoConversationKeepsNoCodename(t *testing.T) {
	r := startLoneRoom(t)
	other := r.tip(lanternpost.Secret{9})
	for i, box := range []wick.SessionID{{1}, boxOf(other)} {
		secret := lanternpost.Secret{byte(i)}
		r.point(secret.ID(), box)
		if err := r.dial(secret, true).WaitReady(r.ctx); !errors.Is(err, lanternpost.ErrUnknown) {
			t.Errorf("a return gives %v", err)
		}
		r.expectCodename(secret, r.tip(secret))
	}
	r.expectCodename(lanternpost.Secret{9}, other)
}

func TestADeletionThatEndsLateLeavesTheCodenameToANewConversation(t *testing.T) {
	virtual.Test(t, testADeletionThatEndsLateLeavesTheCodenameToANewConversation)
}

func testADeletionThatEndsLateLeavesTheCodenameToANewConversation(t *testing.T) {
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	first := r.tip(secret)
	release := r.holdJobs()
	must.Succeed(t, callDelete.tell(r.ctx, r.Newsroom, boxOf(first), about(r.ctx, r.Newsroom, first.ID(), conversation.Deletion{})))
	second := r.dial(secret, false)
	must.Get(second.Send(r.ctx, "", []byte("tip")))(t)
	must.Succeed(t, r.settle(r.ctx, r.awaitClaiming()))
	must.Succeed(t, errors.Join(second.WaitSent(r.ctx), r.settle(r.ctx, boxOf(first))))
	release()
	r.expectCodename(secret, second)
}

// The hello of a first try came, though its source had given it up.
func TestABeginningThatWasGivenUpIsTakenUpByTheNext(t *testing.T) {
	virtual.Test(t, testABeginningThatWasGivenUpIsTakenUpByTheNext)
}

func testABeginningThatWasGivenUpIsTakenUpByTheNext(t *testing.T) {
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	r.open(secret, false).Close()
	r.expectCodename(secret, r.tip(secret))
}

// Until then the codename is unknown, and a return would be told so.
func TestNoTipIsCalledSavedBeforeItsCodenameLeadsToIt(t *testing.T) {
	virtual.Test(t, testNoTipIsCalledSavedBeforeItsCodenameLeadsToIt)
}

func testNoTipIsCalledSavedBeforeItsCodenameLeadsToIt(t *testing.T) {
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	release := r.holdJobs()
	c := r.dial(secret, false)
	must.Get(c.Send(r.ctx, "", []byte("tip")))(t)
	testnet.Eventually(t, "it is acknowledged", func() bool {
		chat := c.Session().Status().Streams[0]
		return chat.Saved == chat.Written
	})
	if e := must.Get(c.History(r.ctx))(t)[0]; e.Delivery == wick.DeliverySaved {
		t.Error("it is shown as saved")
	}
	release()
	must.Succeed(t, c.WaitSent(r.ctx))
	r.expectCodename(secret, c)
}

// The job has written the pointer, and its node is paused.
func TestAReturnFinishesABeginningThatHasItsPointer(t *testing.T) {
	virtual.Test(t, testAReturnFinishesABeginningThatHasItsPointer)
}

func testAReturnFinishesABeginningThatHasItsPointer(t *testing.T) {
	r := startLoneRoom(t)
	defer r.holdJobs()()
	first := r.rawHello(format.Hello{})
	must.Get(first.Write(message(1, "tip")))(t)
	must.Succeed(t, first.WaitSaved(r.ctx))
	r.point(format.Hello{}.LookupKey(), r.awaitClaiming())
	if got := initials(must.Get(r.History(r.ctx, r.rawID()))(t)); got != "t" {
		t.Errorf("the codename leads to %q", got)
	}
}

// The node dies with a tip acknowledged and its job not yet run, and the source is not heard from again.
func TestATipWhoseBeginningWasCutShortIsFoundAfterARestart(t *testing.T) {
	virtual.Test(t, testATipWhoseBeginningWasCutShortIsFoundAfterARestart)
}

func testATipWhoseBeginningWasCutShortIsFoundAfterARestart(t *testing.T) {
	r := startLoneRoom(t)
	r.holdJobs()
	chat := r.rawHello(format.Hello{})
	must.Get(chat.Write(message(1, "tip")))(t)
	must.Succeed(t, chat.WaitSaved(r.ctx))
	chat.Session().Close()
	r.Close()
	r.startOn(r.cfg.Archive)
	testnet.Eventually(t, "it is filed", func() bool {
		id, _ := r.Find(r.ctx, format.Hello{}.LookupKey())
		history, _ := r.History(r.ctx, id)
		return initials(history) == "t"
	})
}

// A job has read a head, and is paused. By the time that it wakes, the conversation is void.
func TestALateClaimLeavesNoPointerToAVoidConversation(t *testing.T) {
	virtual.Test(t, testALateClaimLeavesNoPointerToAVoidConversation)
}

func testALateClaimLeavesNoPointerToAVoidConversation(t *testing.T) {
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	c := r.tip(secret)
	must.Succeed(t, c.Void(r.ctx))
	testnet.Eventually(t, "the head forgets its codename", func() bool { return must.Get(r.savedHead(r.ctx, boxOf(c)))(t).Lookup == lanternpost.ID{} })
	must.Succeed(t, r.claim(r.ctx, boxOf(c), secret.ID(), false))
	if p := must.Get(r.pointer(r.ctx, secret.ID()))(t); p.exists() {
		t.Errorf("the codename has a pointer to %v", p.Box)
	}
}

// The source gave a return up, and then opened the session that it uses.
func TestAReturnThatWasGivenUpEndsNoLiveSession(t *testing.T) {
	virtual.Test(t, testAReturnThatWasGivenUpEndsNoLiveSession)
}

func testAReturnThatWasGivenUpEndsNoLiveSession(t *testing.T) {
	r := startLoneRoom(t)
	inUse := r.rawChat(format.Hello{}).Session()
	defer r.holdJobs()()
	late := r.rawHello(format.Hello{Return: true}).Session()
	r.awaitVisit(late.ID(), anyVisit)
	late.Close()
	for range 3 {
		must.Succeed(t, r.admit(r.ctx, late.ID()))
	}
	if v := must.Get(r.Look(r.ctx, r.rawID()))(t); v.Session != inUse.ID() || v.Over {
		t.Errorf("the session in use has lost its conversation: %+v", v.Summary)
	}
}

// The source answered while another session had the conversation. It gave up before its job went on, and returned again.
func TestAnAnswerToAProbeEndsNoSessionThatOpenedAfterIt(t *testing.T) {
	virtual.Test(t, testAnAnswerToAProbeEndsNoSessionThatOpenedAfterIt)
}

func testAnAnswerToAProbeEndsNoSessionThatOpenedAfterIt(t *testing.T) {
	r := startLoneRoom(t)
	first := r.rawChat(format.Hello{}).Session().ID()
	id := r.rawID()
	defer r.holdJobs()()
	answer := func() *wick.Session {
		session := r.rawHello(format.Hello{Return: true}).Session()
		r.awaitVisit(session.ID(), anyVisit)
		must.Succeed(t, r.admit(r.ctx, session.ID()))
		r.awaitVisit(session.ID(), func(v *conversation.Visit) bool { return v.Behind == first && v.Probe == 0 })
		return session
	}
	givenUp := answer()
	givenUp.Close()
	inUse := answer()
	must.Succeed(t, r.admit(r.ctx, inUse.ID()))
	must.Succeed(t, r.admit(r.ctx, givenUp.ID()))
	if r.takeOver(r.ctx, givenUp.ID(), wick.SessionID(id), yielding{format.Hello{}.LookupKey(), first}) == nil {
		t.Error("a job that was paused takes the conversation")
	}
	if v := must.Get(r.Look(r.ctx, id))(t); v.Session != inUse.ID() || v.Over {
		t.Errorf("the session in use has lost its conversation: %+v", v.Summary)
	}
}

// The node dies between the two commits of a return.
func TestAConversationWhoseSessionHasYieldedIsWholeAndCanBeReturnedTo(t *testing.T) {
	virtual.Test(t, testAConversationWhoseSessionHasYieldedIsWholeAndCanBeReturnedTo)
}

func testAConversationWhoseSessionHasYieldedIsWholeAndCanBeReturnedTo(t *testing.T) {
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	c := r.tip(secret)
	must.Succeed(t, callYield.tell(r.ctx, r.Newsroom, boxOf(c), yielding{secret.ID(), c.Session().ID()}))
	r.Close()
	r.startOn(r.cfg.Archive)
	must.Get(r.Send(r.ctx, c.ID(), Message{Text: []byte("reply")}))(t)
	if got := initials(must.Get(r.open(secret, true).History(r.ctx))(t)); got != "tr" {
		t.Errorf("a return brings %q", got)
	}
}

// A full line begins 900,000 conversations a day, and nothing is deleted by default. This counts only their heads.
func TestAMonthOfAFullLineFitsTheDefaultSpool(t *testing.T) {
	virtual.Test(t, testAMonthOfAFullLineFitsTheDefaultSpool)
}

func testAMonthOfAFullLineFitsTheDefaultSpool(t *testing.T) {
	if known.Bug(t, "418", "in the spool for good") {
		return
	}
	const month = 30 * 900_000
	r, _ := startArchivingRoom(t)
	c := r.open(lanternpost.Secret{}, false)
	must.Get(c.Send(r.ctx, "", make([]byte, leastFold)))(t)
	must.Succeed(t, c.End(r.ctx))
	var h head
	testnet.Eventually(t, "it is over and folded", func() bool {
		h, _ = r.savedHead(r.ctx, boxOf(c))
		return h.Over && h.Folded() > 0
	})
	if kept := int64(len(h.Encode())); kept*month > limits.DefaultCap {
		t.Errorf("a conversation keeps %d bytes in the spool for good", kept)
	}
}

// If they did, each message would in the end be a segment of its own, until the head was too large to save.
func TestReturnsDoNotCountTowardsAFullFold(t *testing.T) {
	virtual.Test(t, testReturnsDoNotCountTowardsAFullFold)
}

func testReturnsDoNotCountTowardsAFullFold(t *testing.T) {
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	box := boxOf(r.tip(secret))
	r.open(secret, true)
	before := must.Get(r.savedHead(r.ctx, box))(t).Unfolded
	r.open(secret, true)
	if after := must.Get(r.savedHead(r.ctx, box))(t).Unfolded; after != before {
		t.Errorf("it counts %d bytes, and then %d", before, after)
	}
}

// Its source may have gone on, and voided the codename.
func TestABeginningThatARestoreBringsBackUnclaimedGetsNoCodename(t *testing.T) {
	virtual.Test(t, testABeginningThatARestoreBringsBackUnclaimedGetsNoCodename)
}

func testABeginningThatARestoreBringsBackUnclaimedGetsNoCodename(t *testing.T) {
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	release := r.holdJobs()
	c := r.dial(secret, false)
	must.Get(c.Send(r.ctx, "", []byte("tip")))(t)
	box := r.awaitClaiming()
	const method intake.SessionMethod[none, none] = "test.restore"
	method.Serve(r.node, func(tx *wick.Tx, _ none) (none, error) {
		h, err := conversation.DecodeHead(tx.Get(conversation.HeadKey))
		h.Era++
		tx.Put(conversation.HeadKey, h.Encode())
		return none{}, err
	})
	must.Get(method.Ask(r.ctx, r.node, box, none{}))(t)
	release()
	if err := c.WaitReady(r.ctx); !errors.Is(err, wick.ErrFailed) {
		t.Errorf("the beginning gives %v", err)
	}
	if err := r.dial(secret, true).WaitReady(r.ctx); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("a return gives %v", err)
	}
}
