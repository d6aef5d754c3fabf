// Package testmail runs a real SMTP server on loopback for a test. Like a provider's, it takes
// mail only after STARTTLS and a password.
package testmail

import (
	"crypto/tls"
	"encoding/pem"
	"io"
	"log"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/must"
)

// The one account that it knows. It refuses any recipient that starts with "nobody", and puts off the first that starts with "later".
const (
	User     = "desk"
	Password = "two words"
)

// A Server keeps the messages that it has taken.
type Server struct {
	Address string
	CA      []byte // in PEM

	mu       sync.Mutex
	messages []string
	reached  []string
	putOff   atomic.Bool
}

// Start runs a server until the test ends.
func Start(t testing.TB) *Server {
	lender := httptest.NewTLSServer(nil) // of a certificate for 127.0.0.1
	lender.Close()
	listener := must.Get(netio.Listen("tcp", "127.0.0.1:0"))(t)
	s := &Server{Address: listener.Addr().String(), CA: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw})}
	server := smtp.NewServer(smtp.BackendFunc(func(*smtp.Conn) (smtp.Session, error) { return &session{server: s}, nil }))
	server.TLSConfig = &tls.Config{Certificates: lender.TLS.Certificates}
	server.ErrorLog = log.New(io.Discard, "", 0)
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
	return s
}

// Messages returns them in order, with their headers.
func (s *Server) Messages() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.messages)
}

// Reached returns the recipients of all those messages, in order.
func (s *Server) Reached() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.reached)
}

type session struct {
	server   *Server
	signedIn bool
	to       []string
}

func (*session) AuthMechanisms() []string { return []string{sasl.Plain} }
func (s *session) Reset()                 { s.to = nil }
func (*session) Logout() error            { return nil }

func (s *session) Auth(string) (sasl.Server, error) {
	return sasl.NewPlainServer(func(_, user, password string) error {
		s.signedIn = user == User && password == Password
		if !s.signedIn {
			return smtp.ErrAuthFailed
		}
		return nil
	}), nil
}

func (s *session) Mail(string, *smtp.MailOptions) error {
	if !s.signedIn {
		return smtp.ErrAuthRequired
	}
	return nil
}

func (s *session) Rcpt(to string, _ *smtp.RcptOptions) error {
	if strings.HasPrefix(to, "nobody") {
		return &smtp.SMTPError{Code: 550, Message: "no such user"}
	}
	if strings.HasPrefix(to, "later") && !s.server.putOff.Load() {
		s.server.putOff.Store(true)
		return &smtp.SMTPError{Code: 451, Message: "try again later"}
	}
	s.to = append(s.to, to)
	return nil
}

func (s *session) Data(r io.Reader) error {
	message, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	s.server.messages = append(s.server.messages, string(message))
	s.server.reached = append(s.server.reached, s.to...)
	return nil
}
