package rig

// These are for a cell that has one node. Each has that node lose its disk, and starts it on what a restore makes.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store/archiver"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/goback"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/tipline"
)

// Recover restores a cell from its log.
func (r *Rig) Recover(node int) {
	r.t.Helper()
	r.Stop(node)
	r.restore(node, intake.Recovery{Died: must.Get(intake.LogHead(r.t.Context(), r.logged(node)))(r.t)})
}

// RecoverStale is Recover, by an operator who cannot say that the log is whole.
func (r *Rig) RecoverStale(node int) { r.restore(node, intake.Recovery{}) }

// Replace leaves the node running, and restores its cell in another folder.
func (r *Rig) Replace(node int) {
	cfg := r.logged(node)
	cfg.Dir = r.t.TempDir()
	must.Get(intake.Recover(r.t.Context(), cfg, intake.Recovery{Force: true}))(r.t)
}

// BackUp makes a backup. restore goes back to that, which is stale.
func (r *Rig) BackUp(node int) (restore func()) {
	backup := r.copySpool(node)
	return func() { r.restore(node, intake.Recovery{Copy: bytes.NewReader(backup), GoBack: true}) }
}

// BackUpToGoBack makes a backup. goBack goes back to that with the log's help, but for the conversations that it names.
func (r *Rig) BackUpToGoBack(node int) (goBack func(undo ...tipline.ID) goback.Report) {
	try := r.BackUpToTry(node)
	return func(undo ...tipline.ID) goback.Report { return must.Get(try(undo...))(r.t) }
}

// BackUpToTry is BackUpToGoBack, for a restore that may be refused. The node then starts again on its old spool.
func (r *Rig) BackUpToTry(node int) (try func(undo ...tipline.ID) (goback.Report, error)) {
	backup := r.copySpool(node)
	return func(undo ...tipline.ID) (report goback.Report, err error) {
		r.Stop(node)
		plan := goback.Plan{Node: r.logged(node), Undo: undo}
		plan.Made = must.Get(archiver.TimeOfCopy(must.Get(spoolconfig.Of(plan.Node))(r.t), bytes.NewReader(backup)))(r.t)
		plan.LogEnd = must.Get(intake.LogHead(r.t.Context(), plan.Node))(r.t)
		aside := filepath.Join(r.t.TempDir(), "spool")
		must.Succeed(r.t, os.Rename(r.Dir(node), aside))
		amend, err := plan.Amend(r.t.Context(), bytes.NewReader(backup), &report)
		if err == nil {
			_, err = intake.Recover(r.t.Context(), plan.Node, intake.Recovery{Force: true, Died: plan.LogEnd, Amend: amend})
		}
		if err != nil {
			must.Succeed(r.t, os.RemoveAll(r.Dir(node)))
			must.Succeed(r.t, os.Rename(aside, r.Dir(node)))
		}
		r.Restart(node)
		return report, err
	}
}

// EndLog returns a restore that loses all that the cell saves from now on, as if that had been its last second.
// It is not stale, so a test should meanwhile confirm nothing that takes access away.
func (r *Rig) EndLog(node int) (restore func()) {
	backup := r.copySpool(node)
	return func() {
		r.Stop(node)
		cfg := r.logged(node)
		for _, log := range cfg.Archives {
			for _, name := range must.Get(log.List(r.t.Context(), fmt.Sprintf("log/%d/", cfg.Cell), ""))(r.t) {
				must.Succeed(r.t, log.Delete(r.t.Context(), name))
			}
		}
		r.restore(node, intake.Recovery{Copy: bytes.NewReader(backup), Whole: true})
	}
}

func (r *Rig) copySpool(node int) []byte {
	admin := must.Get(replica.NewAdmin(must.Get(spoolconfig.Of(r.configs[node].Intake))(r.t)))(r.t)
	defer admin.Close()
	var backup bytes.Buffer
	must.Succeed(r.t, admin.Backup(r.t.Context(), &backup))
	return backup.Bytes()
}

// logged returns a node's settings, with its archives.
func (r *Rig) logged(node int) intake.Config {
	cfg := r.configs[node].Intake
	cfg.Archives = r.configs[node].Archive.Logs()
	return cfg
}

// RecoverHalfway restores a cell, which stops once it has begun its log, and before its newsroom has opened.
func (r *Rig) RecoverHalfway(node int, stale bool) {
	r.Stop(node)
	var how intake.Recovery
	if !stale {
		how.Died = must.Get(intake.LogHead(r.t.Context(), r.logged(node)))(r.t)
	}
	r.rebuild(node, how)
	must.Succeed(r.t, must.Get(intake.Listen(r.t.Context(), r.logged(node)))(r.t).Close())
}

func (r *Rig) restore(node int, how intake.Recovery) {
	r.t.Helper()
	r.rebuild(node, how)
	r.Restart(node)
}

func (r *Rig) rebuild(node int, how intake.Recovery) {
	r.t.Helper()
	r.Stop(node)
	how.Force = true // which spares the wait to see that the log stands still
	must.Succeed(r.t, os.RemoveAll(r.Dir(node)))
	must.Get(intake.Recover(r.t.Context(), r.logged(node), how))(r.t)
}

// CopyAll is [archive.Copy] for every part.
func CopyAll(ctx context.Context, to, from newsroom.Archive) (copied int64, err error) {
	var all []archive.Part
	for part, err := range from.Parts(ctx) {
		if err != nil {
			return 0, err
		}
		if part.Name != "mark" {
			all = append(all, part)
		}
	}
	return archive.Copy(ctx, to, from, all...)
}

// A DownLog is a folder whose log takes nothing while it is down. Its parts are not affected.
type DownLog struct {
	newsroom.Folder
	Down atomic.Bool
}

// Logs implements [archive.Archive].
func (f *DownLog) Logs() []intake.Archive {
	return []intake.Archive{downLog{f.Folder.Logs()[0], &f.Down}}
}

type downLog struct {
	intake.Archive
	down *atomic.Bool
}

func (l downLog) Put(ctx context.Context, name string, body []byte) error {
	if l.down.Load() {
		return errors.New("it is down")
	}
	return l.Archive.Put(ctx, name, body)
}
