//go:build !windows && !darwin && !js

package web

import "crypto/x509"

// roots are the system's, which here Go reads from files, and checks against by itself.
func roots() *x509.CertPool { return nil }
