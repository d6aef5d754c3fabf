package main

// A scratch folder has a copy of the spool, which must not outlast its command: no deletion would reach it.

import (
	"errors"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"example.org/wick/internal/base/durable"
	"example.org/wick/lanternpost/newsroom"
)

const (
	scratchPrefix = "lanternpost-desk-scratch-"
	// scratchProof is in a scratch folder, and has that folder's name. A name alone proves nothing, and a folder that was renamed is being kept.
	scratchProof = "made-as-scratch"
	scratchWork  = "work"
)

// deferHangUps is set by main alone, since a test in virtual time cannot take signals.
var deferHangUps = func() (resume func()) { return func() {} }

// deferSignals keeps a terminal that has gone, or a closed pipe, from killing the program until resume is called.
func deferSignals() (resume func()) {
	hangUps := make(chan os.Signal, 1)
	pipes := make(chan os.Signal, 1) // these may be a socket's, and the next line that is printed brings another
	if !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(hangUps, syscall.SIGHUP)
	}
	signal.Notify(pipes, syscall.SIGPIPE)
	return func() {
		signal.Stop(pipes)
		signal.Stop(hangUps)
		if len(hangUps) > 0 {
			syscall.Kill(os.Getpid(), syscall.SIGHUP)
		}
	}
}

// inScratch calls use with a temporary folder that has room for a copy of the spool, and then removes that.
func inScratch(cfg config, use func(dir string) error) error {
	if err := clearScratch(); err != nil {
		return err
	}
	if err := (roomyFolder{newsroom.Folder(os.TempDir()), cfg.node.Dir}).checkRoomForSpool(); err != nil {
		return err
	}
	defer deferHangUps()()
	dir, err := os.MkdirTemp("", scratchPrefix)
	if err != nil {
		return err
	}
	lock, err := os.Open(dir)
	if err == nil {
		defer lock.Close()
		syscall.Flock(int(lock.Fd()), syscall.LOCK_EX) // where there are no locks, clearScratch gets none either
		err = durable.WriteFile(filepath.Join(dir, scratchProof), []byte(filepath.Base(dir)), 0o600)
	}
	work := filepath.Join(dir, scratchWork)
	if err == nil {
		err = durable.MkdirAll(work, 0o700)
	}
	if err == nil {
		err = use(work)
	}
	return errors.Join(err, removeScratch(dir))
}

// removeScratch takes the proof last, so that a removal which is cut short can be finished.
func removeScratch(dir string) error {
	if err := unlessMissing(durable.RemoveAll(filepath.Join(dir, scratchWork))); err != nil {
		return err
	}
	return durable.RemoveAll(dir)
}

// clearScratch removes the scratch folders of this user's commands that were killed.
func clearScratch() error {
	files, _ := os.ReadDir(os.TempDir()) // a shared one may not be listed
	var err error
	for _, file := range files {
		if file.IsDir() && strings.HasPrefix(file.Name(), scratchPrefix) && isOwn(file) {
			err = errors.Join(err, removeUnlocked(filepath.Join(os.TempDir(), file.Name())))
		}
	}
	return err
}

func isOwn(file fs.DirEntry) bool {
	info, err := file.Info()
	return err == nil && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid()
}

func removeUnlocked(dir string) error {
	lock, err := os.Open(dir)
	if err != nil {
		return unlessMissing(err)
	}
	defer lock.Close()
	proof, _ := os.ReadFile(filepath.Join(dir, scratchProof)) // it is written once the lock is held
	if string(proof) != filepath.Base(dir) || syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return nil
	}
	return removeScratch(dir)
}
