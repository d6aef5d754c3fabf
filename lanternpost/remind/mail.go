package remind

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/mail"
	"net/smtp"
	"net/textproto"
	"slices"
	"strings"
	"time"

	"example.org/wick/internal/base/netio"
)

// implicitTLSPort begins with TLS (RFC 8314). On any other, STARTTLS follows the greeting.
const implicitTLSPort = "465"

// Mail sends through an SMTP server. It insists on TLS, unless that server is on this machine.
type Mail struct {
	Server         string // host and port
	Host           string // this machine's name, for the greeting
	From           *mail.Address
	To             []*mail.Address
	User, Password string         // if the server wants them
	Roots          *x509.CertPool // nil for the system's
}

// Name implements Channel.
func (Mail) Name() string { return "mail" }

// Send implements Channel. One editor's wrong address does not keep the mail from the others.
func (m Mail) Send(ctx context.Context, r Reminder) (sent bool, err error) {
	err = m.converse(ctx, func(c *smtp.Client) error {
		accepted, deferred, refusals := m.address(c, r.Reached)
		if len(accepted) == 0 {
			return refusals
		}
		if err := m.write(c, r); err != nil {
			return fmt.Errorf("the mail server did not take the message (%w): see its log", err)
		}
		for _, to := range accepted {
			if r.Reached != nil {
				r.Reached[to] = true
			}
		}
		sent = !deferred
		return refusals
	})
	return sent, err
}

// Check implements Channel.
func (m Mail) Check(ctx context.Context) error {
	return m.converse(ctx, func(c *smtp.Client) error {
		_, _, refusals := m.address(c, nil)
		return refusals
	})
}

// converse connects, signs in, and runs fn.
func (m Mail) converse(ctx context.Context, fn func(*smtp.Client) error) error {
	host, port, _ := net.SplitHostPort(m.Server) // if it is malformed, the dial says so
	conn, err := netio.Dial(ctx, "tcp", m.Server)
	if err != nil {
		return fmt.Errorf("the mail server cannot be reached (%w): check server, and that this machine may connect to it", err)
	}
	defer conn.Close()
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	defer stop()

	local := conn.RemoteAddr().(*net.TCPAddr).IP.IsLoopback()
	settings := m.tlsSettings(host, local)
	line := conn
	if port == implicitTLSPort {
		line = tls.Client(conn, settings)
	}
	c, err := smtp.NewClient(line, host)
	if err != nil {
		return fmt.Errorf("the mail server sent no greeting (%w): check its port, which is usually 587 or 465, and its certificate", err)
	}
	name := greeting(m.Host, conn.LocalAddr().(*net.TCPAddr).IP)
	if err := c.Hello(name); err != nil {
		return fmt.Errorf("the mail server refused this desk's greeting, as %s (%w): set host to this machine's full name, and see that the server relays for it", name, err)
	}
	if err := secure(c, settings, local); err != nil {
		return err
	}
	if err := m.signIn(c, host); err != nil {
		return err
	}
	err = fn(c)
	c.Quit() // a courtesy: the server has answered for the message already
	return err
}

// tlsSettings checks no name for a server on this machine, whose certificate has the machine's and not "localhost".
// Such a server need have no TLS at all, so who signed its certificate matters only if it is to be given a password.
func (m Mail) tlsSettings(host string, local bool) *tls.Config {
	settings := &tls.Config{ServerName: host, RootCAs: m.Roots, InsecureSkipVerify: local}
	if local && m.User != "" {
		settings.VerifyConnection = func(state tls.ConnectionState) error {
			options := x509.VerifyOptions{Roots: m.Roots, Intermediates: x509.NewCertPool()}
			for _, certificate := range state.PeerCertificates[1:] {
				options.Intermediates.AddCert(certificate)
			}
			_, err := state.PeerCertificates[0].Verify(options)
			return err
		}
	}
	return settings
}

