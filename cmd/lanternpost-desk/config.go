package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/settings"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/desk"
	"example.org/wick/lanternpost/newsroom"
)

// maxKeepDays is a century, well short of what overflows a time.Duration.
const maxKeepDays = 36500

const maxFoldSeconds = 24 * 60 * 60

// config is the desk's file. docs/desk.md explains each key.
type config struct {
	Intake         string   `toml:"intake"`
	Listen         string   `toml:"listen"`
	Host           string   `toml:"host"`
	OtherHosts     []string `toml:"other_hosts"`
	Certificate    string   `toml:"certificate"`
	CertificateKey string   `toml:"certificate_key"`
	// Bounds the spool, and what a seizure finds; the gain was not measured. Off because it deletes tips. Set it if the newsroom has a
	// rule for that, or its spool is filling. See journal/deleting.md.
	KeepDays    int `toml:"keep_days"`
	FoldSeconds int `toml:"fold_seconds"`
	archive.Place
	// Has editors look at the desk at fixed times; the gain was not measured. Off because it needs a mail server or a webhook. Set it if
	// nobody keeps the desk open. See journal/reminders.md.
	Reminders *reminders `toml:"reminders"`

	node    intake.Config
	key     desk.Key
	address wick.Address
}

func loadConfig(path string) (c config, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return c, fmt.Errorf("%w: docs/deploy.md shows how to write it", err)
	}
	if err := c.parse(text); err != nil {
		return c, fmt.Errorf("%s: %w", path, err)
	}
	paths := append(c.Paths(), &c.Intake, &c.Certificate, &c.CertificateKey)
	if c.Reminders != nil && c.Reminders.Mail != nil {
		paths = append(paths, &c.Reminders.Mail.Credentials, &c.Reminders.Mail.CA)
	}
	settings.Resolve(path, paths...)
	if err := c.Place.Check(); err != nil {
		return c, fmt.Errorf("%s: %w", path, err)
	}
	c.node, err = intake.LoadConfig(c.Intake)
	if err != nil {
		return c, err
	}
	if len(c.Folders()) > 0 && (len(c.node.Peers) > 0 || c.node.Cell != 0) {
		return c, fmt.Errorf("%s: the other nodes could not read documents in this one's folder: use a [bucket], and a [[mirror]] that is a bucket too", path)
	}
	c.address, err = intake.KeyAddress(c.node.Key)
	if err != nil {
		return c, err
	}
	c.key, err = intake.DeriveKey(c.node.Key, "lanternpost desk")
	return c, err
}

func (c *config) parse(text []byte) error {
	if err := settings.Decode(text, c); err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(c.Listen)
	switch {
	case c.Intake == "":
		return errors.New("set intake to the path of this node's intake file")
	case !settings.IsAddress(c.Listen):
		return errors.New(`set listen to the host and port for editors, such as "10.0.0.5:8443"`)
	case (c.Certificate == "") != (c.CertificateKey == ""):
		return errors.New("set both certificate and certificate_key")
	case c.Certificate == "" && !net.ParseIP(host).IsLoopback():
		return errors.New("set certificate and certificate_key: only a desk that listens on 127.0.0.1 may go without TLS")
	case c.KeepDays < 0 || c.KeepDays > maxKeepDays:
		return errors.New("set keep_days to a number of days, or leave it out to keep conversations for ever")
	case c.FoldSeconds < 0 || c.FoldSeconds > maxFoldSeconds:
		return errors.New("set fold_seconds to no more than a day, or leave it out")
	}
	return nil
}

// host is the name that editors reach this node by.
func (c config) host() string {
	host, _, _ := net.SplitHostPort(c.Listen)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _ = os.Hostname()
	}
	return cmp.Or(c.Host, host)
}

// hosts are all the names that the desk answers to.
func (c config) hosts() []string { return append([]string{c.host()}, c.OtherHosts...) }

func (c config) url() string {
	_, port, _ := net.SplitHostPort(c.Listen)
	if c.Certificate == "" {
		return "http://" + net.JoinHostPort(c.host(), port)
	}
	return "https://" + net.JoinHostPort(c.host(), port)
}

func (c config) archive() (newsroom.Archive, error) { return c.Open() }

// guard is [archive.Guard], for a command. A desk that runs has its own.
func (c config) guard(store newsroom.Archive) newsroom.Archive {
	return archive.Guard(store, c.address, c.node)
}
