package main

// A session that neither moves nor fails is a finding. Each kind of waiting is a lane, and a lane stands
// still from when something waits in it until anything in it moves. Only the time counts during which the
// record says that progress is owed.

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

const (
	// stallLimit is for chat, for opening a session, and for an editor's request.
	stallLimit = time.Minute
	// documentLimit is for all the documents together, since they may have to take turns. It allows for the
	// half minute that the spool keeps what was deleted, and for a retry that has backed off.
	documentLimit = 90 * time.Second
	// historyLimit is for old entries that are called unavailable, while documents are owed and so the bucket works.
	historyLimit = 30 * time.Second
)

// A period is a time during which progress was owed.
type period struct {
	debt
	from, to int64
}

// progress judges the lanes of one record.
type progress struct {
	*verdict
	periods []period
	end     int64 // of the record
}

// judgeProgress needs the lines in the order of their times.
func (v *verdict) judgeProgress(lines []line, work workload, excluded map[string]bool) {
	if len(lines) == 0 {
		return
	}
	p := &progress{verdict: v, end: lines[len(lines)-1].At}
	for _, l := range lines {
		switch last := len(p.periods) - 1; {
		case l.Kind == due:
			p.periods = append(p.periods, period{l.Debt, l.At, math.MaxInt64})
		case l.Kind == calm:
			p.periods = append(p.periods, period{everything, l.At, math.MaxInt64})
		case last >= 0 && (l.Kind == excused || l.Kind == audited):
			p.periods[last].to = min(p.periods[last].to, l.At)
		}
	}
	switch work {
	case tipsWork, clientWork:
		p.judgeConversations(lines)
		p.judgeHistory(lines)
		p.judgeGaps(lines)
	case ledgerWork:
		p.judgeSessions(lines, excluded)
	}
}

// A lane is one kind of waiting, of one session or conversation.
type lane struct {
	*progress
	name      string
	machine   string // the source's
	cell      string // that it waits on, by its name; or everyCell, or none if any will do
	documents bool   // it needs the archive
	limit     time.Duration
	waiting   map[string]bool
	done      map[string]bool // two programs' lines about one thing may come in either order
	since     int64           // when it last moved, or began to wait
	closed    bool            // nothing can move at present, and the client knows why
}

const everyCell = "every cell"

func cellName(c wick.Cell) string { return fmt.Sprint("cell ", int(c)) }

func cellOfSession(session string) string {
	id, _ := wick.ParseSessionID(session)
	return cellName(id.Cell())
}

func (p *progress) newLane(name, machine string) *lane {
	return &lane{progress: p, name: name, machine: machine, limit: stallLimit, waiting: map[string]bool{}, done: map[string]bool{}}
}

func (l *lane) add(key string, at int64) {
	if l.done[key] {
		return
	}
	if len(l.waiting) == 0 {
		l.since = at
	}
	l.waiting[key] = true
}

func (l *lane) finish(key string, at int64) {
	if l.waiting[key] {
		l.move(at)
	}
	delete(l.waiting, key)
	l.done[key] = true
}

// drop gives up on all that waits.
func (l *lane) drop(at int64) {
	l.move(at)
	clear(l.waiting)
}

func (l *lane) setClosed(closed bool, at int64) {
	l.move(at)
	l.closed = closed
}

// move judges the time for which the lane has stood still.
func (l *lane) move(at int64) {
	from := l.since
	l.since = at
	if len(l.waiting) == 0 || l.closed {
		return
	}
	for _, owed := range l.periods {
		if l.documents && !owed.Documents || owed.Except != "" && owed.Except == l.machine {
			continue
		}
		if owed.Down != "" && (l.cell == owed.Down || l.cell == everyCell) {
			continue
		}
		start := max(from, owed.from)
		still := time.Duration(min(at, owed.to)-start) * time.Microsecond
		l.stillest = max(l.stillest, still)
		if still > cmp.Or(owed.Within, l.limit) {
			l.breaks(moves, "%s stood still for %.0f s from %s, with %d waiting", l.name, still.Seconds(), clockTime(start), len(l.waiting))
		} else if at == l.end && owed.to > at {
			l.standing = max(l.standing, still)
		}
	}
}

func clockTime(at int64) string { return time.UnixMicro(at).Format(time.TimeOnly) }

