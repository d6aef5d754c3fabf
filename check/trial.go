package main

// What all the trials have in common: saying when progress is owed, and giving the clients orders.

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"
)

// maxMemory is what no intake node may pass, in KiB.
const maxMemory = 2 << 20

// A debt is what must keep moving at present. Chat, opening a session and the editors' requests always must.
type debt struct {
	Documents bool   `json:",omitzero"`
	Except    string `json:",omitzero"` // a sources' machine to which nothing is owed
	Down      string `json:",omitzero"` // a cell that is down, by its name: nothing is owed to its sessions
	// Within, if set, takes the place of the usual limits.
	Within time.Duration `json:",omitzero"`
}

var everything = debt{Documents: true}

// owe tells the judge that the system has no excuse for standing still while fn runs.
func (w *world) owe(d debt, fn func()) {
	w.write(line{Kind: due, Debt: d})
	fn()
	w.write(line{Kind: excused})
}

// watch owes progress for a time. If something is then standing still, it waits until that moves or is a finding.
func (w *world) watch(ctx context.Context, d debt, atLeast time.Duration) {
	const moving = 10 * time.Second // a wait this short is an ordinary one
	w.owe(d, func() {
		sleep(ctx, max(atLeast, moving+time.Second))
		await(ctx, max(documentLimit, d.Within), func() bool {
			w.write(line{Kind: note, Text: "looking for what stands still"})
			lines, err := readRecords(w.dir)
			w.must(err)
			v := judge(lines)
			return v.standing < moving || !sleep(ctx, 5*time.Second)
		})
	})
}

// heal waits until the network and the cluster work again, and then until all that waited has moved.
func (w *world) heal(ctx context.Context) error {
	if err := w.mark.await(ctx); err != nil {
		return err
	}
	w.watch(ctx, everything, 0)
	return nil
}

func (w *world) announce(format string, args ...any) {
	w.write(line{Kind: fault, Text: fmt.Sprintf(format, args...)})
}

func (w *world) expect(kind string) { w.write(line{Kind: expected, Text: kind}) }

func (w *world) remark(format string, args ...any) {
	w.write(line{Kind: note, Text: fmt.Sprintf(format, args...)})
}

// order makes a file that the clients look for. They never see half of it.
func (w *world) order(file, text string) {
	path := filepath.Join(w.dir, file)
	w.must(os.WriteFile(path+".new", []byte(text), 0o644))
	w.must(os.Rename(path+".new", path))
}

func (w *world) withdraw(file string) { w.must(os.RemoveAll(filepath.Join(w.dir, file))) }

var residentMemory = regexp.MustCompile(`RssAnon:\s+(\d+)`)

// watchMemory records each intake node's memory whenever that has grown by a tenth.
func (w *world) watchMemory(ctx context.Context, m *machine) {
	for most := 0; sleep(ctx, time.Second); {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", m.signal(0)))
		field := residentMemory.FindSubmatch(status)
		if field == nil {
			continue
		}
		kib, _ := strconv.Atoi(string(field[1]))
		if kib > most+most/10 || kib > maxMemory && most <= maxMemory {
			most = kib
			w.write(line{Kind: resident, Text: m.name, N: kib})
		}
	}
}
