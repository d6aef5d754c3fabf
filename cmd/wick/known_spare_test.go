package main

import (
	"os"
	"path/filepath"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

func TestARootWithNoSpareCertifiesNoNode(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "K17", "the root's only copy") {
		return
	}
	stick := t.TempDir()
	root := filepath.Join(stick, "root.key")
	must.Succeed(t, (&keygenCmd{File: root, Service: true}).Run())
	copies := len(must.Get(os.ReadDir(stick))(t))
	certify := keyCertify{Root: root, Out: filepath.Join(t.TempDir(), "service.key"), Add: []intake.Identity{{1}}, Days: 90}
	if certify.Run() == nil && copies == 1 {
		t.Error("a service is set up on the root's only copy")
	}
}
