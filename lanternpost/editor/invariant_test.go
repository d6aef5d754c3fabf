package editor

// The invariant of who reads, held against a real network, desk, editors' programs and devices:
// at rest, every entry opens for all its present readers and for the safe; nobody else is given a key;
// and a request that fails changes nothing. The rules are those of model_test.go.

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	mathrand "math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/sealing"
)

var (
	newsrooms     = flag.Int("newsrooms", 4, "how many sequences of acts TestWhoMayReadAtADesk draws")
	firstNewsroom = flag.Int("first-newsroom", 0, "the seed of the first of those")
)

var modelStaff = []string{"lena", "mara", "omar"}

// A saga is a story in a world. Its conversation has a reader whenever it is at rest. mara enrols, and never loses her laptop.
type saga struct {
	*world
	rules
	random  *mathrand.Rand
	laptops map[string]*laptop // each account's latest
	all     []*laptop          // with those that are lost
	source  *rig.Source
	team    uint16
	deleted bool   // the source's first entry
	restore func() // to the latest backup
	// restored says that the source has yet to be heard from since a restore.
	restored bool

	// away says that the source's device is off. It may still go by any of the audiences in stale, where nil is the whole team.
	away  bool
	stale []map[string]bool

	texts []string
	// forTeam and forAll are the texts that the conversation's whole team, or all editors, have been meant to read.
	forTeam, forAll map[string]bool
	// meant has the texts that each laptop has been meant to read.
	meant map[*laptop]map[string]bool
}

// faultyDesks fail one call that would change a conversation, as a desk does that has just been cut off.
type faultyDesks struct {
	Desks
	// countdown is that call's number, counted from now.
	countdown atomic.Int32
}

func (f *faultyDesks) Change(ctx context.Context, c screens.Change) error {
	if f.countdown.Add(-1) == 0 {
		return errSilent
	}
	return f.Desks.Change(ctx, c)
}

func (f *faultyDesks) Submit(ctx context.Context, s screens.Submission) ([]int, error) {
	if f.countdown.Add(-1) == 0 {
		return nil, errSilent
	}
	return f.Desks.Submit(ctx, s)
}

func newSaga(t *testing.T, seed int) *saga {
	w := unsealedOn(t, rig.StartThin)
	s := &saga{world: w, random: mathrand.New(mathrand.NewPCG(uint64(seed), 0))}
	s.laptops = map[string]*laptop{}
	s.keyed = map[string]bool{}
	s.forTeam = map[string]bool{}
	s.forAll = map[string]bool{}
	s.meant = map[*laptop]map[string]bool{}
	mara := s.add(w.enrolling())
	s.add(mara.hire("lena", true))
	s.add(mara.hire("omar", true))
	s.teams = map[string]*[]string{"Courts": {"lena", "omar"}}
	mara.staff("Courts", "lena", "omar")
	s.awaitList()
	s.begin(uint16(min(seed%3, 1)))
	s.restore = w.EndLog(0)
	return s
}

func (s *saga) add(l *laptop) *laptop {
	s.laptops[l.editor] = l
	s.keyed[l.editor] = true
	s.all = append(s.all, l)
	s.meant[l] = map[string]bool{}
	return l
}

func (s *saga) coin() bool { return s.random.IntN(2) == 0 }

func (s *saga) pick(among []string) string { return among[s.random.IntN(len(among))] }

func (s *saga) text(kind string) string {
	s.texts = append(s.texts, fmt.Sprint(kind, " ", len(s.texts)))
	return s.texts[len(s.texts)-1]
}

