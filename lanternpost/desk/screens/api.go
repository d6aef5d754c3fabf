package screens

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"
	"unicode/utf8"

	"example.org/wick/internal/base/settings"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/invisible"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/tipline"
)

type conversationJSON struct {
	ID        tipline.ID `json:"id"`
	Nickname  string     `json:"nickname"`
	Opened    time.Time  `json:"opened"`
	Active    time.Time  `json:"active"`
	Length    int        `json:"length"`
	Unread    int        `json:"unread"`
	Documents int        `json:"documents"`
	Preview   string     `json:"preview"`
	Labels    []string   `json:"labels"`
	Assignee  string     `json:"assignee"`
	Editors   []string   `json:"editors"`
	Spam      bool       `json:"spam"`
	Aside     bool       `json:"aside"`
	Void      bool       `json:"void"`
	Returns   int        `json:"returns"`
	Version   string     `json:"version"`
	// Restored is set once the conversation has come back from a backup.
	Restored *restoredJSON `json:"restored,omitempty"`
	Guessed  bool          `json:"dates_guessed,omitempty"`
	// The editors' program adds these.
	Team        string     `json:"team,omitempty"`
	Fingerprint tipline.ID `json:"fingerprint,omitzero"`
}

type restoredJSON struct {
	Day    time.Time `json:"day"`
	Length int       `json:"length"` // the conversation's, as it came back
}

func conversationOf(s Row, editor string) conversationJSON {
	var restored *restoredJSON
	if !s.Restored.IsZero() {
		restored = &restoredJSON{s.Restored.UTC().Truncate(24 * time.Hour), s.RestoredAt}
	}
	return conversationJSON{s.ID, s.Nickname(), s.Opened.UTC(), s.Active.UTC(), s.Entries, s.Unread(editor), s.Count[tipline.Upload],
		preview(s.Preview), append([]string{}, s.Labels...), NameOf(s.Assignee), NamesOf(s.Editors), s.Spam, s.Aside, s.Void, s.Returns, s.AllSeen().String(), restored, s.Guessed, s.Team, s.Fingerprint}
}

type entryJSON struct {
	Position  int           `json:"position"`
	Kind      string        `json:"kind"`
	Time      time.Time     `json:"time"`
	DayOnly   bool          `json:"day_only,omitempty"`
	ID        string        `json:"id,omitempty"`
	Author    string        `json:"author,omitempty"`
	AuthorID  string        `json:"author_id,omitempty"`
	Text      string        `json:"text,omitempty"`
	Invisible int           `json:"invisible,omitempty"` // marks in the text
	Delivery  string        `json:"delivery,omitempty"`
	Unseen    bool          `json:"unseen,omitempty"` // its source voided the codename without being shown it
	Document  *documentJSON `json:"document,omitempty"`
	// The editors' program adds these. Doubted is the text of someone who no longer has the conversation.
	Seal    string `json:"seal,omitempty"`
	Order   string `json:"order,omitempty"`
	Doubted string `json:"doubted,omitempty"`
	Hidden  bool   `json:"hidden,omitempty"` // from the source, perhaps
	sealedJSON
}

type documentJSON struct {
	Name      string       `json:"name"`
	Size      int64        `json:"size"`
	Saved     int64        `json:"saved"`
	SHA256    tipline.Hash `json:"sha256"`
	Verdict   string       `json:"verdict"`
	Sealed    bool         `json:"sealed"`
	Deleted   bool         `json:"deleted,omitempty"`
	Cancelled bool         `json:"cancelled,omitempty"`
	Paused    bool         `json:"paused,omitempty"`
	Fetched   bool         `json:"fetched,omitempty"` // by the source, of an editor's
}

