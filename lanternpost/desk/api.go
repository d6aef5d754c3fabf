package desk

import (
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/newsroom"
)

// apiWait is the longest that a request with ?wait is held. It leaves time within patience to answer.
const apiWait = 10 * time.Second

var errNoMessageID = badInput("Give the message an id of your own, so that a retry is delivered once.")

type conversationJSON struct {
	ID        lanternpost.ID `json:"id"`
	Nickname  string         `json:"nickname"`
	Opened    time.Time      `json:"opened"`
	Active    time.Time      `json:"active"`
	Length    int            `json:"length"`
	Unread    int            `json:"unread"`
	Documents int            `json:"documents"`
	Preview   string         `json:"preview"`
	Labels    []string       `json:"labels"`
	Assignee  string         `json:"assignee"`
	Editors   []string       `json:"editors"`
	Spam      bool           `json:"spam"`
	Void      bool           `json:"void"`
	Returns   int            `json:"returns"`
}

func conversationOf(s newsroom.Summary, editor string) conversationJSON {
	return conversationJSON{s.ID, nickname(s.ID), s.Opened.UTC(), s.Active.UTC(), s.Entries, s.Unread(editor), s.Count[lanternpost.Upload],
		preview(s.Preview), append([]string{}, s.Labels...), s.Assignee, append([]string{}, s.Editors...), s.Spam, s.Void, s.Returns}
}

type entryJSON struct {
	Position int           `json:"position"`
	Kind     string        `json:"kind"`
	Time     time.Time     `json:"time"`
	DayOnly  bool          `json:"day_only,omitempty"`
	ID       string        `json:"id,omitempty"`
	Author   string        `json:"author,omitempty"`
	Text     string        `json:"text,omitempty"`
	Delivery string        `json:"delivery,omitempty"`
	Document *documentJSON `json:"document,omitempty"`
}

type documentJSON struct {
	Name      string           `json:"name"`
	Size      int64            `json:"size"`
	Saved     int64            `json:"saved"`
	SHA256    lanternpost.Hash `json:"sha256"`
	Verdict   string           `json:"verdict"`
	Sealed    bool             `json:"sealed"`
	Deleted   bool             `json:"deleted,omitempty"`
	Cancelled bool             `json:"cancelled,omitempty"`
}

func entryOf(e lanternpost.Entry) entryJSON {
	j := entryJSON{Position: e.Position, Kind: e.Kind.String(), Time: e.Time.UTC(), DayOnly: e.DayOnly, ID: e.ID, Author: e.Author, Text: clean(string(e.Text))}
	if e.Kind == lanternpost.FromEditor {
		j.Delivery = delivery(e.Delivery).Name
	}
	if doc := e.Document; doc != nil {
		j.Document = &documentJSON{fileName(doc.Name), doc.Size, doc.Saved, doc.Hash, doc.Verdict.String(), doc.Sealed, doc.Deleted, doc.Cancelled}
	}
	return j
}

func (v *visit) decode(body any) error {
	dec := json.NewDecoder(v.r.Body)
	dec.DisallowUnknownFields()
	if err := dec.Decode(body); err != nil {
		return badInput("The body is not the JSON that docs/desk.md describes: " + err.Error() + ".")
	}
	return nil
}

func (d *Desk) apiLogin(v *visit) error {
	var body struct{ Name, Passphrase, Code string }
	if err := v.decode(&body); err != nil {
		return err
	}
	a, err := d.authenticate(v, body.Name, body.Passphrase, body.Code)
	if err != nil {
		return err
	}
	token, expires, err := d.signIn(v, a)
	if err != nil {
		return err
	}
	return v.json(http.StatusOK, map[string]any{"token": token, "expires": expires.UTC()})
}

func (d *Desk) apiLogout(v *visit) error {
	if err := d.signOut(v); err != nil {
		return err
	}
	return v.done()
}

func (d *Desk) apiList(v *visit) error {
	q, err := parseQuery(v.r.URL.Query())
	if err != nil {
		return err
	}
	found, err := d.browse(v, listRequest{Query: q, Limit: pageSize})
	if err != nil {
		return err
	}
	list := make([]conversationJSON, len(found.Rows))
	for i, r := range found.Rows {
		list[i] = conversationOf(r, v.editor.Name)
	}
	return v.json(http.StatusOK, naming(found.Silent, map[string]any{"conversations": list, "next": found.Next, "incomplete": found.Incomplete}))
}

