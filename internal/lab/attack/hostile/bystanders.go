package hostile

// This file is the honest side of a trial.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/newsroom"
)

const (
	// staffSize is enough editors for one to have an unused code every few seconds.
	staffSize = 4
	// One newcomer in documentShare sends a document, of the scenarios' median size.
	documentShare = 10
	documentSize  = 200_000
	// So does an answered source, after one message in answeredDocumentShare.
	answeredDocumentShare = 500
	// An editor searches for one newcomer's tip in searchShare.
	searchShare = 10
	// givesUpAfter is when an honest source that is kept waiting becomes an error.
	givesUpAfter = 3 * time.Minute
)

// tipWord fills an honest tip, and nothing of the attacker's.
const tipWord = "tip "

// bystanders are the honest sources and editors of a trial.
type bystanders struct {
	*troupe
	visitors  sync.WaitGroup // all that must be over before the purge
	uploaders sync.WaitGroup // which may have to wait for it

	writer  *editor   // writes every message
	staff   []*editor // do the chores
	sources []*lanternpost.Conversation
	ids     []lanternpost.ID
	honest  sync.Map // has the ID of every honest conversation whose tip has been saved
	owed    atomic.Int64
	arrived atomic.Int64            // newcomers
	gone    chan lanternpost.Secret // of newcomers who have left, and may return

	// The trial's lock guards these.
	due      map[string]dueMessage // by its text
	reported int                   // how many replies the progress has covered
}

// A dueMessage is an editor's message that its source has yet to save.
type dueMessage struct {
	at    time.Time
	waits *[]float64
}

// gather signs the editors in, and has each honest source leave a tip.
func (s *trial) gather() {
	s.bystanders = &bystanders{
		troupe: newTroupe(s.t), due: map[string]dueMessage{}, gone: make(chan lanternpost.Secret, 1<<16),
		sources: make([]*lanternpost.Conversation, s.Honest), ids: make([]lanternpost.ID, s.Honest),
	}
	s.writer = s.enrol(s.ctx, "writer")
	must.Succeed(s.t, s.writer.signIn(s.ctx))
	for i := range staffSize {
		s.staff = append(s.staff, s.enrol(s.ctx, fmt.Sprint("editor-", i)))
	}
	errs := make([]error, s.Honest)
	var dials sync.WaitGroup
	for i := range s.sources {
		cfg := lanternpost.Config{Secret: newSecret()}
		cfg.Events.Received = func(e lanternpost.Entry) { s.received(i, string(e.Text)) }
		dials.Go(func() { s.sources[i], errs[i] = s.leaveTip(cfg) })
		time.Sleep(openEvery)
	}
	dials.Wait()
	s.t.Cleanup(func() {
		for _, c := range slices.DeleteFunc(s.sources, func(c *lanternpost.Conversation) bool { return c == nil }) {
			dials.Go(func() { c.Close() })
		}
		dials.Wait()
	})
	must.Succeed(s.t, errors.Join(errs...))
	for i, c := range s.sources {
		s.ids[i] = c.ID()
	}
	time.Sleep(settleFor * s.Trial.Network.Hold)
}