// begin has editors try their hand on a source that is silent, until its first entry fixes the team.
func (s *saga) begin(team uint16) {
	s.source = s.Begin()
	s.team = team
	early := s.laptops[s.pick(modelStaff)]
	early.reads(s.source)
	if s.coin() {
		s.t.Log(early.editor, "tries a silent source")
		s.refuses(early, "POST", "/messages", object{"id": "early", "text": "too soon", "note": true})
		s.refuses(early, "PATCH", "", object{"editors": []string{early.editor}, "label": "too soon"})
	}
	if s.coin() {
		reply := s.text("greeting")
		s.forAll[reply] = true
		s.writes(early, reply, false)
	}
	if team != 0 {
		s.chosen = s.teams["Courts"]
		s.chooses(s.source, team)
	}
	if s.coin() {
		s.say(s.source, s.text("tip"))
		return
	}
	s.t.Log("the first entry is a document, which is deleted")
	s.deleted = true
	must.Get(s.source.Upload(s.t.Context(), "", s.text("document"), strings.NewReader("the figures")))(s.t)
	s.say(s.source)
	must.Succeed(s.t, s.Rooms[0].DeleteDocument(s.t.Context(), s.source.ID, len(s.history(s.source))-1))
}

// filing is all that a request could change at the desk.
func (s *saga) filing() string {
	view := must.Get(s.Rooms[0].Look(s.t.Context(), s.source.ID))(s.t)
	return fmt.Sprint(view.Entries, view.Editors, view.Teams, view.Labels, view.Assignee, view.Version())
}

// request reports whether a request succeeded. If not, it must have changed nothing.
func (s *saga) request(l *laptop, method, route string, body object) bool {
	before := ""
	for before != s.filing() { // until no program has a share left to file
		before = s.filing()
		time.Sleep(2 * retryAfter)
	}
	status, answer, err := l.try(method, path(s.source)+route+"?version="+l.version(s.source), body)
	must.Succeed(s.t, err)
	if after := s.filing(); status >= 300 && after != before {
		s.t.Fatalf("%s %v gives %d %s, and has changed %s to %s", method, body, status, answer, before, after)
	}
	return status < 300
}

func (s *saga) refuses(l *laptop, method, route string, body object) {
	if s.request(l, method, route, body) {
		s.t.Fatalf("%s %v is not refused", method, body)
	}
}

// writes tries until the program has what it needs. Only after a restore may that take an act of the editor's.
func (s *saga) writes(l *laptop, text string, note bool) {
	message := object{"id": rand.Text(), "text": text, "note": note}
	s.until("200", func() string {
		status, answer, _ := l.try("POST", path(s.source)+"/messages", message)
		if status == 200 {
			return "200"
		}
		if s.restored && strings.Contains(string(answer), "is missing: set who may read it again") {
			s.t.Log(l.editor, "is told to set the readers again")
			s.setReaders(l, slices.DeleteFunc(s.readers(), func(string) bool { return s.named == nil }))
		}
		return l.editor + " cannot write: " + string(answer)
	})
}

// sends is writes for a file, whose bytes follow from its name.
func (s *saga) sends(l *laptop, name string) {
	s.until("200", func() string {
		status, answer := l.attach(s.source, "id="+url.QueryEscape(name), name, bytesOf(name))
		if status == 200 {
			return "200"
		}
		return l.editor + " cannot send a file: " + string(answer)
	})
}

func bytesOf(name string) []byte { return []byte("the bytes of " + name) }

// checkFiles holds that each reader can have every file's very bytes, and that no other editor can.
func (s *saga) checkFiles() {
	for _, e := range s.history(s.source) {
		if e.Kind != lanternpost.FromEditor || e.Document == nil {
			continue
		}
		for _, account := range modelStaff {
			l := s.laptops[account]
			status, got, _ := l.try("GET", fmt.Sprint(path(s.source), "/documents/", e.Position), nil)
			if reads := slices.Contains(s.readers(), account); reads != (status == 200) || reads && !bytes.Equal(got, bytesOf(e.ID)) {
				s.t.Fatalf("%s is given %d %q for %q, whose readers are %v", account, status, got, e.ID, s.readers())
			}
			var stored []byte
			_, content, err := l.desks.Document(l.context(), screens.Part{Target: screens.Target{ID: s.source.ID}, Position: e.Position})
			if err == nil {
				stored = must.Get(io.ReadAll(content))(s.t)
				content.Close()
			}
			if (err == nil) != slices.Contains(s.readers(), account) || bytes.Contains(stored, bytesOf("")) {
				s.t.Fatalf("the desk gives %s %q and %v for %q, whose readers are %v", account, stored, err, e.ID, s.readers())
			}
		}
	}
}

