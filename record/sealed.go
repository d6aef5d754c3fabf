package main

// The shapes whose newsroom seals: from the start, or from the middle of the storm.

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// The leaver is hired and removed, and the loser loses a laptop.
const (
	leaver = "kit"
	loser  = "cy"
)

// makeKeys makes the administrator's folder and the safe's key, and returns the masthead's lines for those.
func (w *world) makeKeys() string {
	w.sealing.Store(true)
	w.enroller = w.newProgram(staff[0])
	w.enrolment = sh(w.dir, w.enroller.line("enrolment-key")...)
	return fmt.Sprintf("enrolment = %q\nrecovery = %q\n", w.enrolment, sh(w.dir, "lanternpost-editor", "recovery-key", "recovery.key"))
}

func (w *world) startEnroller() {
	var certificates []byte
	for _, n := range w.desks {
		text, err := os.ReadFile(filepath.Join(n.etc, "desk.crt"))
		must(err)
		certificates = append(certificates, text...)
	}
	write(filepath.Join(w.dir, "desks.pem"), string(certificates))
	w.enroller.start()
	w.codeOf(staff[0]) // which signs in
}

func (w *world) enrolStaff() {
	w.awaitReady(staff[0])
	each(staff[1:], func(who string) { w.enrol(who) })
}

// turnSealingOn follows "Sealing an existing newsroom" in docs/deploy.md, after a seizure that must find everything.
func (s *storm) turnSealingOn(r *rand.Rand) {
	s.calm.Lock()
	within(90, s.well)
	note(s.seize("unsealed"))
	s.calm.Unlock()
	e := Event{Kind: "fault", Op: "sealing", Node: names(s.desks), T0: now()}
	key := filepath.Join(s.dir, "cell0", "service.key")
	s.signMasthead(s.makeKeys(), key)
	s.startEnroller()
	s.installKey(key)
	for _, n := range s.desks {
		within(90, func() bool { return s.hit("stop", []*node{n}, 0, s.halt(syscall.SIGTERM, []*node{n})) })
		sleep(2)
	}
	s.enrolStaff()
	note(e)
	s.sealStored(pick(r, s.desks))
}

func (s *storm) sealStored(n *node) bool {
	said, err := s.command("seal stored", n, "lanternpost-desk", "seal-stored", "desk.toml", "--yes")
	return err == nil || strings.Contains(said, "some text is still in the clear") // which waits for sources, and says that all else is done
}

// crashPrograms kills one of the staff's now and then, until the storm is over.
func (s *storm) crashPrograms(r *rand.Rand) {
	for !within(10+25*r.Float64(), calm) {
		if p := programOf(pick(r, staff)); p != nil && p.busy.TryLock() {
			e := Event{Kind: "fault", Op: "kill program", Who: p.name, T0: now()}
			p.kill()
			p.start()
			note(e)
			p.busy.Unlock()
		}
	}
}

// changeStaff hires an editor, who reads everything and is removed. Then another loses a laptop.
func (s *storm) changeStaff(r *rand.Rand) {
	if persist("an editor could not be hired", func() bool { return s.hire(leaver) == nil }) && s.enrol(leaver) {
		each(s.people, func(p *person) {
			if p.began.Load() {
				read(Event{Who: leaver, Src: p.name, Conv: p.id.Load().(string)}, s.desks[0])
			}
		})
		s.noteKeysOf(leaver)
		persist("an editor could not be removed", func() bool { return s.remove(leaver).good() })
	}
	within(s.storm*(0.1+0.3*r.Float64()), calm)
	lost := programOf(loser)
	within(math.Inf(1), lost.busy.TryLock)
	note(Event{Kind: "fault", Op: "lost laptop", Who: loser})
	lost.kill()
	if s.enrol(loser) {
		s.recover(loser)
	}
}

func (w *world) remove(who string) *Event {
	return w.changeKeys(staff[0], "remove", who, map[string]string{"name": who})
}

// store makes one of the calls that an editors' program makes of a desk.
func (w *world) store(method string, argument, value any) bool {
	answer := struct{ Value, Problem any }{Value: value}
	e := Event{Op: "store", Who: staff[0]}
	return ask(&e, w.desks[rand.IntN(len(w.desks))], "POST", "/api/store/2/"+method, argument, into(&answer)) && answer.Problem == nil
}

// noteKeysOf records the IDs of the teams' keys that an editor has been given.
func (w *world) noteKeysOf(who string) {
	var stored struct {
		Wraps []struct {
			Key [8]byte
			To  [16]byte
		}
	}
	var fingerprint string
	persist("the key store could not be read", func() bool {
		fingerprint = w.keysOf(who).Fingerprint
		return fingerprint != "" && w.store("KeyStore", struct{}{}, &stored)
	})
	e := Event{Kind: "keys", Who: who}
	for _, wrap := range stored.Wraps {
		if fmt.Sprintf("%x", wrap.To) == fingerprint {
			e.Toks = append(e.Toks, fmt.Sprintf("%x", wrap.Key))
		}
	}
	note(e)
}