// leaveTip begins a conversation, and returns once the newsroom has saved its first message.
func (s *trial) leaveTip(cfg lanternpost.Config) (*lanternpost.Conversation, error) {
	ctx, cancel := context.WithTimeout(s.ctx, givesUpAfter)
	defer cancel()
	c, err := s.open(ctx, cfg)
	if err != nil {
		return nil, err
	}
	_, err = c.Send(ctx, "", append(bytes.Repeat([]byte(tipWord), 500), keyword(cfg.Secret)...))
	if err == nil {
		err = c.WaitSent(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	s.honest.Store(c.ID(), true)
	return c, nil
}

// converse has editors write for a while, on a clock that waits for nobody.
func (s *trial) converse(length time.Duration, waits *[]float64) {
	end := time.Now().Add(length)
	for at := time.Now(); at.Before(end); at = at.Add(mixnet.DrawHold(time.Second / time.Duration(s.Messages))) {
		time.Sleep(time.Until(at))
		text := fmt.Sprintf("%x", noise(messageSize/2))
		s.mu.Lock()
		s.due[text] = dueMessage{at, waits}
		s.mu.Unlock()
		s.owed.Add(1)
		s.Go(func() {
			s.complain("an editor could not write", s.writer.write(s.ctx, s.ids[mixnet.Rand.IntN(s.Honest)], text))
		})
	}
}

func (s *trial) complain(what string, err error) {
	if err != nil && s.ctx.Err() == nil {
		s.t.Error(what, ": ", err)
	}
}

// received notes the wait for an editor's message, and answers it.
func (s *trial) received(source int, text string) {
	s.mu.Lock()
	due := s.due[text]
	delete(s.due, text)
	s.mu.Unlock()
	s.note(due.waits, due.at)
	s.Go(func() {
		_, err := s.sources[source].Send(s.ctx, "", []byte(text))
		s.complain("an honest source could not answer", err)
		s.owed.Add(-1)
		if s.Thorough && mixnet.Rand.IntN(answeredDocumentShare) == 0 {
			s.uploaders.Go(func() { s.sendDocument(s.sources[source], &s.result.AnsweredUpload) })
		}
	})
}

func (s *trial) awaitReplies() {
	testnet.Eventually(s.t, "every editor's message", func() bool { return s.owed.Load() == 0 })
}

// everyUntil starts fn again and again, and waits for none before the next.
func (s *trial) everyUntil(end time.Time, fn func()) {
	for ; time.Now().Before(end); time.Sleep(s.Every) {
		s.visitors.Go(fn)
	}
}

// welcome has newcomers arrive for a while, and waits for them.
func (s *trial) welcome(length time.Duration, waits *[]float64) {
	s.everyUntil(time.Now().Add(length), func() { s.newcomer(waits) })
	s.visitors.Wait()
}

// newcomer leaves a tip, which an editor labels. It then sends a document, or goes away.
func (s *trial) newcomer(waits *[]float64) {
	start := time.Now()
	secret := newSecret()
	c, err := s.leaveTip(lanternpost.Config{Secret: secret})
	if err != nil {
		s.complain("a new source did not get in", err)
		return
	}
	s.note(waits, start)
	id := c.ID()
	err = newsroom.ErrNotFound
	for ; err == newsroom.ErrNotFound && time.Since(start) < givesUpAfter; time.Sleep(time.Second / 4) {
		err = s.call(s.ctx, s.writer.token, http.MethodPatch, "/api/conversations/"+id.String(), map[string]string{"label": "real"}, nil)
	}
	s.complain("an editor could not label a new tip", err)
	if s.Thorough && mixnet.Rand.IntN(searchShare) == 0 {
		s.visitors.Go(func() { s.search(secret, id) })
	}
	if s.arrived.Add(1)%documentShare == 1 {
		s.uploaders.Go(func() {
			s.sendDocument(c, &s.result.Documents)
			c.Close()
		})
		return
	}
	c.Close()
	s.gone <- secret
}

// keyword returns a word that only one source's tip has.
func keyword(secret lanternpost.Secret) string { return fmt.Sprintf("w%x", secret[:6]) }

// search looks for a tip that has been saved. It must be found, or the answer must say that it is not whole.
func (s *trial) search(secret lanternpost.Secret, id lanternpost.ID) {
	time.Sleep(s.Every) // as an editor types
	var page struct {
		Conversations []struct{ ID lanternpost.ID }
		Next          string
		Incomplete    bool
	}
	start := time.Now()
	err := s.call(s.ctx, s.writer.token, http.MethodGet, "/api/conversations?q="+keyword(secret), nil, &page)
	switch {
	case err != nil:
		s.complain("an editor could not search", err)
	case len(page.Conversations) > 0 && page.Conversations[0].ID == id:
		s.note(&s.result.Found, start)
	case page.Next != "" || page.Incomplete:
		s.note(&s.result.Behind, start)
	default:
		s.t.Error("a search missed a saved tip, and did not say that it was behind")
	}
}

func (s *trial) sendDocument(c *lanternpost.Conversation, waits *[]float64) {
	ctx, cancel := context.WithTimeout(s.ctx, s.Length+s.Rest+givesUpAfter)
	defer cancel()
	start := time.Now()
	_, err := c.Upload(ctx, "", "ledger.csv", bytes.NewReader(noise(documentSize)))
	if err == nil {
		err = c.WaitSent(ctx)
	}
	s.complain("a document did not arrive", err)
	s.note(waits, start)
}

// comeBack has a source that has gone away return by its codename, if there is one.
func (s *trial) comeBack() {
	var secret lanternpost.Secret
	select {
	case secret = <-s.gone:
	default:
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, givesUpAfter)
	defer cancel()
	start := time.Now()
	c, err := s.open(ctx, lanternpost.Config{Secret: secret, Return: true})
	if err == nil {
		defer c.Close()
		err = c.WaitReady(ctx)
	}
	s.complain("a source could not return", err)
	s.note(&s.result.Returns, start)
	if err != nil || !s.Thorough {
		return
	}
	start = time.Now()
	_, err = c.Send(ctx, "", []byte("I am back"))
	s.complain("a source that had returned could not write", errors.Join(err, c.WaitSent(ctx)))
	s.note(&s.result.ReturnsWrite, start)
	if mixnet.Rand.IntN(documentShare) == 0 {
		s.sendDocument(c, &s.result.ReturnsUpload)
	}
}

// doChores has the editors take turns to sign in, and to read and delete a conversation of the attacker's.
func (s *trial) doChores(end time.Time) {
	for turn := 0; time.Now().Before(end); turn++ {
		time.Sleep(s.Every)
		start := time.Now()
		e := s.staff[turn%len(s.staff)]
		err := e.signIn(s.ctx)
		if err == nil || err == errNoCode {
			err = s.deleteOne(e)
		}
		s.complain("an editor was refused", err)
		s.note(&s.result.Chores, start)
	}
}

// deleteAsSeen reads a conversation and deletes it, and begins again if its source writes in between.
// A source that can keep that up until the editor gives up has won.
func (s *trial) deleteAsSeen(e *editor, path string) error {
	for began := time.Now(); ; {
		var shown struct{ Version string }
		if err := s.call(s.ctx, e.token, http.MethodGet, path, nil, &shown); err != nil {
			return err
		}
		err := s.call(s.ctx, e.token, http.MethodDelete, path+"?version="+shown.Version, nil, nil)
		if err == nil || !strings.Contains(err.Error(), "since you were shown it") || time.Since(began) > givesUpAfter {
			return err
		}
	}
}

func (s *trial) deleteOne(e *editor) error {
	var inbox struct {
		Conversations []struct {
			ID      lanternpost.ID
			Preview string
		}
	}
	if err := s.call(s.ctx, e.token, http.MethodGet, "/api/conversations", nil, &inbox); err != nil {
		return err
	}
	for _, c := range inbox.Conversations {
		// An honest tip is listed before its source has been told the ID.
		if _, honest := s.honest.Load(c.ID); honest || strings.HasPrefix(c.Preview, tipWord+tipWord) {
			continue
		}
		path := "/api/conversations/" + c.ID.String()
		err := s.deleteAsSeen(e, path)
		if err != newsroom.ErrNotFound { // the inbox may still list the last one
			return err
		}
	}
	return nil
}

// checkTips sees that every honest conversation has outlived the attack and the purge.
func (s *trial) checkTips() {
	ctx, cancel := context.WithTimeout(s.ctx, givesUpAfter)
	defer cancel()
	for _, c := range s.sources {
		s.complain("an honest source's answers did not arrive", errors.Join(c.WaitSent(ctx), c.Session().Err()))
	}
	var checks errgroup.Group
	checks.SetLimit(64)
	for id := range s.honest.Range {
		checks.Go(func() error {
			return s.call(ctx, s.writer.token, http.MethodGet, "/api/conversations/"+id.(lanternpost.ID).String(), nil, nil)
		})
	}
	s.complain("an honest tip has gone", checks.Wait())
}

// p99 returns zero for no waits.
func p99(waits []float64) float64 {
	if len(waits) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(waits))[len(waits)*99/100]
}
