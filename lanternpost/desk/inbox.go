package desk

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/newsroom"
)

const (
	pageSize = 50
	// maxBulk is the most conversations in one action, and bulkWorkers how many are changed at once.
	maxBulk     = 2000
	bulkWorkers = 32
	// searchTime is how long one page of a search reads conversations. The next page goes on from there.
	searchTime = 3 * time.Second
)

// A view is one of the inbox's lists.
type view struct {
	Key, Title, Empty string
	has               func(r *row, editor string) bool
}

// A source that has written nothing is in no list: there is nothing to read, and sessions are cheap.
func (r *row) listed() bool { return r.Entries > 0 && !r.Spam }

var views = []view{
	{"", "Inbox", "No source has written yet. New conversations appear here by themselves.", func(r *row, _ string) bool { return r.listed() }},
	{"unread", "Unread", "Everything has been read.", func(r *row, _ string) bool { return r.listed() && r.Unread > 0 }},
	{"mine", "Mine", "Nothing is assigned to you.", func(r *row, editor string) bool { return r.listed() && r.Assignee == editor }},
	{"unassigned", "Unassigned", "Every conversation has an editor.", func(r *row, _ string) bool { return r.listed() && r.Assignee == "" }},
	{"documents", "With documents", "No source has sent a document yet.", func(r *row, _ string) bool { return r.listed() && r.Count[lanternpost.Upload] > 0 }},
	{"spam", "Spam", "Nothing is marked as spam.", func(r *row, _ string) bool { return r.Spam }},
	{"silent", "Nothing sent", "No source has connected without writing.", func(r *row, _ string) bool { return r.Entries == 0 && !r.Spam }},
}

// A query picks a page of conversations.
type query struct {
	View   view
	Label  string
	Search string
	After  string
}

func parseQuery(form url.Values) (query, error) {
	q := query{Label: form.Get("label"), Search: strings.TrimSpace(form.Get("q")), After: form.Get("after")}
	i := slices.IndexFunc(views, func(v view) bool { return v.Key == form.Get("view") })
	if i < 0 {
		return q, badInput("There is no such view. Leave it out, or use unread, mine, unassigned, documents, spam or silent.")
	}
	q.View = views[i]
	return q, nil
}

// URL returns the address of the query's page that starts after a cursor.
func (q query) URL(after string) string {
	form := url.Values{}
	for key, value := range map[string]string{"view": q.View.Key, "label": q.Label, "q": q.Search, "after": after} {
		if value != "" {
			form.Set(key, value)
		}
	}
	return strings.TrimSuffix("/?"+form.Encode(), "?")
}

func (p place) String() string { return fmt.Sprintf("%d.%s", p.active, p.id) }

func parsePlace(cursor string) (p place, err error) {
	active, id, _ := strings.Cut(cursor, ".")
	if p.active, err = strconv.ParseInt(active, 10, 64); err != nil || p.id.UnmarshalText([]byte(id)) != nil {
		return p, badInput("That page's address is cut short. Start again from the first page.")
	}
	return p, nil
}

// find returns up to limit of the query's conversations, and a cursor if there may be more.
func (d *Desk) find(ctx context.Context, editor string, q query, limit int) (found []*row, next string, err error) {
	var after place
	if q.After != "" {
		if after, err = parsePlace(q.After); err != nil {
			return nil, "", err
		}
	}
	terms := slices.Collect(words(q.Search))
	var wanted sketch
	for _, t := range terms {
		wanted.add(t)
	}
	rows := d.index.list(func(r *row) bool {
		return q.View.has(r, editor) && (q.Label == "" || slices.Contains(r.Labels, q.Label)) &&
			(q.After == "" || r.place().compare(after) > 0) && (r.named(terms) || r.holder.words.covers(&wanted))
	})
	deadline := time.Now().Add(searchTime)
	var last *row
	for r := range rows {
		if last != nil && (len(found) == limit || time.Now().After(deadline)) {
			return found, last.place().String(), nil
		}
		last = r
		match := r.named(terms)
		if !match {
			if match, err = d.mentions(ctx, r.ID, terms); err != nil && !errors.Is(err, newsroom.ErrNotFound) {
				return nil, "", err
			}
		}
		if match {
			found = append(found, r)
		}
	}
	return found, "", nil
}

// named reports whether the terms are the conversation's ID, or all part of its nickname, as no terms are.
func (r *row) named(terms []string) bool {
	if len(terms) == 1 && len(terms[0]) == 2*len(r.ID) {
		return terms[0] == r.ID.String()
	}
	for _, t := range terms {
		if !strings.EqualFold(t, shade(r.ID)) && !strings.EqualFold(t, bird(r.ID)) && (len(t) != 4 || t != hex.EncodeToString(r.ID[:2])) {
			return false
		}
	}
	return true
}

