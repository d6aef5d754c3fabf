// Lanternpost-desk is a newsroom's end of the tip line: a Wick intake node, with
// the editors' web application and HTTP API. docs/deploy.md sets one up.
package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/base/certfile"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/command/cli"
	"example.org/wick/internal/command/garbage"
	"example.org/wick/lanternpost/desk"
	"example.org/wick/lanternpost/newsroom"
)

type commands struct {
	Run         runCmd         `cmd:"" help:"Run an intake node and its desk."`
	Check       checkCmd       `cmd:"" help:"Try the desk's file: its keys, its spool, its certificate, its bucket, its mail server and its webhook."`
	Invite      inviteCmd      `cmd:"" help:"Print a link at which someone sets up an account, or replaces a lost passphrase."`
	Certificate certificateCmd `cmd:"" help:"Make a self-signed TLS certificate, if you have no other."`
	Masthead    mastheadCmd    `cmd:"" help:"Sign the newsroom's name, its words to sources, and the keys that messages and documents are sealed to. Run it where the root key is."`
	SealStored  sealStoredCmd  `cmd:"" help:"Seal the messages from before the newsroom sealed them."`
	Link        linkCmd        `cmd:"" help:"Print the link for sources, and write its QR code or a landing page."`
	Backup      backupCmd      `cmd:"" help:"Save an offline copy of the whole newsroom, while it runs: every cell's spool, and the documents and history in its folder or bucket."`
	Restore     restoreCmd     `cmd:"" help:"Rebuild this desk's cell, to its last second, from its archives. Failing that, use a backup."`
	Sweep       sweepCmd       `cmd:"" help:"Make a backup, and then remove from the folder or bucket whatever no cell knows of. Run it after a restore, or after one was put back."`
	Survey      surveyCmd      `cmd:"" help:"Count the sessions and conversations that no editor has touched, by when they opened."`
	Purge       purgeCmd       `cmd:"" help:"Clear away those of one stretch of time, after an attack."`
	Address     addressCmd     `cmd:"" help:"Print the address that sources need."`
}

func main() {
	deferHangUps = deferSignals
	cli.Main("lanternpost-desk", "A newsroom's end of the Lanternpost tip line.", &commands{})
}

type configArg struct {
	Config string `arg:"" help:"The desk's TOML file."`
}

type runCmd struct{ configArg }

func (c runCmd) Run(ctx context.Context) error {
	cfg, err := loadConfig(c.Config)
	if err != nil {
		return err
	}
	log := slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: cfg.node.Log}))
	store, err := cfg.archive()
	if err != nil {
		return err
	}
	reminders, err := cfg.reminders()
	if err != nil {
		return fmt.Errorf("%s: %w", c.Config, err)
	}
	certificate, err := cfg.certificate(log)
	if err != nil {
		return err
	}
	listener, err := cfg.listen(certificate)
	if err != nil {
		return err
	}
	defer listener.Close()
	opened := garbage.Opening(ctx)
	room, err := newsroom.Open(ctx, newsroom.Config{Intake: cfg.node, Archive: store, FoldAfter: time.Duration(cfg.FoldSeconds) * time.Second, Log: log})
	opened()
	if err != nil && ctx.Err() != nil { // it was stopped while it waited, which is no failure
		return nil
	}
	if err != nil {
		return err
	}
	if err := errors.Join(showCertificate(room.Node(), certificate), room.Node().Register(cfg.backupMetric())); err != nil {
		return errors.Join(err, room.Close())
	}
	go garbage.Bound(ctx, room.Node().LogMemory)
	d := desk.New(room, desk.Config{Key: cfg.key, Hosts: cfg.hosts(), Keep: time.Duration(cfg.KeepDays) * 24 * time.Hour, Reminders: reminders, Log: log})
	log.Info("the desk is open", "url", cfg.url(), "address", room.Node().Address())
	if masthead, err := room.Masthead(); !masthead.Seals() {
		log.Warn("documents are not sealed, so this server can read them: see `lanternpost-desk masthead`", "err", err)
	}
	if !room.Sealed() {
		log.Warn(`messages are not sealed, so this server can read them: see docs/deploy.md, "Sealing an existing newsroom"`)
	}

	g, running := errgroup.WithContext(ctx)
	g.Go(func() error { return d.Serve(running, listener) })
	g.Go(room.Node().Wait)
	<-running.Done()
	closeErr := room.Close()
	if err := g.Wait(); ctx.Err() == nil {
		return err
	}
	return closeErr
}

func (c config) listen(certificate *certfile.Files) (net.Listener, error) {
	listener, err := netio.Listen("tcp", c.Listen)
	if err != nil {
		return nil, fmt.Errorf("%w: stop what is using it, or change listen", err)
	}
	if certificate == nil {
		return listener, nil
	}
	return tls.NewListener(listener, &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: certificate.Get, NextProtos: []string{"h2", "http/1.1"}}), nil
}

type inviteCmd struct {
	configArg
	Name string `arg:"" help:"The name that they will sign in with."`
	// Gives the powers below; there is no gain to measure. Off because few should hold them. Use it for the first administrator, or to
	// rescue the last. See journal/desk.md.
	Admin bool `help:"Let them manage people, delete, and read the audit log."`
}

func (c inviteCmd) Run() error {
	cfg, err := loadConfig(c.Config)
	if err != nil {
		return err
	}
	path, err := cfg.key.Invite(c.Name, c.Admin, time.Now())
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Give this link to %s. It works once, within a day, on any node.\n", c.Name)
	fmt.Println(cfg.url() + path)
	return nil
}

type addressCmd struct{ configArg }

func (c addressCmd) Run() error {
	cfg, err := loadConfig(c.Config)
	if err != nil {
		return err
	}
	fmt.Println(cfg.address)
	return nil
}