// greeting returns a full name, or else an address in brackets, as RFC 5321 asks. Some relays hang up on anything else.
func greeting(host string, local net.IP) string {
	host = strings.TrimSuffix(host, ".")
	switch {
	case strings.Contains(host, ".") && net.ParseIP(host) == nil:
		return host
	case local.To4() == nil:
		return "[IPv6:" + local.String() + "]"
	}
	return "[" + local.String() + "]"
}

func secure(c *smtp.Client, settings *tls.Config, local bool) error {
	_, secured := c.TLSConnectionState()
	offered, _ := c.Extension("STARTTLS")
	switch {
	case secured, local && !offered:
		return nil
	case !offered:
		return errors.New("the mail server offers no STARTTLS, so nothing was sent to it: use its port 587 or 465")
	}
	if err := c.StartTLS(settings); err != nil {
		return fmt.Errorf("TLS with the mail server failed (%w): give server the name in its certificate, or set ca to whoever signed that", err)
	}
	return nil
}

func (m Mail) signIn(c *smtp.Client, host string) error {
	if m.User == "" {
		return nil
	}
	_, offered := c.Extension("AUTH")
	mechanisms := strings.Fields(strings.ToUpper(offered))
	var auth smtp.Auth
	switch {
	case slices.Contains(mechanisms, "PLAIN"):
		auth = smtp.PlainAuth("", m.User, m.Password, host)
	case slices.Contains(mechanisms, "LOGIN"):
		auth = &loginAuth{m.User, m.Password}
	default:
		return fmt.Errorf("the mail server offers neither AUTH PLAIN nor LOGIN (it offers %q): allow one of them there, or leave out credentials if it needs none", offered)
	}
	if err := c.Auth(auth); err != nil {
		return fmt.Errorf("the mail server did not take the user and password (%w): correct the credentials file", err)
	}
	return nil
}

// loginAuth is the mechanism LOGIN, which net/smtp lacks: the server asks for the user, and then for the password.
// It is used only once [secure] has succeeded.
type loginAuth []string

func (*loginAuth) Start(*smtp.ServerInfo) (string, []byte, error) { return "LOGIN", nil, nil }

func (answers *loginAuth) Next(_ []byte, asked bool) ([]byte, error) {
	if !asked {
		return nil, nil
	}
	if len(*answers) == 0 {
		return nil, errors.New("it asked for more")
	}
	answer := (*answers)[0]
	*answers = (*answers)[1:]
	return []byte(answer), nil
}

// address gives the server the sender and the recipients who are not yet reached. It returns
// those that it took, and whether it has put any off until later.
func (m Mail) address(c *smtp.Client, reached map[string]bool) (accepted []string, deferred bool, refusals error) {
	if err := c.Mail(m.From.Address); err != nil {
		return nil, false, fmt.Errorf("the mail server refused the sender (%w): check from, and whether it wants credentials", err)
	}
	for _, to := range m.To {
		if reached[to.Address] {
			continue
		}
		err := c.Rcpt(to.Address)
		if err == nil {
			accepted = append(accepted, to.Address)
			continue
		}
		if answer, is := errors.AsType[*textproto.Error](err); is && answer.Code/100 == 4 {
			deferred = true
		}
		refusals = errors.Join(refusals, fmt.Errorf("the mail server refused %s (%w): correct it in to, or check whether it wants credentials", to.Address, err))
	}
	return accepted, deferred, refusals
}

func (m Mail) write(c *smtp.Client, r Reminder) error {
	var to []string
	for _, address := range m.To {
		to = append(to, address.String())
	}
	domain := m.From.Address[strings.LastIndex(m.From.Address, "@")+1:]
	lines := []string{
		"From: " + m.From.String(),
		"To: " + strings.Join(to, ",\n "),
		"Subject: " + subject,
		"Date: " + r.Due.Format(time.RFC1123Z),
		"Message-ID: <" + r.id() + "@" + domain + ">",
		"Auto-Submitted: auto-generated",
		"MIME-Version: 1.0",
		"Content-Type: text/plain; charset=utf-8",
		"",
		r.text(),
	}
	w, err := c.Data()
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(w, strings.Join(lines, "\n")) // the writer makes the line endings
	return errors.Join(err, w.Close())
}
