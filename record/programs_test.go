package main

// The commands that the recorder runs, as functions. Each joins the product's packages as its main package does.

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/base/settings"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/desk"
	"example.org/wick/lanternpost/desk/remote"
	"example.org/wick/lanternpost/editor"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/sealing"
)

const folderPassphrase = "the passphrase of a folder"

// recoveryKey is in the safe.
var recoveryKey = sealing.NewSeed()

// program returns what a command line runs, and the folder that a kill must leave as it was.
func (m *oneProcess) program(c invocation) (run func(context.Context, invocation) error, disk string) {
	name := c.args[0] + " " + c.args[1]
	if c.args[1] == "--dir" {
		name = c.args[0] + " " + c.args[5]
	}
	switch name {
	case "wick-node relay", "wick-node gateway", "wick-node authority":
		return m.runHop, ""
	case "lanternpost-desk run":
		return m.runDesk, c.machine.spool()
	case "lanternpost-editor run":
		return m.runEditor, c.flag("--dir")
	case "record source":
		return runSource, c.args[4]
	case "wick cluster":
		return m.clusterStatus, ""
	case "lanternpost-desk masthead":
		return m.signMasthead, ""
	case "lanternpost-desk invite":
		return m.invite, ""
	case "lanternpost-editor init":
		return initFolder, ""
	case "lanternpost-editor enrolment-key":
		return printEnrolmentKey, ""
	case "lanternpost-editor recovery-key":
		return printRecoveryKey, ""
	case "lanternpost-editor recover":
		return answerAtTheSafe, ""
	}
	panic(fmt.Sprint("add a function for ", c.args))
}

// flags returns the value after each use of a flag.
func (c invocation) flags(name string) (values []string) {
	for i, arg := range c.args[:len(c.args)-1] {
		if arg == name {
			values = append(values, c.args[i+1])
		}
	}
	return values
}

func (c invocation) flag(name string) string { return c.flags(name)[0] }

func (m *oneProcess) runHop(ctx context.Context, c invocation) error {
	m.hops[c.machine].Start()
	<-ctx.Done()
	return m.hops[c.machine].Stop()
}

func runSource(ctx context.Context, c invocation) error {
	runChild(ctx, c.args[2], c.args[3], c.args[4], c.in, c.out)
	return nil
}

func (m *oneProcess) deskKey(n *node) desk.Key {
	key, err := intake.DeriveKey(m.intakes[n].Key, "lanternpost desk")
	must(err)
	return key
}

func (m *oneProcess) runDesk(ctx context.Context, c invocation) error {
	n := c.machine
	file := m.w.log(n.name)
	defer file.Close()
	log := slog.New(slog.NewJSONHandler(file, nil))
	var copies []archive.Archive
	for _, name := range bucketNames {
		bucket, err := archive.NewBucket(archive.BucketConfig{URL: "http://" + bucketAddress(n) + "/" + name, Region: "here", AccessKey: "access", SecretKey: "secret"})
		must(err)
		copies = append(copies, bucket)
	}
	store := archive.Mirror(copies...)
	listener, err := netio.Listen("tcp", deskAddress(n))
	if err != nil {
		return err
	}
	defer listener.Close()
	room, err := newsroom.Open(ctx, newsroom.Config{Intake: m.intakes[n], Archive: store, FoldAfter: time.Duration(m.w.fold) * time.Second, Log: log})
	if err != nil {
		return unlessStopped(ctx, err)
	}
	d := desk.New(room, desk.Config{Key: m.deskKey(n), Hosts: []string{n.ip}, Keep: 180 * 24 * time.Hour, Log: log})
	secure := &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{m.certificate}, NextProtos: []string{"h2", "http/1.1"}}
	g, serving := errgroup.WithContext(ctx)
	g.Go(func() error { return d.Serve(serving, tls.NewListener(listener, secure)) })
	g.Go(room.Node().Wait)
	<-serving.Done()
	closing := room.Close()
	return cmp.Or(unlessStopped(ctx, g.Wait()), closing)
}

