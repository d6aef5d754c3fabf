package screens

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"example.org/wick"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/invisible"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/tipline"
)

// justNow is how long something counts as having only just happened.
const justNow = time.Minute

// A thread is a stretch of a conversation, as a page shows it.
type thread struct{ *Conversation }

// look reads from the visit's conversation.
func (s *Screens) look(v *visit, l Looking) (thread, error) {
	l.Target = v.Target
	c, err := s.store.Look(v.ctx, l)
	return thread{c}, err
}

// Source says where the source stands: "connected", "quiet", "away", "ended" or "failed".
// Nothing tells the newsroom that a source has gone, so "connected" is only for one just heard from.
func (t thread) Source() string {
	switch {
	case t.Status.State == wick.Failed:
		return "failed"
	case t.Status.State == wick.Ended || t.Status.State == wick.Ending:
		return "ended"
	case t.Status.Away:
		return "away"
	case time.Since(t.Status.Heard) >= justNow:
		return "quiet"
	}
	return "connected"
}

// MayBeHeld reports that the newsroom may be holding back more of the source's documents.
func (t thread) MayBeHeld() bool {
	return !t.Answered() && t.Count[tipline.Upload] >= format.FewDocuments
}

// RestoredBefore reports that a restore has cut the conversation off just before a position.
func (t thread) RestoredBefore(position int) bool {
	return !t.Restored.IsZero() && t.RestoredAt == position
}

// Earlier and Later are where the neighbouring pages start.
func (t thread) Earlier() int { return max(t.From-ThreadSize, 0) }
func (t thread) Later() int   { return t.From + len(t.Items) }

// skipsUnread reports that an editor may have something to read before this page. What is unread is the last that the source sent.
func (t thread) skipsUnread(editor string) bool {
	unread := t.Unread(editor)
	for _, e := range t.Items {
		if fromSource(e) {
			unread--
		}
	}
	return unread > 0 && t.From > t.FirstUnread(editor)
}

func fromSource(e tipline.Entry) bool {
	return e.Kind == tipline.FromSource || e.Kind == tipline.Upload
}

type conversationPage struct {
	thread
	Staff     []Person
	MessageID string
	Pick      Pick
	// Skips says that unread entries come before this page. None is before the position Resume.
	Skips  bool
	Resume int
	// ShowsDoubted says that the editor has asked for the text of every former entry, and Unassigned that a restriction has just dropped the assignee.
	ShowsDoubted, Unassigned bool
	// Receipt, if set, is the address that marks the conversation as read. desk.js fetches it once the page is in sight. With no scripts it is an image.
	Receipt string
}

// Cursor is the conversation's place in the inbox, and Next the address of the next that is unread.
func (p conversationPage) Cursor() string { return CursorOf(p.Place()) }
func (p conversationPage) Next() string   { return nextAfter(p.Cursor()) }

// AllDoubted returns the address of this page with every former entry shown, if it hides several.
func (p conversationPage) AllDoubted() string {
	isOther := func(e tipline.Entry) bool { return e.Seal != sealing.Former || unshown(e.Kind) }
	if p.ShowsDoubted || len(slices.DeleteFunc(slices.Clone(p.Items), isOther)) < 2 {
		return ""
	}
	fields := "doubted=1"
	if p.Later() < p.Entries {
		fields += "&from=" + strconv.Itoa(p.From)
	}
	return withFields(p.Link(), fields)
}

func withFields(address, fields string) string {
	if strings.Contains(address, "?") {
		return address + "&" + fields
	}
	return address + "?" + fields
}

// pickFor counts only what this page shows, or the editor had read before. Nothing records
// who has read a note or a reply, so later pages that may have one count as unseen.
func (t thread) pickFor(editor string) Pick {
	known := t.Summary
	if unread := t.Unread(editor); t.Later() < t.Entries || t.skipsUnread(editor) || t.lacksAnyOfLast(unread, unavailable) {
		known.Arrived -= unread
	}
	if t.Count[tipline.Note]+t.Count[tipline.FromEditor] > 0 {
		known.Entries = min(known.Entries, t.Later())
	}
	return PickOf(known)
}

