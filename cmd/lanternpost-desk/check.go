package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/certfile"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/remind"
)

// checkPatience is how long each service has to answer.
const checkPatience = 20 * time.Second

// probes is the directory that a probe leaves in a folder.
const probes = "pr"

var errCheck = errors.New("mend what has failed, and check again")

type checkCmd struct {
	configArg
	// Shows that a reminder really arrives; the gain was not measured. Off because it writes to every editor. Use it after setting
	// reminders up, or changing them. See journal/reminders.md.
	Send bool `help:"Also send a reminder now, by mail and by webhook."`
	// Keeps an empty cluster from being made in a lost one's place; there is no gain to measure. Off because it fails once a cell has run.
	// Use it before `wick cluster create`, as install.sh does. See journal/bugs/bug-261-an-old-folder-founded-an-empty-cluster.md.
	New bool `help:"Only check that this cell has never used the folder or bucket."`
	// Tells a file that would stop the desk from a service that is down; there is no gain to measure. Off because a wrong bucket then passes.
	// Use it when a check has failed and the desk cannot wait, as install.sh does. See journal/bugs/bug-961-no-revocation-without-the-bucket.md.
	Offline bool `help:"Only check the files, and call no bucket, mail server or webhook."`
}

func (c checkCmd) Run(ctx context.Context) error {
	cfg, err := loadConfig(c.Config)
	if err != nil {
		return err
	}
	if c.New {
		return cfg.checkNew(ctx)
	}
	list := checklist{ctx: ctx, out: os.Stdout}
	list.try("file", func(context.Context) (string, error) {
		return "it and the intake's can be read", cfg.checkHosts()
	})
	list.try("keys", func(context.Context) (string, error) {
		if err := intake.RequireCellList(cfg.node); err != nil {
			return "", err
		}
		return intake.CheckKey(cfg.node)
	})
	list.try("node", func(context.Context) (string, error) {
		node := cfg.node
		node.NoArchive = true // a desk's are in its own file, and are checked below
		return intake.CheckStart(node, cfg.Listen)
	})
	if c.Offline {
		list.tryFiles(cfg)
	} else {
		list.tryAll(cfg, c.Send)
	}
	if list.failed {
		return errCheck
	}
	return nil
}

// A checklist goes on after a failure, so that one run shows all that is wrong.
type checklist struct {
	ctx    context.Context
	out    io.Writer
	failed bool
}

func (l *checklist) try(what string, check func(context.Context) (found string, err error)) {
	ctx, cancel := context.WithTimeout(l.ctx, checkPatience)
	defer cancel()
	found, err := check(ctx)
	if err != nil {
		l.failed = true
		fmt.Fprintf(l.out, "FAILED  %s: %v\n", what, err)
		return
	}
	fmt.Fprintf(l.out, "ok      %s: %s\n", what, found)
}

func (l *checklist) tryFiles(cfg config) {
	l.try("certificate", cfg.checkCertificate)
	l.try("documents and reminders", func(context.Context) (string, error) {
		_, _, archiveErr := cfg.Existing()
		_, remindersErr := cfg.reminders()
		return "their settings can be read", errors.Join(archiveErr, remindersErr)
	})
}

func (l *checklist) tryAll(cfg config, send bool) {
	l.try("certificate", cfg.checkCertificate)
	l.try("documents", cfg.checkArchive)
	if len(cfg.Folders()) > 0 {
		l.try("folders", cfg.checkFolders)
	}
	reminders, err := cfg.reminders()
	if err != nil || len(reminders.Channels) == 0 {
		l.try("reminders", func(context.Context) (string, error) {
			return "there are none, so only an open tab tells of a new tip: see [reminders] in docs/desk.md", err
		})
		return
	}
	for _, channel := range reminders.Channels {
		l.try(channel.Name(), func(ctx context.Context) (string, error) {
			if !send {
				return "it answers; --send sends a reminder to be sure", channel.Check(ctx)
			}
			_, err := channel.Send(ctx, remind.Reminder{Due: time.Now(), Desk: reminders.Desk})
			return "a reminder was sent: see that it arrives", err
		})
	}
}

var bareName = regexp.MustCompile(`^[\w.-]+$`)

// checkHosts fails on a name that no browser would send.
func (c config) checkHosts() error {
	for _, host := range c.hosts() {
		if net.ParseIP(host) == nil && !bareName.MatchString(host) {
			return fmt.Errorf(`%q is not a host's name: write it as "desk.example.org", with no https:// or port, and in its xn-- form if it has one`, host)
		}
	}
	return nil
}