// judgeSessions follows the chat of each ledger, in both directions.
func (p *progress) judgeSessions(lines []line, excluded map[string]bool) {
	type direction struct {
		*lane
		written, arrived int64
	}
	sessions := map[string]map[end]*direction{}
	for _, l := range lines {
		if l.Kind == wentBack { // what the service had written and not delivered is lost
			for _, directions := range sessions {
				d := directions[serviceEnd]
				d.drop(l.At)
				d.written = d.arrived
			}
		}
		if l.Kind != saved || excluded[l.Session] {
			continue
		}
		if sessions[l.Session] == nil {
			sessions[l.Session] = map[end]*direction{
				sourceEnd:  {lane: p.newLane(l.Session+": the source's chat", "")},
				serviceEnd: {lane: p.newLane(l.Session+": the service's chat", "")},
			}
		}
		out := sessions[l.Session][l.Who.End]
		in := sessions[l.Session][l.Who.End.other()]
		for _, d := range []*direction{out, in} {
			d.cell = cellOfSession(l.Session)
			if l.Who.End == sourceEnd {
				d.machine = l.Who.Name
			}
			if l.Ledger.State != wick.Open {
				d.setClosed(true, l.At)
			}
		}
		update := func(d *direction, written, arrived int64) {
			if arrived > d.arrived {
				d.drop(l.At)
			}
			d.written = max(d.written, written)
			d.arrived = max(d.arrived, arrived)
			if d.written > d.arrived {
				d.add("bytes", l.At)
			}
		}
		for _, f := range l.Ledger.Flows {
			if !f.Bulk {
				update(out, f.Out.Bytes, f.Acked)
				update(in, 0, f.Seen)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(sessions)) {
		sessions[id][sourceEnd].move(p.end)
		sessions[id][serviceEnd].move(p.end)
	}
}

// The lanes of one conversation.
type lanes struct {
	opening, messages, requests, replies *lane
	documents                            []string // those of its present session
}

// judgeConversations follows each conversation's lanes, and one lane for the documents of all.
func (p *progress) judgeConversations(lines []line) {
	all := map[string]*lanes{}
	documents := p.newLane("every document", "")
	documents.documents = true
	documents.limit = documentLimit
	for _, l := range lines {
		if l.Conversation == "" {
			continue
		}
		c := all[l.Conversation]
		if c == nil {
			name := l.Conversation + ": "
			c = &lanes{
				opening:  p.newLane(name+"opening a session", ""),
				messages: p.newLane(name+"the source's chat", ""),
				requests: p.newLane(name+"an editor's request", ""),
				replies:  p.newLane(name+"the editors' chat", ""),
			}
			if roleOf(l.Conversation) == regular { // which first tries to return, and only all the cells can call its codename unknown
				c.opening.cell = everyCell
			}
			all[l.Conversation] = c
		}
		if l.Who.End == serviceEnd {
			c.followEditor(l)
		} else {
			c.followSource(l, documents)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		c := all[id]
		for _, l := range []*lane{c.opening, c.messages, c.requests, c.replies} {
			l.move(p.end)
		}
	}
	documents.move(p.end)
}

// judgeHistory gives a lane to each reading that was told of unavailable entries.
func (p *progress) judgeHistory(lines []line) {
	readings := map[string]*lane{}
	for _, l := range lines {
		switch r := readings[l.Text]; {
		case l.Kind == withheld:
			r = p.newLane(l.Conversation+": history that was called unavailable", "")
			r.documents = true
			r.limit = historyLimit
			r.add(l.Text, l.At)
			readings[l.Text] = r
		case l.Kind == yielded && r != nil:
			r.drop(l.At)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(readings)) {
		readings[name].move(p.end)
	}
}

// judgeGaps checks that a return is given the whole history, if the bucket worked from its beginning to its end.
func (p *progress) judgeGaps(lines []line) {
	began := map[string]int64{}
	for _, l := range lines {
		if l.Kind == opening {
			began[l.Conversation] = l.At
		}
		throughout := func(owed period) bool { return owed.Documents && owed.from <= began[l.Conversation] && l.At <= owed.to }
		if l.Kind == shorted && slices.ContainsFunc(p.periods, throughout) {
			p.breaks(truthful, "%s: at %s a return was told that history is unavailable, and the bucket worked", l.Conversation, clockTime(l.At))
		}
	}
}

// settle notes the cell that has the conversation.
func (c *lanes) settle(session string) {
	for _, l := range []*lane{c.opening, c.messages, c.requests, c.replies} {
		l.cell = cellOfSession(session)
	}
}

func (c *lanes) followEditor(l line) {
	switch l.Kind {
	case offered:
		c.requests.add(l.Entry.Sum, l.At)
	case accepted:
		c.requests.finish(l.Entry.Sum, l.At)
		if l.Entry.Kind == lanternpost.FromEditor {
			c.replies.add(l.Entry.Sum, l.At)
		}
	}
}

func (c *lanes) followSource(l line, documents *lane) {
	for _, own := range []*lane{c.opening, c.messages, c.replies} {
		own.machine = cmp.Or(own.machine, l.Who.Name)
	}
	switch key := l.Entry.Sum; {
	case l.Kind == opening || l.Kind == left:
		if l.Kind == opening {
			c.opening.add("session", l.At)
		} else {
			c.opening.drop(l.At)
		}
		c.messages.drop(l.At)
		c.replies.setClosed(true, l.At)
		for _, key := range c.documents {
			delete(documents.waiting, key)
		}
		c.documents = nil
	case l.Kind == ready:
		c.opening.drop(l.At)
		c.replies.setClosed(false, l.At)
		c.settle(l.Session)
	case l.Kind == ending: // from now on replies wait for the next session
		c.replies.setClosed(true, l.At)
	case l.Kind == moved:
		documents.move(l.At)
	case l.Kind == accepted && l.Entry.Kind == lanternpost.Upload:
		c.documents = append(c.documents, key)
		documents.add(key, l.At)
	case l.Kind == accepted:
		c.messages.add(key, l.At)
	case l.Kind == shown:
		c.opening.move(l.At) // a history may take long to come back
		for _, any := range []*lane{c.messages, c.replies, documents} {
			any.finish(key, l.At)
		}
	}
}