func unlessStopped(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (m *oneProcess) runEditor(ctx context.Context, c invocation) error {
	folder, err := editor.Unlock(c.flag("--dir"), folderPassphrase)
	if err != nil {
		return err
	}
	defer folder.Close()
	const silence = 3 * time.Second
	dial := m.dialer(c.machine)
	calls := &http.Transport{
		DialContext: impatient(dial, silence), TLSHandshakeTimeout: 2 * silence, TLSClientConfig: m.trustDesks(), ForceAttemptHTTP2: true,
		HTTP2: &http.HTTP2Config{SendPingTimeout: silence, PingTimeout: 2 * silence}, IdleConnTimeout: time.Minute,
	}
	downloads := calls.Clone()
	downloads.HTTP2.PingTimeout = 2 * time.Minute
	downloads.DisableKeepAlives = true
	if err := folder.Remember(editor.Settings{Desks: c.flags("--desk"), Network: m.w.network}, m.service.Address); err != nil {
		return err
	}
	cfg := editor.Config{Address: m.service.Address, Desks: remote.NewClient(calls, c.flags("--desk")).WithDownloads(downloads)}
	program, err := editor.New(folder, cfg.Through(wick.Config{Network: m.service.Network, Proxy: wick.NoProxy, DialContext: dial}))
	if err != nil {
		return err
	}
	server, err := program.Listen(0)
	must(err)
	api, err := url.Parse(server.API())
	must(err)
	m.own(c.machine, api.Host)
	fmt.Fprintln(c.out, "pages:", server.Pages())
	return cmp.Or(server.Serve(ctx), program.Close())
}

// clusterStatus fails unless every node of the machine's cell is well.
func (m *oneProcess) clusterStatus(ctx context.Context, c invocation) (unwell error) {
	if c.args[2] != "status" {
		panic(fmt.Sprint("add a function for ", c.args))
	}
	spool, err := spoolconfig.Of(m.intakes[c.machine])
	must(err)
	spool.Dial = m.dialer(c.machine)
	admin, err := replica.NewAdmin(spool)
	must(err)
	defer admin.Close()
	for _, n := range admin.Status(ctx) {
		if slices.Contains(c.args, "--serving") {
			n.Verdict = n.Verdict.AgainstServing()
		}
		fmt.Fprintf(c.out, "%s: up %t, %d of %d MiB, waiting for %q, troubles %v\n", n.Address, n.Up, n.Used>>20, n.Cap>>20, n.Waiting, n.Verdict)
		if !n.Up || n.Waiting != "" || len(n.Verdict) > 0 {
			unwell = errors.New("not every node is serving well")
		}
	}
	return unwell
}

func (m *oneProcess) signMasthead(_ context.Context, c invocation) error {
	var file struct {
		Name       string            `toml:"name"`
		Recipients []string          `toml:"recipients"`
		NoSpareKey bool              `toml:"no_spare_key"`
		Enrolment  sealing.PublicKey `toml:"enrolment"`
		Recovery   sealing.Identity  `toml:"recovery"`
	}
	text, err := os.ReadFile(filepath.Join(c.folder, c.args[2]))
	must(err)
	must(settings.Decode(text, &file))
	card, err := lanternpost.Masthead{Name: file.Name, Recipients: file.Recipients, Sealing: &lanternpost.Sealing{Recovery: file.Recovery}}.Marshal()
	must(err)
	return intake.SignCardAndDelegate(m.service.Configs[0].Key, card, file.Enrolment)
}

func (m *oneProcess) invite(_ context.Context, c invocation) error {
	path, err := m.deskKey(c.machine).Invite(c.args[3], slices.Contains(c.args, "--admin"), time.Now())
	fmt.Fprintln(c.out, path)
	return err
}

func initFolder(_ context.Context, c invocation) error {
	return editor.Create(c.flag("--dir"), folderPassphrase)
}

func printEnrolmentKey(_ context.Context, c invocation) error {
	folder, err := editor.Unlock(c.flag("--dir"), folderPassphrase)
	if err != nil {
		return err
	}
	defer folder.Close()
	key, err := folder.EnrolmentKey(false)
	fmt.Fprintf(c.out, "%x\n", key)
	return err
}

func printRecoveryKey(_ context.Context, c invocation) error {
	_, err := fmt.Fprintln(c.out, recoveryKey.Keys().Identity())
	return err
}

func answerAtTheSafe(_ context.Context, c invocation) error {
	safe := editor.Safe{Keys: []sealing.Seed{recoveryKey}, Code: c.flag("--code"), HandOver: slices.Contains(c.args, "--hand-over"), Now: time.Now()}
	must((*sealing.PublicKey)(&safe.Enrolment).UnmarshalText([]byte(c.flag("--enrolment-key"))))
	request, err := os.ReadFile(filepath.Join(c.folder, "request"))
	must(err)
	answer, report, err := safe.Answer(request)
	if err != nil {
		return err
	}
	fmt.Fprintln(c.out, strings.Join(report.Given, "\n"))
	return os.WriteFile(filepath.Join(c.folder, "answer"), answer, 0o600)
}
