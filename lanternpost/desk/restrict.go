package desk

// A restricted conversation does not exist for anyone else, administrators included. Requests for one
// conversation are checked by its owner, since greet makes them all as the editor (newsroom.As). Lists
// and counts all go through one test (filing.Filing.OpenTo). That leaves the audit
// log, which this file edits for its reader.

import (
	"context"
	"maps"
	"slices"
	"strings"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/tipline"
)

// intendRestriction is intend, for limiting a conversation to some editors, or with none opening it to all.
func (d *Desk) intendRestriction(v *visit, c *newsroom.Change, choices []string) error {
	if d.room.Sealed() {
		return screens.ErrSealed
	}
	editors, err := d.checkRestriction(v, choices)
	if err != nil {
		return err
	}
	c.Editors = &editors
	action, detail := restrictionWords(editors)
	return d.record(v, action, detail, v.id)
}

// intendSigned is intendRestriction, for what the editors' program has signed.
func (d *Desk) intendSigned(v *visit, c *newsroom.Change, signed []newsroom.Message) error {
	messages, err := d.checkMessages(v, screens.Submission{Messages: signed})
	if err != nil {
		return err
	}
	if messages[0].Editors == nil {
		return errTooMuch
	}
	c.Signed = &messages
	c.Editors = messages[0].Editors
	action, detail := restrictionWords(*c.Editors)
	return d.record(v, action, detail, v.id)
}

// checkRestriction returns the IDs of the editors who are chosen for one.
func (d *Desk) checkRestriction(v *visit, choices []string) ([]string, error) {
	if len(choices) > newsroom.MaxEditors {
		return nil, newsroom.ErrManyEditors
	}
	editors, err := d.chosen(v, choices...)
	if len(editors) > 0 && !slices.Contains(editors, v.editor.ID()) {
		return nil, screens.BadInput("Name yourself too, so that a slip cannot lose the conversation. Any of the others can then take you off.")
	}
	return editors, err
}

func restrictionWords(editors []string) (action, detail string) {
	if len(editors) == 0 {
		return "opened to all editors", ""
	}
	return "restricted", strings.Join(screens.NamesOf(editors), ", ")
}

// An admission asks which of some conversations an editor may see.
type admission struct {
	Editor string
	IDs    []tipline.ID
}

// maxAdmission is the most conversations in one.
const maxAdmission = 10_000

// admits returns a test of whether there is a card, and an editor may see its conversation.
func (d *Desk) admits(ctx context.Context, editor string) func(*newsroom.Card) bool {
	members, _ := d.room.Members(ctx) // a node that cannot read its cell closes every team
	return func(card *newsroom.Card) bool { return card != nil && card.Filing().OpenTo(editor, members[editor]) }
}

var admitsMethod = intake.Method[admission, []tipline.ID]("desk.admits")

func (d *Desk) admitsHere(ctx context.Context, question admission) (admitted []tipline.ID, err error) {
	if err := d.cells.CheckMajority(ctx); err != nil {
		return nil, err // the catalogue may be out of date
	}
	admits := d.admits(ctx, question.Editor)
	for _, id := range question.IDs {
		if admits(d.catalogue.Card(id)) {
			admitted = append(admitted, id)
		}
	}
	return admitted, nil
}

// eventsFor returns a page of the audit log as an administrator may see it. No line is left out, or
// restricting a conversation would be a way to work unobserved. But a line names a conversation only
// if its cell says that the reader may see it, and has its detail only if that is so of them all,
// on every page if it is another editor's search: see series.go.
func (d *Desk) eventsFor(v *visit, after string) ([]event, auditRest, error) {
	events, rest, err := d.events(v.ctx, after)
	if err != nil {
		return nil, rest, err
	}
	othersPage := func(e event) bool { return e.Paged && e.Detail != "" && e.Editor != v.editor.ID() }
	var wanted []pageName
	admitted := map[tipline.ID]bool{}
	for _, e := range events {
		if othersPage(e) {
			wanted = append(wanted, nameOfPage(e.key, e))
		}
		for _, id := range e.Conversations {
			admitted[id] = false
		}
	}
	pages, whole := d.findingsOf(v.ctx, wanted)
	for _, page := range pages {
		for _, id := range page.Conversations {
			admitted[id] = false
		}
	}
	for ids := range slices.Chunk(slices.Collect(maps.Keys(admitted)), maxAdmission) {
		answers, _ := fanout.Gather(v.ctx, d.cells, d.cells.All(), admitsMethod, admission{v.editor.ID(), ids}, fanout.Patience)
		for _, id := range slices.Concat(answers...) {
			admitted[id] = true
		}
	}
	secret := slices.DeleteFunc(pages, func(page finding) bool {
		return !page.Deleted && !slices.ContainsFunc(page.Conversations, func(id tipline.ID) bool { return !admitted[id] })
	})
	for i, e := range events {
		name := nameOfPage(e.key, e)
		if othersPage(e) && (!whole || slices.ContainsFunc(secret, func(page finding) bool { return page.goesWith(name) })) {
			events[i].Detail = ""
		}
		events[i].withhold(admitted)
	}
	d.withholdWords(v, events)
	return events, rest, nil
}

func (e *event) withhold(admitted map[tipline.ID]bool) {
	named := len(e.Conversations)
	e.Conversations = slices.DeleteFunc(e.Conversations, func(id tipline.ID) bool { return !admitted[id] })
	e.NotDone = slices.DeleteFunc(e.NotDone, func(id tipline.ID) bool { return !admitted[id] })
	e.Withheld = named - len(e.Conversations)
	if e.Withheld > 0 {
		e.Detail = ""
		e.Reason = ""
	}
}