// mentions reports whether each term is somewhere in the conversation.
func (d *Desk) mentions(ctx context.Context, id lanternpost.ID, terms []string) (bool, error) {
	v, err := d.room.Look(ctx, id)
	if err != nil {
		return false, err
	}
	missing := slices.Clone(terms)
	for e, err := range d.room.Entries(ctx, v, 0) {
		if err != nil {
			return false, err
		}
		for w := range words(searchable(e)) {
			if missing = slices.DeleteFunc(missing, func(t string) bool { return t == w }); len(missing) == 0 {
				return true, nil
			}
		}
	}
	return false, nil
}

type inboxPage struct {
	query
	Views []view
	Tally tally
	Rows  []*row
	Next  string
	// Drawn keeps "all that match" from reaching what came after the editor looked.
	Drawn place
	Done  string
}

func (d *Desk) inboxPage(v *visit) error {
	q, err := parseQuery(v.r.Form)
	if err != nil {
		return err
	}
	p := inboxPage{query: q, Views: views, Tally: d.index.tally(v.editor.Name), Drawn: place{active: d.now().UnixNano()}}
	if p.Rows, p.Next, err = d.find(v.ctx, v.editor.Name, q, pageSize); err != nil {
		return err
	}
	if a, ok := actions[v.r.Form.Get("did")]; ok {
		n, _ := strconv.Atoi(v.r.Form.Get("n"))
		p.Done = fmt.Sprintf("%s: %s.", count(n, "conversation"), a.done)
	}
	return d.render(v, "inbox", page{Title: q.View.Title, Data: p})
}

// An action is something that an editor does to one conversation or many.
type action struct {
	done   string
	change func(argument string) newsroom.Change
}

var actions = map[string]action{
	"read":    {"marked as read", func(string) newsroom.Change { return newsroom.Change{Read: new(1 << 30)} }},
	"unread":  {"marked as unread", func(string) newsroom.Change { return newsroom.Change{Read: new(0)} }},
	"spam":    {"marked as spam", func(string) newsroom.Change { return newsroom.Change{Spam: new(true)} }},
	"unspam":  {"marked as not spam", func(string) newsroom.Change { return newsroom.Change{Spam: new(false)} }},
	"assign":  {"assigned", func(name string) newsroom.Change { return newsroom.Change{Assignee: &name} }},
	"label":   {"labelled", func(label string) newsroom.Change { return newsroom.Change{Label: label} }},
	"unlabel": {"unlabelled", func(label string) newsroom.Change { return newsroom.Change{Unlabel: label} }},
	"delete":  {done: "deleted"},
}

// act audits an action, and takes it on each conversation that still exists.
func (d *Desk) act(v *visit, name, argument string, ids ...lanternpost.ID) error {
	a, ok := actions[name]
	argument = strings.TrimSpace(argument)
	switch {
	case !ok:
		return badInput("Go back, and choose what to do.")
	case name == "label" && argument == "":
		return badInput("The label is empty. Go back, and type one.")
	case name == "assign" && argument != "":
		var assignee account
		if _, err := d.load(v.ctx, d.accountKey(argument), &assignee); err != nil {
			return err
		} else if assignee.Hash == nil {
			return badInput("There is no editor of that name. Choose another.")
		}
	case name != "label" && name != "unlabel":
		argument = ""
	}
	if len(argument) > newsroom.MaxName {
		return newsroom.ErrLongName
	}
	if err := d.record(v, a.done, argument, ids...); err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(v.ctx)
	g.SetLimit(bulkWorkers)
	for _, id := range ids {
		g.Go(func() (err error) {
			if a.change == nil {
				err = d.room.Delete(ctx, id)
			} else {
				err = d.room.Change(ctx, id, a.change(argument))
			}
			if len(ids) > 1 && errors.Is(err, newsroom.ErrNotFound) {
				return nil
			}
			return err
		})
	}
	return g.Wait()
}

func (d *Desk) bulkForm(v *visit) error {
	form := v.r.PostForm
	q, err := parseQuery(form)
	if err != nil {
		return err
	}
	var ids []lanternpost.ID
	if form.Has("all") {
		all := q
		all.After = form.Get("drawn")
		rows, _, err := d.find(v.ctx, v.editor.Name, all, maxBulk)
		if err != nil {
			return err
		}
		for _, r := range rows {
			ids = append(ids, r.ID)
		}
	} else {
		ids = make([]lanternpost.ID, min(len(form["id"]), maxBulk))
		for i := range ids {
			if ids[i].UnmarshalText([]byte(form["id"][i])) != nil {
				return errNoPage
			}
		}
	}
	if len(ids) == 0 {
		return badInput("Nothing was selected. Go back, and tick some conversations first.")
	}
	name, argument := form.Get("do"), form.Get("argument")
	if name == "delete" && !form.Has("sure") {
		return d.render(v, "delete", page{Title: "Delete", Data: struct {
			query
			IDs []lanternpost.ID
		}{q, ids}})
	}
	if name == "assign" {
		argument = v.editor.Name
	}
	if err := d.act(v, name, argument, ids...); err != nil {
		return err
	}
	return v.redirect(withQuery(q.URL(q.After), fmt.Sprintf("did=%s&n=%d", name, len(ids))))
}

func withQuery(address, query string) string {
	if strings.Contains(address, "?") {
		return address + "&" + query
	}
	return address + "?" + query
}
