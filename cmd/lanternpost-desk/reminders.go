package main

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net/mail"
	"strings"

	"example.org/wick/internal/base/settings"
	"example.org/wick/lanternpost/desk"
	"example.org/wick/lanternpost/remind"
)

// reminders is the file's [reminders].
type reminders struct {
	Times   []string      `toml:"times"`
	Zone    string        `toml:"zone"`
	Link    string        `toml:"link"`
	Webhook string        `toml:"webhook"`
	Mail    *mailSettings `toml:"mail"`
}

type mailSettings struct {
	Server      string   `toml:"server"`
	From        string   `toml:"from"`
	To          []string `toml:"to"`
	Credentials string   `toml:"credentials"`
	CA          string   `toml:"ca"`
}

func (c config) reminders() (all desk.Reminders, err error) {
	r := c.Reminders
	if r == nil {
		return all, nil
	}
	all.Desk = cmp.Or(r.Link, c.url())
	all.Schedule, err = remind.ParseSchedule(r.Times, r.Zone)
	if err != nil {
		return all, fmt.Errorf("[reminders]: %w", err)
	}
	if r.Mail != nil {
		channel, err := r.Mail.channel()
		if err != nil {
			return all, fmt.Errorf("[reminders.mail]: %w", err)
		}
		channel.Host = c.host()
		all.Channels = append(all.Channels, channel)
	}
	if r.Webhook != "" {
		channel, err := remind.NewWebhook(r.Webhook)
		if err != nil {
			return all, fmt.Errorf("[reminders]: %w", err)
		}
		all.Channels = append(all.Channels, channel)
	}
	if len(all.Channels) == 0 {
		return all, errors.New("[reminders] has nowhere to send them: set webhook, or add [reminders.mail]")
	}
	return all, nil
}

func (s mailSettings) channel() (m remind.Mail, err error) {
	m.Server = s.Server
	if !settings.IsAddress(s.Server) {
		return m, errors.New(`set server to a host and port, such as "smtp.example.org:587"`)
	}
	m.From, err = mail.ParseAddress(s.From)
	if err != nil {
		return m, errors.New(`set from to an address, such as "desk@example.org"`)
	}
	m.To, err = mail.ParseAddressList(strings.Join(s.To, ", "))
	if err != nil {
		return m, errors.New(`set to to a list of addresses, such as ["editors@example.org"]`)
	}
	if s.Credentials != "" {
		text, err := settings.ReadText(s.Credentials)
		lines := strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' || r == '\r' }) // a password may have spaces
		if err != nil || len(lines) != 2 {
			return m, errors.Join(errors.New("set credentials to a file of two lines: the user, then the password"), err)
		}
		m.User = strings.TrimSpace(lines[0])
		m.Password = lines[1]
	}
	if s.CA != "" {
		text, err := settings.ReadText(s.CA)
		m.Roots = x509.NewCertPool()
		if err != nil || !m.Roots.AppendCertsFromPEM(text) {
			return m, errors.Join(errors.New("set ca to a PEM file of certificates, or leave it out to use the system's"), err)
		}
	}
	return m, nil
}
