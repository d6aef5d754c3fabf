package testnet

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/rigs/must"
)

// WebDomain is where gateways with a certificate are, at names such as 127-1-2-3.example.test.
// No resolver knows them: see [WebHost].
const WebDomain = "example.test"

// WebHost returns the IP address behind one of WebDomain's names.
func WebHost(name string) net.IP {
	ip := make(net.IP, net.IPv4len)
	fmt.Sscanf(name, "%d-%d-%d-%d.", &ip[0], &ip[1], &ip[2], &ip[3])
	return ip
}

// offerWeb gives a gateway its second port, if the options ask for that.
func (n *Net) offerWeb(nd *Node) {
	if n.options.Web == nil {
		return
	}
	web := *n.options.Web
	port := 16000 + n.made
	web.Listen = fmt.Sprintf("%s:%d", n.host, port)
	nd.Config.Web = &web
	address := "ws://" + web.Listen + "/"
	if web.Certificate != "" {
		ip := net.ParseIP(n.host).To4()
		address = fmt.Sprintf("wss://%d-%d-%d-%d.%s:%d/", ip[0], ip[1], ip[2], ip[3], WebDomain, port)
	}
	n.plan.OfferWeb(nd.Identity, address)
}

// WriteCertificate writes a new self-signed certificate for all of WebDomain in dir, and its key.
func WriteCertificate(t must.T, dir string) *node.Web {
	t.Helper()
	key := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))(t)
	template := &x509.Certificate{DNSNames: []string{"*." + WebDomain}, NotAfter: time.Now().AddDate(0, 0, 90)}
	certificate := must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))(t)
	private := must.Get(x509.MarshalPKCS8PrivateKey(key))(t)
	web := &node.Web{Certificate: filepath.Join(dir, "certificate.pem"), Key: filepath.Join(dir, "key.pem")}
	must.Succeed(t, os.WriteFile(web.Certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	must.Succeed(t, os.WriteFile(web.Key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))
	return web
}