// naming adds to an answer the cells that are missing from it, if there are any.
func naming(silent fanout.Silence, answer map[string]any) map[string]any {
	var numbers []int // bytes would be written in base64
	for _, cell := range silent {
		numbers = append(numbers, int(cell))
	}
	if len(numbers) > 0 {
		answer["silent"] = numbers
	}
	return answer
}

func (d *Desk) apiConversation(v *visit) error {
	id, err := v.conversation()
	if err != nil {
		return err
	}
	form := v.r.URL.Query()
	from := 0
	if form.Has("from") {
		from, err = strconv.Atoi(form.Get("from"))
		if err != nil || from < 0 {
			return badInput("Set from to an entry's position: 0 or more.")
		}
	}
	if err := d.recordReading(v, id); err != nil {
		return err
	}
	giveUp := time.Now().Add(apiWait)
	seen := d.catalogue.Card(id)
	t, err := d.thread(v, id, from)
	for err == nil && len(t.Items) == 0 && form.Has("wait") && time.Now().Before(giveUp) {
		d.awaitChange(v, id, seen)
		seen = d.catalogue.Card(id)
		t, err = d.thread(v, id, from)
	}
	if err != nil {
		return err
	}
	entries := make([]entryJSON, len(t.Items))
	for i, e := range t.Items {
		entries[i] = entryOf(e)
	}
	return v.json(http.StatusOK, struct {
		conversationJSON
		Source    string      `json:"source"`
		Heard     time.Time   `json:"heard,omitzero"`
		Answering []string    `json:"answering,omitempty"`
		Entries   []entryJSON `json:"entries"`
	}{conversationOf(t.Summary, v.editor.Name), t.Source(), t.Status.Heard, t.Answering, entries})
}

func (d *Desk) apiSend(v *visit) error {
	id, err := v.conversation()
	if err != nil {
		return err
	}
	var body struct {
		ID, Text string
		Note     bool
	}
	if err := v.decode(&body); err != nil {
		return err
	}
	if body.ID == "" {
		return errNoMessageID
	}
	positions, err := d.send(v, id, newsroom.Message{ID: body.ID, Text: []byte(body.Text), Note: body.Note})
	if err != nil {
		return err
	}
	return v.json(http.StatusOK, map[string]int{"position": positions[0]})
}

func (d *Desk) apiSendBatch(v *visit) error {
	id, err := v.conversation()
	if err != nil {
		return err
	}
	var body struct {
		Messages []struct{ ID, Text string }
	}
	if err := v.decode(&body); err != nil {
		return err
	}
	var messages []newsroom.Message
	for _, m := range body.Messages {
		if m.ID == "" {
			return errNoMessageID
		}
		messages = append(messages, newsroom.Message{ID: m.ID, Text: []byte(m.Text)})
	}
	if len(messages) == 0 {
		return badInput("The batch is empty. List its messages.")
	}
	positions, err := d.send(v, id, messages...)
	if err != nil {
		return err
	}
	return v.json(http.StatusOK, map[string][]int{"positions": positions})
}

func (d *Desk) apiChange(v *visit) error {
	id, err := v.conversation()
	if err != nil {
		return err
	}
	var body struct {
		Read, Spam               *bool
		Assignee, Label, Unlabel *string
		Editors                  *[]string
	}
	if err := v.decode(&body); err != nil {
		return err
	}
	if body.Editors != nil { // first, so that no one else sees the rest
		err = d.restrict(v, id, *body.Editors)
	}
	for name, on := range map[string]*bool{"read": body.Read, "spam": body.Spam} {
		if on != nil && !*on {
			name = "un" + name
		}
		if on != nil && err == nil {
			err = d.act(v, name, "", id)
		}
	}
	for name, argument := range map[string]*string{"assign": body.Assignee, "label": body.Label, "unlabel": body.Unlabel} {
		if argument != nil && err == nil {
			err = d.act(v, name, *argument, id)
		}
	}
	if err != nil {
		return err
	}
	return v.done()
}

func (d *Desk) apiDelete(v *visit) error {
	id, err := v.conversation()
	if err == nil {
		err = d.act(v, "delete", "", id)
	}
	if err != nil {
		return err
	}
	return v.done()
}

func (d *Desk) apiAudit(v *visit) error {
	events, rest, err := d.eventsFor(v, v.r.URL.Query().Get("after"))
	if err != nil {
		return err
	}
	return v.json(http.StatusOK, naming(rest.Silent, map[string]any{"events": events, "next": rest.Next}))
}