func (s *saga) setReaders(l *laptop, accounts []string) {
	s.until("204", func() string {
		status, answer, _ := l.try("PATCH", path(s.source)+"?version="+l.version(s.source), object{"editors": append([]string{}, accounts...)})
		return strings.TrimSpace(fmt.Sprint(status, " ", string(answer)))
	})
	s.noteReaders(accounts)
}

func (s *saga) noteReaders(accounts []string) {
	s.stale = append(s.stale, s.named)
	s.named = nil
	for _, account := range accounts {
		s.named = with(s.named, account, true)
	}
}

// awaitList waits until every program has mara's latest list, and the source's gateway has had time to pass that on.
func (s *saga) awaitList() {
	serial := s.laptops["mara"].program.folder.secrets().Own.Serial
	for account, l := range s.laptops {
		if s.keyed[account] {
			s.awaits(account+" has the list", func() bool { return l.keys().Serial == serial })
			l.awaitReady()
		}
	}
	time.Sleep(2 * time.Second)
}

// staysSignedIn takes a new invitation, as an editor must whose last one came after the backup that is restored.
func (s *saga) staysSignedIn(l *laptop) {
	if _, err := l.desks.Who(l.context()); err == screens.ErrSignedOut {
		l.token = must.Get(l.desks.Join(s.t.Context(), l.joining()))(s.t).Token
	}
}

// handOver has a reader keep the conversation alone, and leave its team. The safe gives it to an heir, and the reader then comes back.
func (s *saga) handOver(reader *laptop) {
	mara := s.laptops["mara"]
	heir := s.laptops[s.pick(slices.DeleteFunc(slices.Clone(modelStaff), func(account string) bool { return account == reader.editor }))]
	s.setReaders(reader, []string{reader.editor})
	s.staff(reader, heir.editor)
	s.until("<nil>", func() string { return fmt.Sprint(mara.handOver(reader.editor+"/1", heir.editor)) })
	s.until("<nil>", func() string { return fmt.Sprint(heir.program.catchUp(heir.context(), s.source.ID)) })
	heir.awaitReady().recover(true)
	s.noteReaders([]string{heir.editor})
	s.noteMeant()
	s.converse()
	s.staff(heir, heir.editor, reader.editor)
}

// staff sets the team's members, to whom a colleague then gives the past.
func (s *saga) staff(colleague *laptop, members ...string) {
	s.laptops["mara"].staff("Courts", members...)
	*s.teams["Courts"] = members
	s.awaitList()
	for _, account := range members {
		s.shares(colleague.editor, account)
	}
}

// shares is the manual's Share the past.
func (s *saga) shares(from, to string) {
	if from != to && s.keyed[from] && s.keyed[to] {
		s.laptops[from].awaitReady().call(204, "POST", "/api/keys/share", object{"name": to, "code": s.laptops[to].keys().Code})
	}
}

// replace follows the manual's steps for a lost laptop, but for the safe.
func (s *saga) replace(accounts ...string) {
	mara := s.laptops["mara"]
	for _, account := range accounts {
		s.laptops[account].stop()
		s.keyed[account] = false
	}
	if s.coin() {
		s.t.Log("the keys are removed first")
		for _, account := range accounts {
			mara.call(204, "POST", "/api/keys/remove", object{"name": account})
		}
		s.awaitList()
		if s.coin() && !s.away {
			s.sourceWrites()
		}
	}
	for _, account := range accounts {
		s.add(mara.hire(account, true))
	}
	s.awaitList()
	for _, account := range accounts {
		for _, colleague := range modelStaff {
			s.shares(colleague, account)
		}
	}
}

// sourceWrites may do so before the device has heard of the latest audiences.
func (s *saga) sourceWrites() string {
	text := s.text("message")
	for _, named := range s.stale {
		s.forTeam[text] = s.forTeam[text] || named == nil
		for account := range named {
			s.meant[s.laptops[account]][text] = s.meant[s.laptops[account]][text] || s.member(account)
		}
	}
	if s.away {
		s.source.Resume()
		s.away = false
	}
	s.until("<nil>", func() string {
		_, err := s.source.Send(s.t.Context(), "", []byte(text))
		if err == lanternpost.ErrChooseTeam && s.deleted { // nothing in a history says which the source chose
			must.Succeed(s.t, s.source.ChooseTeam(s.t.Context(), s.team))
		}
		return fmt.Sprint(err)
	})
	s.say(s.source)
	s.noteMeant()
	return text
}

