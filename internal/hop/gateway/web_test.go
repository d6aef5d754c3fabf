package gateway_test

import (
	"bytes"
	"crypto/tls"
	"os"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
)

// TestOverTheWeb runs the tests of a source's limits again, with every link inside a WebSocket.
func TestOverTheWeb(t *testing.T) {
	t.Parallel()
	virtual.Run(t, "mailboxes", testOnlyTheOwnerCollects)
	virtual.Run(t, "rate", testRateLimit)
	virtual.Run(t, "misbehaviour", testMisbehavingSources)
	virtual.Run(t, "pulls", testPullsAreRationed)
	virtual.Run(t, "pings", testPingsAreRationed)
}

func overTheWeb(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestOverTheWeb/") }

func TestARenewedCertificateIsTakenUp(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	web := testnet.WriteCertificate(t, dir)
	net := testnet.Start(t, testnet.Options{Relays: 1, Gateways: 1, Web: web})
	shown := func() []byte {
		conn := must.Get(tls.Dial("tcp", net.Tiers[directory.GatewayTier][0].Config.Web.Listen, &tls.Config{InsecureSkipVerify: true}))(t)
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].Raw
	}
	first := shown()

	must.Succeed(t, os.WriteFile(web.Key, []byte("half of a renewal"), 0o600))
	time.Sleep(1100 * time.Millisecond) // so that the files are read again
	if !bytes.Equal(shown(), first) {
		t.Error("the old certificate was given up for a broken one")
	}

	testnet.WriteCertificate(t, dir)
	testnet.Eventually(t, "the new certificate", func() bool { return !bytes.Equal(shown(), first) })
}