func (s *Screens) conversationPage(v *visit) error {
	from, err := strconv.Atoi(v.r.Form.Get("from"))
	if err != nil {
		from = -1
	}
	p := conversationPage{MessageID: rand.Text(), ShowsDoubted: v.r.Form.Has("doubted"), Unassigned: v.r.Form.Has("unassigned")}
	p.thread, err = s.look(v, Looking{From: from, Wait: v.live(), Details: true})
	if err == nil && from > 0 && len(p.Items) == 0 { // it has become shorter, and an empty page would count as all of it
		p.thread, err = s.look(v, Looking{From: -1, Details: true})
	}
	if err != nil {
		return err
	}
	p.Pick = p.pickFor(v.editor.ID)
	p.Skips = p.skipsUnread(v.editor.ID)
	p.Resume = p.FirstUnread(v.editor.ID)
	p.Staff = p.Roster.Editors()
	if receipt, due := s.receipt(v, p.thread); due && v.fromBrowser() {
		p.Receipt = fmt.Sprintf("/c/%s/shown?version=%s&read=%d", receipt.ID, receipt.Seen, receipt.Read)
	} else if due {
		err = s.store.Shown(v.ctx, receipt)
	}
	if errors.Is(err, ErrChanged) { // since it was read just now
		return s.conversationPage(v)
	}
	if err != nil {
		return err
	}
	shown := page{Title: p.Nickname(), Data: p}
	// A success says that the conversation has been read. But a live page takes nothing from a failure, and chat must go on.
	if !v.live() && p.lacksAnyOfLast(p.Unread(v.editor.ID), unavailable) {
		shown.Problem.Status = http.StatusServiceUnavailable
	}
	return s.render(v, "conversation", shown)
}

// lastShown returns the position of the entry that ends the page, or -1.
func (t thread) lastShown() int {
	for _, e := range slices.Backward(t.Items) {
		if !unshown(e.Kind) {
			return e.Position
		}
	}
	return t.Later() - 1
}

// receipt returns what marks a thread as read. If its news could not be shown that stays unread, and the conversation is only opened.
func (s *Screens) receipt(v *visit, t thread) (_ Shown, due bool) {
	unread := t.Unread(v.editor.ID)
	last := t.lastShown()
	// A live page reads only what is new to it, or it would undo its own "Mark unread".
	if unread <= 0 || last < 0 || v.r.Form.Get("shown") == strconv.Itoa(last) {
		return Shown{}, false
	}
	read := t.Later()
	if t.skipsUnread(v.editor.ID) || t.lacksAnyOfLast(unread, s.withholds) {
		read = filing.OnlyOpened
	}
	return Shown{Target{ID: t.ID, Seen: t.AllSeen()}, read}, read != filing.OnlyOpened || !t.Seen
}

// takeReceipt goes on if the editor has left the page meanwhile, since that was shown all the same.
func (s *Screens) takeReceipt(v *visit) error {
	read, err := strconv.Atoi(v.r.Form.Get("read"))
	if err != nil || v.Seen.IsZero() {
		return errNoVersion
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(v.ctx), Patience)
	defer cancel()
	if err := s.store.Shown(ctx, Shown{v.Target, read}); err != nil {
		return err
	}
	v.w.WriteHeader(http.StatusNoContent)
	return nil
}

func unavailable(e tipline.Entry) bool { return e.Kind == tipline.Unavailable }

// lacksAnyOfLast reports that one of the source's last few entries may be lacking.
func (t thread) lacksAnyOfLast(few int, lacking func(tipline.Entry) bool) bool {
	for _, e := range slices.Backward(t.Items) {
		switch {
		case few == 0:
			return false
		case lacking(e):
			return true
		case fromSource(e):
			few--
		}
	}
	return false
}

