package main

import (
	"os"
	"path/filepath"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
)

func TestLinkReplacesNoFile(t *testing.T) {
	dir := t.TempDir()
	precious := filepath.Join(dir, "index.html")
	address := must.Get(intake.NewKey(precious))(t)
	before := must.Get(os.ReadFile(precious))(t)
	link := func(qr, site string) error {
		return linkCmd{Page: "https://tips.example.net/", Address: address, QR: qr, Site: site}.Run()
	}

	if link(precious, "") == nil || link("", dir) == nil {
		t.Error("link took a name that was in use")
	}
	if after := must.Get(os.ReadFile(precious))(t); string(after) != string(before) {
		t.Error("link replaced the file")
	}
	must.Succeed(t, link(filepath.Join(dir, "qr.png"), filepath.Join(dir, "site")))
}
