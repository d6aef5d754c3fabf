package main

// The editors' own programs, in a sealed newsroom. They run beside the recorder, which asks them on its loopback.

import (
	"bufio"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// A program is one folder, and the process that has it open.
type program struct {
	w         *world
	name, dir string
	task      atomic.Pointer[task]
	pages     atomic.Pointer[url.URL]
	busy      sync.Mutex // held by a fault
}

// programs has the one through which each editor works, by name. An editor who has none asks the desks.
var programs sync.Map

// atTheDesk are the requests that go to a desk all the same.
var atTheDesk = []string{"probe", "audit", "dismiss", "envelopes", "store", "clear"}

func programOf(who string) *program {
	stored, _ := programs.Load(who)
	p, _ := stored.(*program)
	return p
}

func (w *world) newProgram(name string) *program {
	dir, err := os.MkdirTemp(w.dir, "laptop-"+name)
	must(err)
	p := &program{w: w, name: name, dir: filepath.Join(dir, "folder")}
	write(filepath.Join(w.dir, "passphrase"), "the passphrase of a folder\n")
	sh(w.dir, p.line("init")...)
	return p
}

func (p *program) line(args ...string) []string {
	return append([]string{"lanternpost-editor", "--dir", p.dir, "--passphrase-file", filepath.Join(p.w.dir, "passphrase")}, args...)
}

// start runs the program, and makes it its editor's.
func (p *program) start() {
	w := p.w
	args := p.line("run", "--address", w.address, "--network", w.network, "--ca", filepath.Join(w.dir, "desks.pem"), "--proxy", "none")
	for i := range w.desks { // so that each editor begins at another
		desk := "https://" + w.desks[(i+int(p.name[0]))%len(w.desks)].ip + ":8443"
		if w.hostile {
			desk = "http://" + standIn
		}
		args = append(args, "--desk", desk)
	}
	cmd := exec.Command(args[0], args[1:]...)
	log := w.log("editor-" + p.name)
	defer log.Close()
	cmd.Stderr = log
	stretching <- struct{}{}
	task := machines.spawn(cmd)
	line, _ := bufio.NewReader(task.out).ReadString('\n')
	<-stretching
	pages, _ := url.Parse(strings.TrimSpace(strings.TrimPrefix(line, "pages:")))
	p.pages.Store(pages)
	p.task.Store(task)
	programs.Store(p.name, p)
	go func() {
		status := task.wait()
		if p.task.Load() == task {
			note(Event{Kind: "exit", Op: "by itself", Node: "editor-" + p.name, Status: status, Err: w.lastLine("editor-" + p.name)})
		}
	}()
}

func (p *program) kill() {
	if task := p.task.Swap(nil); task != nil {
		task.signal(syscall.SIGKILL)
		task.wait()
	}
}

// keys is what a program says of its own.
type keys struct {
	Fingerprint, Code string
	Ready             bool
	Editors           []struct{ Name, Fingerprint string }
}

func (w *world) keysOf(who string) (k keys) {
	ask(&Event{Op: "keys", Who: who}, w.desks[0], "GET", "/api/keys", nil, into(&k))
	return k
}

func (w *world) codeOf(who string) (code string) {
	within(120, func() bool { code = w.keysOf(who).Code; return code != "" })
	return code
}

// changeKeys records one request under /api/keys, about an editor.
func (w *world) changeKeys(who, verb, about string, body any) *Event {
	e := Event{Op: "keys " + verb, Who: who, Arg: about}
	ask(&e, w.desks[0], "POST", "/api/keys/"+verb, body, nil)
	return note(e)
}

// persist repeats a step until it is done. That it never is breaks a promise.
func persist(what string, step func() bool) bool {
	done := within(300, step)
	if !done {
		mark("stuck", what)
	}
	return done
}

func (w *world) awaitReady(who string) bool {
	return persist(who+"'s program was never ready", func() bool { return w.keysOf(who).Ready })
}

func (w *world) tryEnrolling(who string) *Event {
	return w.changeKeys(staff[0], "enrol", who, map[string]any{"name": who, "code": w.codeOf(who), "earlier": true})
}

// enrol gives an editor a new laptop, and has the administrator type its code.
func (w *world) enrol(who string) bool {
	w.newProgram(who).start()
	return persist(fmt.Sprint(who, " could not be enrolled"), func() bool { return w.tryEnrolling(who).good() }) && w.awaitReady(who)
}