// answering lets the other editors see, for a few seconds, that this one is writing a reply.
func (s *Screens) answering(v *visit) error {
	if err := s.store.Answering(v.ctx, v.Target); err != nil {
		return err
	}
	v.w.WriteHeader(http.StatusNoContent)
	return nil
}

var errSealedTwice = BadInput("Give this program the text. It does the sealing.")

// send saves one note, or some replies, and returns their positions.
func (s *Screens) send(v *visit, submission Submission) ([]int, error) {
	for _, m := range submission.Messages {
		if err := s.check(m); err != nil {
			return nil, err
		}
	}
	submission.Target = v.Target
	return s.store.Submit(v.ctx, submission)
}

func (s *Screens) check(m filing.Message) error {
	switch {
	case m.ID == "":
		return ErrNoID
	case m.Entry == 0:
		return checkText(m.Text)
	case s.cfg.Program:
		return errSealedTwice
	}
	return nil
}

func checkText(text []byte) error {
	if err := tipline.CheckText(text); err != nil {
		return err
	}
	if !bytes.ContainsFunc(text, func(r rune) bool { return !unicode.IsSpace(r) && !invisible.Is(r) }) {
		return tipline.ErrEmpty
	}
	return nil
}

// replyForm and noteForm share neither an address nor the name of their text's
// field, so no state of a page can turn what was typed as a note into a reply.
func (s *Screens) replyForm(v *visit) error {
	return s.sendForm(v, filing.Message{Text: v.typed("text")}, "#compose")
}

func (s *Screens) noteForm(v *visit) error {
	return s.sendForm(v, filing.Message{Text: v.typed("note"), Note: true}, "#noting")
}

// typed returns the text in one of the form's boxes.
func (v *visit) typed(field string) []byte { return []byte(typedIn(v.r.PostForm, field)) }

func typedIn(form url.Values, field string) string {
	return strings.TrimSpace(strings.ReplaceAll(form.Get(field), "\r\n", "\n"))
}

// shortestFormID is that of [rand.Text].
const shortestFormID = 26

// sendForm saves a form's message, and then returns the editor to the box it came from.
func (s *Screens) sendForm(v *visit, m filing.Message, box string) error {
	// A retry repeats the form's id. One that was edited first is another message, and must not be dropped.
	// The form's id is random, and the editors' program gives it to no desk, so the hash tells a desk nothing of the text.
	id := v.r.PostForm.Get("id")
	if s.cfg.Program && len(id) < shortestFormID {
		return ErrNoID
	}
	m.ID = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %t %s", id, m.Note, m.Text)))
	_, err := s.send(v, Submission{Messages: []filing.Message{m}, Plain: v.r.PostForm.Has("plain")})
	if err == nil && v.r.PostForm.Has("next") && !v.live() {
		return v.redirect(nextAfter(v.r.PostForm.Get("next")))
	}
	return v.finish(err, box)
}

func (s *Screens) fileForm(v *visit) error {
	name := v.r.PostForm.Get("do")
	if name == "delete" {
		return ErrNoPage // only by way of the page that asks
	}
	err := s.store.Change(v.ctx, Change{Target: v.Target, Acts: []Act{{name, v.r.PostForm.Get("argument")}}})
	if err == nil && (name == "unread" || name == "spam") {
		return v.redirect("/?did=" + name + "&n=1")
	}
	return s.finishFiling(v, name, err)
}

func (s *Screens) restrictForm(v *visit) error {
	editors := []string{}
	if !v.r.PostForm.Has("open") {
		editors = append(v.r.PostForm["editor"], v.editor.ID)
	}
	err := s.store.Change(v.ctx, Change{Target: v.Target, Editors: &editors, ShareStored: v.r.PostForm.Has("stored")})
	after := filing.Summary{Editors: editors}
	if assignee := v.r.PostForm.Get("assignee"); err == nil && assignee != "" && !after.Admits(assignee) && !v.live() {
		return v.redirect(withFields(v.conversationPath(), "unassigned=1"))
	}
	return s.finishFiling(v, "restrict", err)
}
