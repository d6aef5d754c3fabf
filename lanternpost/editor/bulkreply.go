package editor

// A bulk reply is one text for many sources. It is in the file of keys from before its first copy goes until a day after it began,
// and for longer while it needs its editor. Two rules make it safe to kill the program at any moment:
//
//   - A copy's id follows from the bulk reply and the conversation, so a desk files it once however often it is tried.
//   - A try is on the disk before it is made, so a copy with no tries has not been sent.

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

const (
	// copiesAtOnce share a desk's commits, and leave room for single replies. It is a sixth of the most that are tried between two saves.
	copiesAtOnce = 17
	// bulkRepliesLast is how long the same text is held back from a source that has had it.
	bulkRepliesLast = 24 * time.Hour
	// maxBulkReplies bounds the file of keys, in which each takes up to 300 kB.
	maxBulkReplies = 50
)

// copiesPerSave returns how many are tried between two writes of the file of keys, each of which moves the bar of progress.
func copiesPerSave(all int) int { return max(all/20, 4) }

// Why a source gets no copy.
const (
	whyGone    = "It has been deleted, or is restricted to other editors."
	whyVoid    = "The source has voided the codename."
	whyPlain   = "It is from before sealing, so the desks could read a reply. Answer it by itself."
	whyHasIt   = "An earlier reply to many has sent it the same words, or may have."
	whyStopped = "You stopped the sending."
)

var errManyBulkReplies = conflict("This program keeps 50 replies to many, each for a day, and for longer while your inbox links to its report. Wait until the oldest has gone, or answer these one by one.")

type bulkReply struct {
	ID, Text string
	Began    time.Time
	// Closed says that the editor has stopped it, or has seen how it ended.
	Closed bool `json:",omitempty"`
	Copies []bulkCopy
}

type bulkCopy struct {
	screens.Recipient
	// Tries counts those that may have reached a desk without its saying so.
	Tries int  `json:",omitempty"`
	Sent  bool `json:",omitempty"`
}

func (c bulkCopy) waits() bool { return !c.Sent && c.Why == "" }

func (b bulkReply) running() bool { return slices.ContainsFunc(b.Copies, bulkCopy.waits) }

func (b bulkReply) report() screens.BulkReply {
	r := screens.BulkReply{ID: b.ID, Text: b.Text, Total: len(b.Copies), Done: !b.running(), Closed: b.Closed}
	for _, c := range b.Copies {
		switch {
		case c.Sent:
			r.Sent++
		case c.Why != "":
			c.Perhaps = c.Tries > 0
			r.Missed = append(r.Missed, c.Recipient)
		}
	}
	return r
}

func (b bulkReply) expired() bool {
	return time.Since(b.Began) > bulkRepliesLast && !b.report().NeedsEditor()
}

// blindID returns an id that tells nothing of its parts to whoever lacks the folder.
func (s *secrets) blindID(purpose, name string) string {
	mac := hmac.New(sha256.New, s.IndexKey[:])
	mac.Write([]byte("lanternpost bulk reply " + purpose + " " + name))
	return hex.EncodeToString(mac.Sum(nil))
}