func (s *Screens) entryOf(e tipline.Entry) entryJSON {
	j := entryJSON{Position: e.Position, Kind: e.Kind.String(), Time: e.Time.UTC(), DayOnly: e.DayOnly, ID: e.ID, Author: NameOf(e.Author), AuthorID: e.Author}
	switch {
	case !s.cfg.Program && e.Format != tipline.Plain:
		j.sealedJSON = sealedJSON{entryName(e.EntryID), entryName(e.Refers), e.Format, e.Text}
	case e.Seal == sealing.Former && !unshown(e.Kind):
		j.Doubted = clean(string(e.Doubted))
	case e.Seal.Good() && !unshown(e.Kind):
		j.Text = clean(string(e.Text))
	}
	if s.cfg.Program {
		j.Seal = e.Seal.String()
		j.Order = e.Order.String()
	}
	j.Invisible = invisible.Count(j.Text)
	if e.Kind == tipline.FromEditor {
		j.Delivery = delivery(e.Delivery).Name
		j.Unseen = e.Unseen
		j.Hidden = e.Hidden
	}
	if doc := e.Document; doc != nil {
		j.Document = &documentJSON{fileName(doc.Name), doc.Size, doc.Saved, doc.Hash, doc.Verdict.String(), doc.Sealed, doc.Deleted, doc.Cancelled, doc.Paused, doc.Fetched}
	}
	return j
}

// withBody gives fn the request's JSON.
func withBody[T any](fn func(*visit, T) error) func(*visit) error {
	return func(v *visit) error {
		var body T
		if err := ReadJSON(v.r.Body, &body); err != nil {
			return BadInput("The body is not the JSON that docs/desk.md describes: " + err.Error() + ".")
		}
		return fn(v, body)
	}
}

// ReadJSON refuses what the decoder alone would garble, or leave unread.
func ReadJSON(r io.Reader, into any) error {
	text, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	if !utf8.Valid(text) {
		return errors.New("it is not UTF-8")
	}
	dec := json.NewDecoder(bytes.NewReader(settings.WithoutMark(text)))
	dec.DisallowUnknownFields()
	if err := dec.Decode(into); err != nil {
		return err
	}
	if _, err := dec.Token(); err != io.EOF {
		return errors.New("there is more after the first value")
	}
	return nil
}

func (s *Screens) apiLogin(v *visit, typed Credentials) error {
	l, err := s.store.SignIn(v.ctx, typed)
	if err != nil {
		return err
	}
	return v.json(http.StatusOK, map[string]any{"token": l.Token, "expires": l.Expires.UTC(), "editor_id": l.Editor.ID, "device": l.Device})
}

func (s *Screens) apiLogout(v *visit) error { return v.finish(s.store.SignOut(v.ctx), "") }

func (s *Screens) apiList(v *visit) error {
	q, err := parseQuery(v.r.URL.Query())
	if err != nil {
		return err
	}
	found, err := s.store.List(v.ctx, ListRequest{Query: q, Limit: PageSize})
	if err != nil {
		return err
	}
	list := make([]conversationJSON, len(found.Rows))
	for i, r := range found.Rows {
		list[i] = conversationOf(r, v.editor.ID)
	}
	answer := map[string]any{"conversations": list, "next": found.Next}
	if !found.Restored.IsZero() {
		answer["restored"] = found.Restored
	}
	return v.json(http.StatusOK, found.addTo(answer, s.cfg.Program))
}

// naming adds to an answer the cells that are missing from it, if there are any.
func naming(silent Silence, answer map[string]any) map[string]any {
	var numbers []int // bytes would be written in base64
	for _, cell := range silent {
		numbers = append(numbers, int(cell))
	}
	if len(numbers) > 0 {
		answer["silent"] = numbers
	}
	return answer
}

func (s *Screens) apiConversation(v *visit) error {
	from, err := strconv.Atoi(cmp.Or(v.r.URL.Query().Get("from"), "0"))
	if err != nil || from < 0 {
		return BadInput("Set from to an entry's position: 0 or more.")
	}
	t, err := s.look(v, Looking{From: from})
	if err != nil {
		return err
	}
	entries := make([]entryJSON, len(t.Items))
	for i, e := range t.Items {
		entries[i] = s.entryOf(e)
	}
	var introduction *sealedJSON
	if len(t.Introduction.Body) > 0 && !s.cfg.Program {
		introduction = &sealedJSON{Entry: entryName(t.Introduction.ID), Sealed: t.Introduction.Body}
	}
	return v.json(http.StatusOK, struct {
		conversationJSON
		Source       string      `json:"source"`
		Heard        time.Time   `json:"heard,omitzero"`
		Answering    []string    `json:"answering,omitempty"`
		Entries      []entryJSON `json:"entries"`
		Introduction *sealedJSON `json:"introduction,omitempty"`
	}{conversationOf(t.Row, v.editor.ID), t.Source(), t.Status.Heard, t.Answering, entries, introduction})
}