// noteMeant lets the present readers have all that is written so far.
func (s *saga) noteMeant() {
	for _, text := range s.texts {
		s.forTeam[text] = s.forTeam[text] || s.named == nil
		for account, l := range s.laptops {
			reads := slices.Contains(s.readers(), account) || s.forTeam[text] && s.member(account) || s.forAll[text] && s.keyed[account]
			s.meant[l][text] = s.meant[l][text] || reads
		}
	}
}

// draw returns a reader, and some of the staff who include that reader.
func (s *saga) draw() (*laptop, []string) {
	reader := s.pick(s.readers())
	return s.laptops[reader], slices.DeleteFunc(slices.Clone(modelStaff), func(account string) bool { return account != reader && s.coin() })
}

func (s *saga) act(do string) {
	reader, some := s.draw()
	members := slices.DeleteFunc(slices.Clone(some), func(account string) bool { return !s.member(account) })
	s.t.Log(do, reader.editor, some)
	switch do {
	case "restrict":
		s.setReaders(reader, members)
	case "lift":
		s.setReaders(reader, nil)
	case "crossing": // the source's message crosses a change of readers
		s.setReaders(reader, members)
		s.sourceWrites()
	case "faulty change":
		desks := &faultyDesks{Desks: reader.desks.Desks}
		reader.restartWith(desks)
		reader.awaitReady()
		desks.countdown.Store(1 + s.random.Int32N(2))
		if s.request(reader, "PATCH", "", object{"editors": members, "label": "harbour"}) {
			s.noteReaders(members)
		}
		desks.countdown.Store(0)
		s.refuses(reader, "PATCH", "", object{"editors": []string{}, "assignee": "nobody"})
	case "note", "reply":
		s.writes(reader, s.text(do), do == "note")
	case "file":
		s.sends(reader, s.text(do))
	case "message":
		s.sourceWrites()
	case "away":
		s.source.Close()
		s.away = true
	case "staff":
		s.staff(reader, some...)
	case "hand over":
		if s.chosen != nil {
			s.handOver(reader)
		}
	case "new safe":
		mara := s.laptops["mara"]
		s.replacedSafes = append(s.replacedSafes, s.recovery)
		s.recovery = sealing.NewSeed()
		s.name(mara)
		s.awaits("the list is renewed", func() bool { return mara.program.folder.secrets().Own.Recovery == s.recovery.Keys().Identity() })
		s.awaitList()
	case "lost laptop":
		s.replace(s.pick([]string{"lena", "omar"}))
	case "lost laptops":
		s.replace("lena", "omar")
	case "second device":
		s.source = s.returns(s.source, 2)
		s.away = false
	case "restore":
		s.source.Close()
		s.restore()
		s.startDesk()
		for _, account := range modelStaff {
			s.staysSignedIn(s.laptops[account])
		}
		s.source.Resume()
		s.away = false
		s.restored = true
		fallthrough
	case "back up":
		s.restore = s.EndLog(0)
	}
	if !slices.Contains([]string{"note", "reply", "file", "message", "away", "second device", "back up", "restore"}, do) { // the rest wait for the log
		s.restore = s.EndLog(0)
	}
	s.noteMeant()
}

// opened returns what some keys make of the desk's whole history, however often they try.
func (s *saga) opened(me *sealing.Keys, teams map[sealing.KeyID]*sealing.Keys) (texts []string, closed int) {
	trust := &s.laptops["mara"].program.keyring.Load().Trust
	thread := sealing.NewThread(me, sealing.Editor, s.source.ID, func(id sealing.KeyID) *sealing.Keys { return teams[id] })
	history := slices.DeleteFunc(s.history(s.source), func(e lanternpost.Entry) bool { return deleted(e) || e.Format == lanternpost.Plain })
	for _, e := range slices.Concat(history, history) {
		if e.Kind == lanternpost.Share {
			thread.Shares = append(thread.Shares, sealing.ParseShare(thread.Unseal(trust, e.Travelled()).Text)...)
		}
	}
	for _, e := range history {
		switch text := thread.Unseal(trust, e.Travelled()).Text; {
		case unshown(e.Kind):
		case text == nil:
			closed++
		case e.Kind == lanternpost.FromEditor && e.Document != nil:
			texts = append(texts, sealing.ParseAttachment(*e.Travelled().File, text).Name)
		default:
			texts = append(texts, string(text))
		}
	}
	return texts, closed
}