// Vet implements [screens.Private].
func (p *Program) Vet(ctx context.Context, ids []lanternpost.ID) ([]screens.Recipient, error) {
	k, err := p.reader(ctx)
	if err == nil && !k.InDate() {
		err = errExpired
	}
	if err != nil {
		return nil, err
	}
	visible, err := p.visibility(ctx)
	if err != nil {
		return nil, err
	}
	if !p.backlog.await(ctx) {
		p.refresh(ctx, slices.DeleteFunc(slices.Clone(ids), visible.denies)...)
	}
	recipients := make([]screens.Recipient, len(ids))
	for i, id := range ids {
		r := &recipients[i]
		r.ID = id
		if visible.denies(id) {
			r.Why = whyGone
			continue
		}
		err := p.with(id, func(c *conversation) error {
			r.Fingerprint = lanternpost.ID(c.fingerprint())
			r.Why = p.whyNoCopy(k, c, visible.wordOn(id) != absent && p.backlog.vouchesFor(id))
			if c.listed {
				r.Seen = c.row.AllSeen()
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return recipients, nil
}

// whyNoCopy returns nothing for a conversation of which the index may lack some. Sending fetches and checks that.
func (p *Program) whyNoCopy(k *keyring, c *conversation, upToDate bool) string {
	switch {
	case c.listed && c.row.Void:
		return whyVoid
	case !c.listed || !upToDate:
		return ""
	case c.plain(k):
		return whyPlain
	}
	if err := p.checkWriter(k, c); err != nil && p.isFinal(err) {
		return err.Error()
	}
	if c.thread.Source == (sealing.Identity{}) {
		return worded(http.StatusConflict, sealing.ErrNoSource).Error()
	}
	return ""
}

// isFinal reports that an error is a refusal which another try would meet too.
func (p *Program) isFinal(err error) bool {
	problem := screens.Explain(err, p.cfg.Log)
	passes := problem == screens.ErrSignedOut || problem == screens.ErrChanged || errors.Is(err, errExpired)
	return !passes && problem.Status < http.StatusInternalServerError && problem.Status != http.StatusTooManyRequests
}

// BeginBulkReply implements [screens.Private].
func (p *Program) BeginBulkReply(name, text string, recipients []screens.Recipient) (begun screens.BulkReply, err error) {
	defer p.bulkDue.raise()
	id := p.folder.secrets().blindID("name", name)[:32]
	unsaved := p.folder.update(func(s *secrets) {
		if i := s.bulkReply(id); i >= 0 {
			begun = s.BulkReplies[i].report()
			if begun.Text != text {
				err = screens.ErrIDTaken
			}
			return
		}
		if len(s.BulkReplies) >= maxBulkReplies {
			err = errManyBulkReplies
			return
		}
		b := bulkReply{ID: id, Text: text, Began: time.Now(), Copies: s.copiesFor(text, recipients)}
		s.BulkReplies = append(slices.Clip(s.BulkReplies), b)
		begun = b.report()
	})
	return begun, cmp.Or(err, local(unsaved))
}

// copiesFor has one for each conversation. It holds back those that an earlier bulk reply has given the text, or may yet.
func (s *secrets) copiesFor(text string, recipients []screens.Recipient) (copies []bulkCopy) {
	hasIt := map[lanternpost.ID]bool{}
	for _, earlier := range s.BulkReplies {
		if earlier.Text != text || time.Since(earlier.Began) > bulkRepliesLast && !earlier.running() {
			continue
		}
		for _, c := range earlier.Copies {
			hasIt[c.ID] = hasIt[c.ID] || c.Why == "" || c.Tries > 0
		}
	}
	listed := map[lanternpost.ID]bool{}
	for _, r := range recipients {
		if hasIt[r.ID] {
			r.Why = whyHasIt
		}
		if !listed[r.ID] {
			copies = append(copies, bulkCopy{Recipient: r})
		}
		listed[r.ID] = true
	}
	return copies
}

func (s *secrets) bulkReply(id string) int {
	return slices.IndexFunc(s.BulkReplies, func(b bulkReply) bool { return b.ID == id })
}

// BulkReplies implements [screens.Private].
func (p *Program) BulkReplies() (reports []screens.BulkReply) {
	for _, b := range p.folder.secrets().BulkReplies {
		reports = append(reports, b.report())
	}
	return reports
}

// editBulkReply saves an edit, unless the bulk reply has expired.
func (p *Program) editBulkReply(id string, edit func(*bulkReply)) error {
	return p.folder.update(func(s *secrets) {
		if i := s.bulkReply(id); i >= 0 {
			s.BulkReplies = slices.Clone(s.BulkReplies)
			s.BulkReplies[i].Copies = slices.Clone(s.BulkReplies[i].Copies)
			edit(&s.BulkReplies[i])
		}
	})
}

// CloseBulkReply implements [screens.Private]. The copies that are being tried count as perhaps sent, until that is known.
func (p *Program) CloseBulkReply(id string) error {
	defer eventually(context.Background(), 2*time.Second, func() bool { return !p.tryingCopies.Load() }) // so that mostly it is
	return local(p.editBulkReply(id, func(b *bulkReply) {
		b.Closed = true
		b.stop()
	}))
}

// keepReplying sends the copies that wait, whenever the editor is signed in. It fails only if the disk does.
func (p *Program) keepReplying(ctx context.Context) error {
	for ctx.Err() == nil {
		pause := time.Hour
		for _, b := range p.folder.secrets().BulkReplies {
			if !b.running() {
				continue
			}
			pause = retryAfter
			if err := p.tryBulkReply(ctx, b); err != nil {
				return err
			}
		}
		if slices.ContainsFunc(p.folder.secrets().BulkReplies, bulkReply.expired) {
			err := p.folder.update(func(s *secrets) { s.BulkReplies = slices.DeleteFunc(slices.Clone(s.BulkReplies), bulkReply.expired) })
			if err != nil {
				return err
			}
		}
		p.bulkDue.await(ctx, pause)
	}
	return nil
}

// A round tries each copy that waits once, the least tried first. It passes over the rest of a cell that has failed one.
type round struct {
	*Program
	bulkReply
	silent sync.Map // of wick.Cell
}

func (p *Program) tryBulkReply(ctx context.Context, b bulkReply) error {
	var waiting []int
	for i, c := range b.Copies {
		if c.waits() {
			waiting = append(waiting, i)
		}
	}
	slices.SortStableFunc(waiting, func(i, j int) int { return b.Copies[i].Tries - b.Copies[j].Tries })
	r := &round{Program: p, bulkReply: b}
	for some := range slices.Chunk(waiting, copiesPerSave(len(b.Copies))) {
		k := p.keyring.Load()
		if ctx.Err() != nil || p.logins.latest.Load() == nil || k.checkReader(p.me.Identity()) != nil || !k.InDate() {
			return nil
		}
		if err := r.try(ctx, slices.DeleteFunc(some, r.passesOver)); err != nil {
			return err
		}
	}
	return nil
}

func (r *round) cellOf(i int) (cell wick.Cell) {
	if row := r.index.Row(r.Copies[i].ID); row != nil && row.Cell != nil {
		cell = *row.Cell
	}
	return cell
}

func (r *round) passesOver(i int) bool {
	_, silent := r.silent.Load(r.cellOf(i))
	s := r.folder.secrets()
	now := s.bulkReply(r.ID)
	return silent || now < 0 || !s.BulkReplies[now].Copies[i].waits()
}

// try counts a try of some copies, makes it, and saves what came of it.
func (r *round) try(ctx context.Context, some []int) error {
	r.tryingCopies.Store(true)
	defer r.tryingCopies.Store(false)
	err := r.editBulkReply(r.ID, func(b *bulkReply) {
		for _, i := range some {
			b.Copies[i].Tries++
		}
	})
	if err != nil {
		return err
	}
	outcomes := make([]func(*bulkCopy), len(some))
	var senders errgroup.Group
	senders.SetLimit(copiesAtOnce)
	for n, i := range some {
		senders.Go(func() error {
			outcomes[n] = r.sendCopy(ctx, i)
			return nil
		})
	}
	senders.Wait()
	var ids []lanternpost.ID
	for _, i := range some {
		ids = append(ids, r.Copies[i].ID)
	}
	r.refresh(ctx, ids...) // a desk files a reply even for a source that has just voided its codename
	voided := map[int]bool{}
	for _, i := range some {
		voided[i] = r.isVoid(i)
	}
	return r.editBulkReply(r.ID, func(b *bulkReply) {
		for n, i := range some {
			outcomes[n](&b.Copies[i])
			if voided[i] {
				b.Copies[i].Sent = false
				b.Copies[i].Why = whyVoid
			}
		}
	})
}

func (r *round) isVoid(i int) bool {
	row := r.index.Row(r.Copies[i].ID)
	return row != nil && row.Void
}

// sendCopy returns the edit that records its outcome.
func (r *round) sendCopy(ctx context.Context, i int) func(*bulkCopy) {
	if ctx.Err() != nil || r.passesOver(i) || r.isVoid(i) {
		return func(c *bulkCopy) { c.Tries-- }
	}
	ctx, cancel := context.WithTimeout(ctx, screens.Patience)
	defer cancel()
	to := r.Copies[i]
	message := filing.Message{ID: r.folder.secrets().blindID(r.ID, to.ID.String()), Text: []byte(r.Text)}
	err := r.asEditor(ctx, func(ctx context.Context) error {
		_, err := r.Submit(ctx, screens.Submission{Target: screens.Target{ID: to.ID, Fingerprint: to.Fingerprint}, Messages: []filing.Message{message}})
		return err
	})
	switch {
	case err == nil || screens.Untold(err):
		return func(c *bulkCopy) {
			c.Sent = true
			c.Why = ""
		}
	case r.isFinal(err):
		return func(c *bulkCopy) {
			c.Tries--
			c.Why = r.whyRefused(err)
		}
	}
	r.silent.Store(r.cellOf(i), true)
	return func(*bulkCopy) {}
}

func (p *Program) whyRefused(err error) string {
	switch problem := screens.Explain(err, p.cfg.Log); error(problem) {
	case screens.ErrNoPage:
		return whyGone
	case errPlain:
		return whyPlain
	default:
		return problem.Text
	}
}