// A textJSON has Text, or at a desk the Entry and the Sealed body that its writer has made of that.
type textJSON struct {
	ID, Text string
	Entry    entryName
	Sealed   []byte
}

func (t textJSON) message(note bool) filing.Message {
	if t.Entry != 0 {
		return filing.Message{ID: t.ID, Text: t.Sealed, Note: note, Entry: tipline.EntryID(t.Entry)}
	}
	return filing.Message{ID: t.ID, Text: []byte(t.Text), Note: note}
}

type messageJSON struct {
	textJSON
	Note, Plain bool
}

type batchJSON struct {
	Messages []textJSON
	Plain    bool
}

func (s *Screens) apiSend(v *visit, m messageJSON) error {
	positions, err := s.send(v, Submission{Messages: []filing.Message{m.message(m.Note)}, Plain: m.Plain})
	if err != nil {
		return err
	}
	return v.json(http.StatusOK, map[string]int{"position": positions[0]})
}

func (s *Screens) apiSendBatch(v *visit, batch batchJSON) error {
	var messages []filing.Message
	for _, m := range batch.Messages {
		messages = append(messages, m.message(false))
	}
	if len(messages) == 0 {
		return BadInput("The batch is empty. List its messages.")
	}
	positions, err := s.send(v, Submission{Messages: messages, Plain: batch.Plain, Queued: true})
	if err != nil {
		return err
	}
	return v.json(http.StatusOK, map[string][]int{"positions": positions})
}

type changeJSON struct {
	Read, Spam               *bool
	Assignee, Label, Unlabel *string
	Editors                  *[]string
	Length                   *int // of the conversation, as the script was given it
	ShareStored              bool `json:"share_stored"`
}

func (s *Screens) apiChange(v *visit, body changeJSON) error {
	c := Change{Target: v.Target, Editors: body.Editors, ShareStored: body.ShareStored, Length: body.Length, Script: true}
	for name, on := range map[string]*bool{"read": body.Read, "spam": body.Spam} {
		if on != nil && !*on {
			name = "un" + name
		}
		if on != nil {
			c.Acts = append(c.Acts, Act{Do: name})
		}
	}
	for name, argument := range map[string]*string{"assign": body.Assignee, "label": body.Label, "unlabel": body.Unlabel} {
		if argument != nil {
			c.Acts = append(c.Acts, Act{name, *argument})
		}
	}
	return v.finishAct(s.store.Change(v.ctx, c))
}

// finishAct is finish, for an act that new entries can refuse too. [ErrChanged] does not say so, and cannot be
// reworded, since an editors' program knows it by its words.
func (v *visit) finishAct(err error) error {
	if errors.Is(err, ErrChanged) {
		return Problem{http.StatusConflict, "An editor has changed this conversation since you were shown it, or someone has added to it. Look at it again."}
	}
	return v.finish(err, "")
}

func (s *Screens) apiDelete(v *visit) error { return v.finishAct(s.store.Delete(v.ctx, v.Target)) }

func (s *Screens) apiSurvey(v *visit, w Window) error {
	rows, err := s.store.Survey(v.ctx, w)
	if err != nil {
		return err
	}
	return v.json(http.StatusOK, map[string]any{"slices": rows})
}

// apiPurge goes on for as long as its caller waits.
func (s *Screens) apiPurge(v *visit, p Purge) error {
	purged, err := s.store.Purge(v.unhurried, p)
	if err != nil {
		return err
	}
	return v.json(http.StatusOK, purged)
}