func (s *saga) openedBy(l *laptop) []string {
	texts, _ := s.opened(l.program.me, l.program.keyring.Load().teams)
	return texts
}

// openedBySafe uses the recovery keys, and the wraps that the desks have for those.
func (s *saga) openedBySafe() (texts []string, closed int) {
	keys := map[sealing.KeyID]*sealing.Keys{}
	trust := s.laptops["mara"].program.keyring.Load().Trust
	wraps := must.Get(s.Rooms[0].KeyStore(s.t.Context()))(s.t).Wraps
	for _, seed := range append(s.replacedSafes, s.recovery) {
		safe := seed.Keys()
		keys[safe.Identity().Key().ID()] = safe
		for _, w := range wraps {
			i := slices.IndexFunc(trust.Personnel.Keys, func(key sealing.TeamKey) bool { return key.Key.ID() == w.Key })
			if i >= 0 && w.To == safe.Identity().Fingerprint() {
				keys[w.Key] = must.Get(safe.UnwrapTeam(trust.Address, trust.Personnel.Keys[i].Key, w.Sealed))(s.t).Keys()
			}
		}
	}
	return s.opened(s.recovery.Keys(), keys)
}

// shown returns the texts on a laptop's page, with the verdict in the place of any that is closed.
func (s *saga) shown(l *laptop) (texts []string) {
	var c struct {
		Entries []struct {
			Kind, Text, Doubted, Seal string
			Document                  struct{ Name string }
		}
	}
	_, answer, _ := l.try("GET", path(s.source), nil)
	if json.Unmarshal(answer, &c) != nil || c.Entries == nil {
		return []string{string(answer)}
	}
	for _, e := range c.Entries {
		switch {
		case e.Seal == "no_key" && e.Kind != "share", e.Seal == "forged":
			texts = append(texts, e.Seal)
		case e.Kind != "audience" && e.Kind != "share" && e.Seal != "plain" && e.Text+e.Doubted != "":
			texts = append(texts, e.Text+e.Doubted)
		case e.Kind == "editor":
			texts = append(texts, e.Document.Name)
		}
	}
	return texts
}

// rest holds the newsroom to the invariant. A reader asks the safe, without --hand-over, only for what no reader can open.
func (s *saga) rest() {
	defer s.describeFailure()
	var written []string
	s.until("0 entries are closed to the safe", func() string {
		var closed int
		written, closed = s.openedBySafe()
		return fmt.Sprint(closed, " entries are closed to the safe")
	})
	lacking := slices.Clone(written)
	for _, account := range s.readers() {
		has := s.openedBy(s.laptops[account])
		lacking = slices.DeleteFunc(lacking, func(text string) bool { return slices.Contains(has, text) })
	}
	if len(lacking) > 0 || s.teamPastIsLost() {
		asker := s.pick(s.readers())
		s.t.Log(asker, "asks the safe for", lacking)
		s.laptops[asker].sees(s.source)
		s.t.Logf("the safe reports %+v", s.laptops[asker].recover(false))
		for _, account := range modelStaff {
			s.shares(asker, account)
		}
	}
	for _, account := range s.readers() {
		s.until(fmt.Sprint(account, written), func() string { return fmt.Sprint(account, s.shown(s.laptops[account])) })
	}
	for i, l := range s.all {
		for _, text := range s.openedBy(l) {
			if !s.meant[l][text] {
				s.t.Fatalf("laptop %d, which is %s's, opens %q", i, l.editor, text)
			}
		}
	}
	atDesk := slices.DeleteFunc(slices.Clone(modelStaff), func(account string) bool {
		l := s.laptops[account]
		return must.Get(l.desks.Logs(l.context(), []filing.From{{ID: s.source.ID}}))(s.t)[0].Gone
	})
	if !slices.Equal(atDesk, s.readers()) {
		s.t.Fatalf("the desk gives it to %v, but its readers are %v", atDesk, s.readers())
	}
	s.checkFiles()
}

