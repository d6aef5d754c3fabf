package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"text/tabwriter"
	"time"

	"example.org/wick/internal/base/netio"
	"example.org/wick/lanternpost/desk"
	"example.org/wick/lanternpost/theme"
)

// A moment is a time on the command line: one in RFC 3339, or how long ago.
type moment struct{ time.Time }

func (m *moment) UnmarshalText(text []byte) error {
	ago, err := time.ParseDuration(string(text))
	if err == nil {
		m.Time = time.Now().Add(-ago)
		return nil
	}
	if m.Time.UnmarshalText(text) != nil {
		return errors.New("give how long ago, such as 90m, or a time, such as 2027-01-04T15:30:00Z")
	}
	return nil
}

type surveyCmd struct {
	configArg
	Since moment `default:"24h" help:"Count what opened since then: how long ago, or a time."`
	Until moment `default:"0s" help:"And before then."`
}

func (c surveyCmd) Run(ctx context.Context) error {
	operator, err := reachDesk(c.Config)
	if err != nil {
		return err
	}
	slices, err := operator.Survey(ctx, desk.Window{Since: c.Since.Time, Until: c.Until.Time})
	if err != nil {
		return err
	}
	return printSurvey(os.Stdout, slices)
}

func printSurvey(out io.Writer, slices []desk.Leavings) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "opened from\tidle\tempty\tspam\tunread\ttheir messages\tdocuments\tkept\t")
	for _, s := range slices {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%s\t%d\t%d\t\n",
			s.Since.UTC().Format(time.RFC3339), s.Idle, s.Empty, s.Spam, s.Unread, theme.Size(s.Bytes), s.Documents, s.Kept)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := fmt.Fprint(out, `
Idle sessions began no conversation. Nothing was sent in empty ones. No editor has opened the unread.
"purge --since TIME" deletes the idle and the empty. It sets the spam aside, and with --unread the unread too.
It never takes what is kept: all that an editor has read, labelled, assigned or written in, and all
that was sent to a team. To clear a flood among those, have editors mark it as spam first.
`)
	return err
}

type purgeCmd struct {
	configArg
	Since moment `required:"" help:"Clear what opened since then: how long ago, or a time."`
	Until moment `default:"1m" help:"And before then. The default spares sources that are just arriving."`
	// Also clears a flood that wrote something; the gain was not measured by itself. Off because real tips leave the inbox with it. Use it when a plain
	// purge leaves the line full. See journal/strangers.md.
	Unread bool `help:"Also set aside the conversations that no editor has opened. Real tips among them then leave the inbox."`
}

func (c purgeCmd) Run(ctx context.Context) error {
	operator, err := reachDesk(c.Config)
	if err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "Purging. This can take minutes; it is safe to stop it, and to run it again.")
	purged, err := operator.Purge(ctx, desk.Purge{Window: desk.Window{Since: c.Since.Time, Until: c.Until.Time}, Unread: c.Unread})
	if err != nil {
		return err
	}
	fmt.Printf("Ended %d idle sessions, deleted %d conversations that had nothing from their sources, and set %d aside.\n", purged.Sessions, purged.Conversations-purged.Aside, purged.Aside)
	if purged.Aside > 0 {
		fmt.Println(`Editors can search those under "Set aside", and a source who returns brings its own back.`)
	}
	return nil
}

// reachDesk returns the means to call the desk that a file describes, where it listens.
func reachDesk(path string) (desk.Operator, error) {
	cfg, err := loadConfig(path)
	if err != nil {
		return desk.Operator{}, err
	}
	transport := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return netio.Dial(ctx, network, cfg.Listen)
	}}
	if cfg.Certificate != "" {
		own, err := tls.LoadX509KeyPair(cfg.Certificate, cfg.CertificateKey)
		if err != nil {
			return desk.Operator{}, err
		}
		transport.TLSHandshakeTimeout = checkPatience // the kernel of a frozen desk still takes the connection
		transport.TLSClientConfig = trustOnly(own.Certificate[0])
	}
	return desk.Operator{URL: cfg.url(), Key: cfg.key, Client: &http.Client{Transport: transport}}, nil
}

// trustOnly accepts one certificate, whoever signed it.
func trustOnly(certificate []byte) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // VerifyConnection is stricter
		VerifyConnection: func(state tls.ConnectionState) error {
			if !bytes.Equal(state.PeerCertificates[0].Raw, certificate) {
				return errors.New("what listens there does not have the desk's certificate")
			}
			return nil
		},
	}
}