// checkMakeable fails if this user could not make a folder that is not there.
func checkMakeable(folder string) error {
	for path := folder; ; path = filepath.Dir(path) {
		if _, err := os.Lstat(path); err != nil && path != filepath.Dir(path) {
			continue
		}
		if err := unix.Access(path, unix.W_OK); err != nil {
			return fmt.Errorf("%s cannot be made (%s: %w): make it for the desk's user, and see that any link leads somewhere", folder, path, err)
		}
		return nil
	}
}

// checkWritableBy fails if the desk's user, who may be unknown, surely cannot write in a folder, or make it. Root, who checks, always can.
func checkWritableBy(user *syscall.Stat_t, folder string) error {
	path := folder
	var dir syscall.Stat_t
	for syscall.Stat(path, &dir) != nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
	}
	if user == nil || dir.Uid == user.Uid || dir.Mode&0o022 != 0 {
		return nil
	}
	return fmt.Errorf("the desk's user cannot write in %s: run `mkdir -p %s && chown -R %d:%d %[2]s`", path, folder, user.Uid, user.Gid)
}

func (c config) checkCertificate(context.Context) (string, error) {
	files, err := c.certificate(slog.New(slog.DiscardHandler))
	if files == nil {
		return "there is none, and the desk listens on this machine alone", err
	}
	leaf := files.Leaf()
	if leaf.VerifyHostname(c.host()) != nil {
		return "", fmt.Errorf("it is not for %s: set host to the name that editors use, or %s", c.host(), certificateRemedy)
	}
	if err := files.CheckPrivate(c.host()); err != nil {
		return "", fmt.Errorf("%w: %s", err, certificateRemedy)
	}
	found := fmt.Sprintf("it is good for %s until %s", c.host(), leaf.NotAfter.UTC().Format(time.DateOnly))
	if advice := certfile.Advice(files.Chain(), time.Now()); advice != "" {
		found = fmt.Sprintf("it is good for %s, but %s", c.host(), advice)
	}
	for _, other := range c.OtherHosts { // which may be only for monitors
		if leaf.VerifyHostname(other) != nil {
			found += "; browsers will refuse it for " + other
		}
	}
	return found, nil
}

func (c config) checkNew(ctx context.Context) error {
	store, _, err := c.Existing()
	if err != nil || store == nil {
		return err
	}
	return archive.CheckNew(ctx, store, c.address, wick.Cell(c.node.Cell))
}

// checkFolders is apart from checkArchive, which tries them only as whoever runs it.
func (c config) checkFolders(context.Context) (_ string, err error) {
	for _, folder := range c.Folders() {
		err = errors.Join(err, checkWritableBy(firstUser(c.node.Dir, c.node.Key), folder))
	}
	return "none belongs to another user than the desk's", err
}

func (c config) checkArchive(ctx context.Context) (string, error) {
	store, unmade, err := c.Existing()
	var found []string
	for _, folder := range unmade {
		err = errors.Join(err, checkMakeable(folder))
		found = append(found, folder+" is not there yet, and the desk will make it")
	}
	if err != nil || store == nil {
		return strings.Join(found, "; "), cmp.Or(err, archive.CheckMark(ctx, nil, c.node.Dir))
	}
	store = c.guard(store)
	err = archive.CheckOwner(ctx, store, c.address)
	if errors.Is(err, archive.ErrOtherArchive) {
		return "", err
	}
	if err != nil {
		return "", fmt.Errorf("reading failed: %w: %s", err, c.archiveRemedy())
	}
	err = errors.Join(archive.Check(ctx, store), c.giveToDesk(probes), c.giveToDesk("log"))
	if errors.Is(err, archive.ErrKeepsVersions) {
		return "", err
	}
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, c.archiveRemedy())
	}
	found = append(found, "a few bytes were written, read back and deleted")
	unfilled, err := archive.Unfilled(ctx, store, c.node.Dir)
	for _, a := range unfilled {
		found = append(found, a.String()+" has yet to be filled")
	}
	return strings.Join(found, "; "), cmp.Or(archive.CheckMark(ctx, store, c.node.Dir), err)
}

func (c config) archiveRemedy() string {
	var remedies []string
	if len(c.Folders()) > 0 {
		remedies = append(remedies, "see that the desk's user owns that folder, and that its disk has room")
	}
	if len(c.Folders()) <= len(c.Mirrors) {
		remedies = append(remedies, "check the bucket's url and region, that it exists, and that the key in credentials may put, get, list and delete there")
	}
	return strings.Join(remedies, "; or ")
}
