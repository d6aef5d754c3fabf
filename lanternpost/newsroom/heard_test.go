package newsroom

import (
	"slices"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
)

// A session had three replies, of which one was seen saved. Many returns follow.
func TestASourceCanTellWhichRepliesComeAgainWhateverSessionsCameBetween(t *testing.T) {
	const era = 7
	first := lanternpost.Tally{Era: era, Session: wick.SessionID{1}, Live: 3}
	var h head
	h.Count[lanternpost.FromEditor] = 3
	h.Out.Saved = 1
	session := first.Session
	comeBack := func(want int) {
		t.Helper()
		h.Hearers = (&predecessor{Session: session, Head: &h}).hearers()
		h.Replayed = h.Count[lanternpost.FromEditor]
		session[0]++
		next := lanternpost.Tally{Era: era, Heard: h.heard(era, wick.SessionID{}).Marks}
		if n, known := next.Repeats(first, 3); n != want || !known {
			t.Errorf("session %d is taken to repeat %d, %v", session[0], n, known)
		}
	}
	for range 2 * format.MaxMarks {
		comeBack(2)
	}
	h.Out.Saved = 3
	comeBack(0)
	if len(h.Hearers) > 0 {
		t.Errorf("the head still has %v", h.Hearers)
	}
}

// One session had three replies as they came, and a second had them in its history. Then the head was lost.
func TestASpareKnowsWhichSessionsHadWhichReplies(t *testing.T) {
	const era = 7
	first := lanternpost.Tally{Era: era, Session: wick.SessionID{1}, Live: 3}
	second := lanternpost.Tally{Era: era, Session: wick.SessionID{2}}
	h := head{Stage: live, Replayed: 3, Hearers: []hearer{{first.Session, 0, 3}}}
	h.Count[lanternpost.FromEditor] = 3
	h.Out.Saved = 1
	h = must.Get(decodeHead(h.spare(versionLevel)))(t)
	h.Hearers = (&predecessor{Session: second.Session, Head: &h}).hearers()
	next := lanternpost.Tally{Era: era, Heard: h.heard(era, wick.SessionID{}).Marks}
	for _, earlier := range []lanternpost.Tally{first, second} {
		if n, _ := next.Repeats(earlier, 3); n != 2 {
			t.Errorf("%d of session %d's replies are taken to come again", n, earlier.Session[0])
		}
	}
}

// Or it would pass for one of the same words that the return had brought.
func TestAReplyToAWithheldHistoryIsOfALaterSecondThanItsReturn(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	c := r.tip(secret)
	r.expectCodename(secret, c)
	for range 3 {
		returned := r.now()
		r.edit(c.Session().ID(), func(h *head) {
			h.NoHistory = true
			h.Returned = returned
		})
		position := must.Get(r.Send(r.ctx, secret.ID(), Message{Text: []byte("yes")}))(t)
		if written := must.Get(r.History(r.ctx, secret.ID()))(t)[position].Time; written.Unix() == returned.Unix() {
			t.Errorf("the return is of %v, and the reply of %v", returned, written)
		}
	}
}

// The history may be withheld before that reply is seen saved, as when a restored cell heeds a later choice.
func TestAReturnWithTheWholeHistoryRemembersWhoMayHaveHadAReply(t *testing.T) {
	t.Parallel()
	r := startLoneRoom(t)
	var secret lanternpost.Secret
	c := r.tip(secret)
	r.expectCodename(secret, c)
	c.Close()
	must.Get(r.Send(r.ctx, secret.ID(), Message{Text: []byte("yes")}))(t)
	back := r.dial(secret, true)
	must.Succeed(t, back.WaitReady(r.ctx))
	h := r.awaitStage(back.Session().ID(), live)
	if want := []hearer{{c.Session().ID(), 0, 1}}; !slices.Equal(h.Hearers, want) {
		t.Errorf("the head has %v", h.Hearers)
	}
}

func TestASessionThatHadAReplyInItsHistoryIsMarkedAsSettled(t *testing.T) {
	var h head
	h.NoHistory = true
	var session wick.SessionID
	comeBack := func(unsaved int) wick.SessionID {
		h.Out.Saved = h.Count[lanternpost.FromEditor]
		h.Count[lanternpost.FromEditor] += unsaved
		from := &predecessor{Session: session, Head: &h}
		h.Hearers = from.withSettled(from.hearers())
		h.Replayed = h.Count[lanternpost.FromEditor]
		session[0]++
		return session
	}
	isMarked := func(mark uint64) bool {
		marks := h.heard(1, session).Marks
		return slices.Contains(marks[:], mark)
	}
	first := comeBack(1)
	for range 2 * format.MaxMarks {
		comeBack(0)
	}
	comeBack(1)
	if !isMarked(format.SettledMark(first, session)) {
		t.Errorf("the head has only %v", h.Hearers)
	}
	for range 2 * format.MaxMarks {
		last := session
		comeBack(1)
		if !isMarked(format.Mark(last, 0)) || isMarked(format.SettledMark(last, session)) {
			t.Fatalf("the last session, which may have had a reply, is not told so: %v", h.Hearers)
		}
	}
}
