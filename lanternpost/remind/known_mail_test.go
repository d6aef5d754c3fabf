package remind

import (
	"crypto/x509"
	"net/mail"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testmail"
)

// Debian's Postfix offers STARTTLS with a self-signed certificate, which has the machine's name and not "localhost".
func TestMailGoesThroughAServerOnThisMachineWhateverItsCertificateNames(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1105", "not localhost") {
		return
	}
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
