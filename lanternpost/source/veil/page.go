package veil

import (
	"crypto/subtle"
	"fmt"
	"strings"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/web"
)

// SitePolicy is the content security policy of the page for browsers. It keeps within
// what WEBCAT allows: no inline script or style, no eval, and no worker from a blob.
func SitePolicy(networkFile []byte) (string, error) {
	network, err := directory.ParseNetwork(networkFile)
	if err != nil {
		return "", err
	}
	var gateways []string
	for _, gateway := range network.Gateways {
		address, err := web.ParseAddress(network.Web[gateway.Identity])
		if err != nil {
			// With only some of them, a browser would choose its gateways otherwise than the program does.
			return "", fmt.Errorf("the gateway at %s has no web address: give every [[gateway]] in the network file one", gateway.Address) // not translated
		}
		gateways = append(gateways, address.Scheme+"://"+address.Host)
	}
	return "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; worker-src 'self'; style-src 'self'; img-src 'self'; " +
		"connect-src 'self' " + strings.Join(gateways, " ") + "; form-action 'none'; base-uri 'none'", nil
}

// LocalHeaders go with every answer of the page that the program serves on the loopback.
var LocalHeaders = map[string]string{
	"Content-Security-Policy": "default-src 'none'; style-src 'self'; img-src 'self'; script-src 'self'; connect-src 'self'; " +
		"frame-src 'self'; frame-ancestors 'self'; form-action 'self'; base-uri 'none'",
	"Cache-Control":                "no-store",
	"Referrer-Policy":              "same-origin",
	"X-Content-Type-Options":       "nosniff",
	"Cross-Origin-Opener-Policy":   "same-origin",
	"Cross-Origin-Resource-Policy": "same-origin",
}

// Admits reports whether a request is for that page, whose path is a secret. The address of each is its host and
// then its path. The host is checked against a site that points its own name at the loopback.
func Admits(page, request string) bool {
	return subtle.ConstantTimeCompare([]byte(request[:min(len(request), len(page))]), []byte(page)) == 1
}
