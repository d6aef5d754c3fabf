package remind

import (
	"context"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/mail"
	"net/smtp"
	"net/textproto"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testmail"
)

var sample = Reminder{Due: time.Date(2027, 1, 5, 8, 0, 0, 0, time.UTC), Desk: "https://desk.example.org"}

func TestTheLatestTime(t *testing.T) {
	s := must.Get(ParseSchedule([]string{"16:00", "08:30"}, "Europe/Paris"))(t)
	for now, want := range map[string]string{
		"2027-01-01T07:29:59Z": "2026-12-31T15:00:00Z",
		"2027-01-01T07:30:00Z": "2027-01-01T07:30:00Z",
		"2027-01-01T23:30:00Z": "2027-01-01T15:00:00Z",
		"2027-03-28T07:00:00Z": "2027-03-28T06:30:00Z", // the clocks have gone forward
	} {
		if got := s.Latest(must.Get(time.Parse(time.RFC3339, now))(t)).UTC().Format(time.RFC3339); got != want {
			t.Errorf("at %s it is %s, want %s", now, got, want)
		}
	}
}

func TestMail(t *testing.T) {
	server := testmail.Start(t)
	good := Mail{Server: server.Address, User: testmail.User, Password: testmail.Password, Roots: x509.NewCertPool()}
	good.From = &mail.Address{Address: "desk@example.org"}
	good.To = must.Get(mail.ParseAddressList("Inés <ines@example.org>, bo@example.org"))(t)
	good.Roots.AppendCertsFromPEM(server.CA)

	must.Succeed(t, good.Check(t.Context()))
	for want, spoil := range map[string]func(*Mail){
		"correct the credentials":      func(m *Mail) { m.Password = "wrong" },
		"whether it wants credentials": func(m *Mail) { m.User = "" },
		"set ca":                       func(m *Mail) { m.Roots = nil },
		"cannot be reached":            func(m *Mail) { m.Server = "127.0.0.1:1" },
		"refused nobody@example.org":   func(m *Mail) { m.To = []*mail.Address{{Address: "nobody@example.org"}} },
	} {
		m := good
		spoil(&m)
		sent, err := m.Send(t.Context(), sample)
		if sent || err == nil || !strings.Contains(err.Error(), want) || m.Check(t.Context()) == nil {
			t.Errorf("want %q, got %t, %v", want, sent, err)
		}
	}
	if len(server.Messages()) > 0 {
		t.Fatal("a check or a failure sent something")
	}

	good.To = append(good.To, &mail.Address{Address: "nobody@example.org"})
	if sent, err := good.Send(t.Context(), sample); !sent || err == nil {
		t.Fatalf("with one wrong address of three: %t, %v", sent, err)
	}
	message := must.Get(mail.ReadMessage(strings.NewReader(server.Messages()[0])))(t)
	body := string(must.Get(io.ReadAll(message.Body))(t))
	to := must.Get(message.Header.AddressList("To"))(t)
	if to[0].Name != "Inés" || !must.Get(message.Header.Date())(t).Equal(sample.Due) || !strings.Contains(body, sample.Desk+"\r\n") {
		t.Errorf("the message is\n%s", server.Messages()[0])
	}
}

// Whoever is on the way can take STARTTLS out of the server's greeting.
func TestMailIsNotSentInTheClearToAnotherMachine(t *testing.T) {
	ours, theirs := net.Pipe()
	defer ours.Close()
	go io.Copy(io.Discard, theirs)
	go io.WriteString(theirs, "220 hello\r\n250-hello\r\n250 AUTH PLAIN\r\n")
	if err := secure(must.Get(smtp.NewClient(ours, "smtp.example.org"))(t), nil, false); err == nil {
		t.Error("it went on")
	}
}

// script plays a strict server, which gives each of some lines its answer, and hangs up on any other.
func script(t *testing.T, answers map[string]string) (address string) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			talk := textproto.NewConn(conn)
			for answer := "220 hello"; answer != ""; {
				talk.PrintfLine("%s", answer)
				line, _ := talk.ReadLine()
				answer = answers[line]
			}
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestMailGreetsAndSignsInAsItsServerAsks(t *testing.T) {
	server := script(t, map[string]string{
		"EHLO desk1.example.org": "250-hello\r\n250 AUTH XOAUTH2 LOGIN", "EHLO [127.0.0.1]": "250-hello\r\n250 AUTH XOAUTH2",
		"EHLO other.example.org": "550 go away", "HELO other.example.org": "550 go away",
		"AUTH LOGIN": "334 VXNlcm5hbWU6", "ZGVzaw==": "334 UGFzc3dvcmQ6", "d29yZHM=": "235 come in",
		"MAIL FROM:<desk@example.org>": "250 ok",
	})
	m := Mail{Server: server, Host: "desk1.example.org", User: "desk", Password: "words", From: &mail.Address{Address: "desk@example.org"}}
	must.Succeed(t, m.Check(t.Context()))
	for host, want := range map[string]string{"localhost": `offers "XOAUTH2"`, "10.0.0.1": `offers "XOAUTH2"`, "other.example.org": "go away"} {
		m.Host = host
		if err := m.Check(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("as %s: %v", host, err)
		}
	}
}

func TestAMailServerThatHangsIsGivenUp(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if sent, err := (Mail{Server: listener.Addr().String()}).Send(ctx, sample); sent || err == nil {
		t.Errorf("%t, %v", sent, err)
	}
}

func TestAWebhooksErrorsKeepItsSecret(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/right" {
			http.Redirect(w, r, "/right", http.StatusFound)
		}
	}))
	defer server.Close()
	for address, want := range map[string]bool{server.URL + "/right": true, server.URL + "/s3cret": false, "http://127.0.0.1:1/s3cret": false} {
		sent, err := must.Get(NewWebhook(address))(t).Send(t.Context(), sample)
		if sent != want || (err == nil) != want || err != nil && strings.Contains(err.Error(), "s3cret") {
			t.Errorf("%s: %t, %v", address, sent, err)
		}
	}
}

// Debian's Postfix offers STARTTLS with a self-signed certificate, which has the machine's name and not "localhost".
func TestMailGoesThroughAServerOnThisMachineWhateverItsCertificateNames(t *testing.T) {
	t.Parallel()
	server := testmail.Start(t)
	m := Mail{Server: strings.Replace(server.Address, "127.0.0.1", "localhost", 1), User: testmail.User, Password: testmail.Password, Roots: x509.NewCertPool()}
	m.From = &mail.Address{Address: "desk@example.org"}
	m.To = []*mail.Address{{Address: "ada@example.org"}}
	m.Roots.AppendCertsFromPEM(server.CA)
	must.Get(m.Send(t.Context(), sample))(t)
	if got := server.Reached(); len(got) != 1 {
		t.Errorf("it has reached %q", got)
	}
}

func TestAWarningIsInTheText(t *testing.T) {
	warned := sample
	warned.Warning = "the key list ends soon"
	if text := warned.text(); !strings.HasPrefix(text, sample.text()) || !strings.Contains(text, warned.Warning) {
		t.Errorf("the text is %q", text)
	}
}