func (w *world) shareWith(who string) {
	for _, colleague := range staff {
		if colleague != who {
			body := map[string]string{"name": who, "code": w.codeOf(who)}
			persist(colleague+" could not share", func() bool { return w.changeKeys(colleague, "share", who, body).good() })
		}
	}
}

// recover follows "A lost laptop" in docs/editor.md, from its fourth step.
func (w *world) recover(who string, flags ...string) {
	w.shareWith(who)
	var request string
	persist("no request for the safe", func() bool {
		return ask(&Event{Op: "keys request", Who: who}, w.desks[0], "GET", "/api/keys/request", nil, asText(&request))
	})
	safe, err := os.MkdirTemp(w.dir, "safe")
	must(err)
	write(filepath.Join(safe, "request"), request)
	line := []string{"lanternpost-editor", "recover", "--key", "../recovery.key", "--enrolment-key", w.enrolment, "--code", w.codeOf(who), "request", "answer"}
	note(Event{Kind: "operator", Op: "recover", Who: who, Arg: sh(safe, append(line, flags...)...)})
	answer, err := os.ReadFile(filepath.Join(safe, "answer"))
	must(err)
	persist("the safe's answer was not taken", func() bool { return w.changeKeys(who, "answer", who, json.RawMessage(answer)).good() })
}

// settleKeys does what the manual asks of people once the faults are over. Afterwards every editor must have every key that is due.
func (s *storm) settleKeys() {
	if s.converts {
		persist("what was stored could not be sealed", func() bool { return s.sealStored(s.desks[0]) })
	} else {
		s.recover(loser)
	}
	for _, who := range staff {
		s.shareWith(who)
	}
	for _, who := range staff {
		if slices.ContainsFunc(s.people, func(p *person) bool { return s.stranded(p, who) }) {
			s.recover(who, "--hand-over")
		}
	}
	each(s.people, s.nameAgain)
	sleep(moment)
	each(staff, func(who string) { s.awaitReady(who) })
	s.noteKeysOf(staff[0])
}

// nameAgain has each editor of a conversation that has had a restriction name the same readers, which gives them that editor's keys.
func (s *storm) nameAgain(p *person) {
	id, _ := p.id.Load().(string)
	for _, who := range staff {
		e := Event{Op: "editors", Who: who, Src: p.name, Conv: id}
		t := read(e, s.desks[0]).Thread
		if t != nil && slices.ContainsFunc(t.Entries, func(e Entry) bool { return e.Kind == "audience" }) {
			e.Arg = strings.Join(t.Editors, ",")
			ask(&e, s.desks[0], "PATCH", asSeen(e, s.desks[:1]), map[string]any{"editors": t.Editors, "share_stored": true}, nil)
			note(e)
		}
	}
}

// stranded reports that an editor has a conversation with an entry that none of its editors can open: the last who could was shut out.
func (s *storm) stranded(p *person, who string) bool {
	length := 0
	open := map[int]bool{}
	for _, reader := range staff {
		id, _ := p.id.Load().(string)
		e := read(Event{Who: reader, Src: p.name, Conv: id}, s.desks[0])
		if e.Thread == nil {
			continue
		}
		for _, entry := range e.Thread.Entries {
			if !entry.closed() || entry.Kind == "share" {
				open[entry.Pos] = true
			}
		}
		if reader == who {
			length = e.Thread.Length
		}
	}
	return len(open) < length
}

// envelopes records what a desk's own API gives of a conversation. Each entry's Sum is the IDs of the keys that it is sealed to.
func (w *world) envelopes(e Event, length int) {
	e.Op = "envelopes"
	for len(e.Sums) < length {
		var page struct {
			Entries []struct{ Sealed []byte }
		}
		if !ask(&e, w.desks[0], "GET", fmt.Sprintf("/api/conversations/%s?from=%d", e.Conv, len(e.Sums)), nil, into(&page)) || len(page.Entries) == 0 {
			break
		}
		for _, entry := range page.Entries {
			e.Sums = append(e.Sums, strings.Join(recipients(entry.Sealed), " "))
		}
	}
	note(e)
}

// recipients reads a sealed body's header, as docs/sealing.md gives it.
func recipients(body []byte) (ids []string) {
	if len(body) == 0 {
		return nil
	}
	header := body[1+int(body[0])+2+16:]
	at := 1
	for i := range int(header[0]) {
		ids = append(ids, fmt.Sprintf("%x", header[at:at+8]))
		at += 8 + 32 + 48*min(i, 1)
	}
	return ids
}

// seizeSealed gives a newsroom that was unsealed the time that docs/secrets.md gives for what is deleted, and three minutes more.
func (w *world) seizeSealed() {
	e := w.seize("sealed")
	for end := now() + 15*60; w.converts && len(e.Toks) > 0 && now() < end; e = w.seize("sealed") {
		e.Op = "too soon"
		note(e)
		sleep(60)
	}
	note(e)
}