// describeFailure logs what each reader's program has made of the history.
func (s *saga) describeFailure() {
	if !s.t.Failed() {
		return
	}
	s.t.Log("the desk has", s.filing())
	for _, e := range s.history(s.source) {
		s.t.Log("desk", e.Position, e.Kind, e.Author)
	}
	for _, account := range s.readers() {
		s.laptops[account].program.with(s.source.ID, func(c *conversation) error {
			for i, it := range c.items {
				s.t.Log(account, i, it.Kind, it.Verdict, "serial", it.Serial, "recipients", len(it.Recipients))
			}
			return nil
		})
	}
}

// teamPastIsLost reports that every member of the conversation's team has lost a laptop with one of its keys.
func (s *saga) teamPastIsLost() bool {
	held := map[sealing.KeyID]*sealing.Keys{}
	for _, l := range s.laptops {
		maps.Copy(held, l.program.keyring.Load().teams)
	}
	return s.chosen != nil && slices.ContainsFunc(s.laptops["mara"].program.keyring.Load().Personnel.Keys, func(key sealing.TeamKey) bool {
		return held[key.Key.ID()] == nil
	})
}

// hearsAfterRestore is hears for a source who reconnects, once, if the restore has ended their session.
func (s *saga) hearsAfterRestore(source *rig.Source, text string) {
	var person sync.WaitGroup
	defer person.Wait()
	ctx, heard := context.WithCancel(s.t.Context())
	defer heard()
	person.Go(func() {
		if eventually(ctx, time.Minute, func() bool { return source.Session().Err() != nil }) {
			s.t.Log("the source reconnects:", source.Session().Err())
			if err := source.Reconnect(s.t.Context()); err != nil {
				s.t.Error(err)
			}
		}
	})
	s.hears(source, text)
}

// converse has the source write once it has heard a reader. Then just the readers' keys must open that.
func (s *saga) converse() {
	defer s.describeFailure()
	reader, _ := s.draw()
	reply := s.text("reply")
	s.writes(reader, reply, false)
	if s.away {
		s.source.Resume()
		s.away = false
	}
	if s.restored {
		s.hearsAfterRestore(s.source, reply)
	} else {
		s.hears(s.source, reply)
	}
	s.restored = false
	s.stale = nil
	secret := s.sourceWrites()
	byKey := slices.DeleteFunc(slices.Clone(modelStaff), func(account string) bool { return !slices.Contains(s.openedBy(s.laptops[account]), secret) })
	if !slices.Equal(byKey, s.readers()) {
		s.t.Fatalf("the keys of %v open it, but its readers are %v", byKey, s.readers())
	}
}

func TestWhoMayReadAtADesk(t *testing.T) {
	t.Parallel()
	for seed := *firstNewsroom; seed < *firstNewsroom+*newsrooms; seed++ {
		virtual.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			s := newSaga(t, seed)
			s.noteMeant()
			acts := []string{"restrict", "restrict", "restrict", "lift", "staff", "staff", "second device", "second device", "back up", "restore",
				"faulty change", "note", "reply", "message", "crossing", "away", "away", "lost laptop", "lost laptops", "hand over", "new safe"}
			s.random.Shuffle(len(acts), func(i, j int) { acts[i], acts[j] = acts[j], acts[i] })
			acts = slices.Insert(slices.Insert(acts, 3+seed%5, "file"), 12+seed%7, "file")
			talkative := seed%4 == 3
			story := s.random
			aside := mathrand.New(mathrand.NewPCG(uint64(seed), 76)) // for files, so that they change no other act's draws
			for _, do := range acts {
				s.random = story
				if do == "file" {
					s.random = aside
				}
				s.act(do)
				if s.restored {
					s.converse()
				}
				s.rest()
				if talkative {
					s.converse()
				}
			}
			s.random = story
			s.converse()
			s.rest()
		})
	}
}
