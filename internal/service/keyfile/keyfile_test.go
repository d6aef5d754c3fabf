package keyfile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/must"
)

var node = link.Key{1}

// nodesFile returns what a node reads of the root's present keys.
func nodesFile(t *testing.T, root *Root) *Keys {
	root.Certify([]link.Key{node}, time.Now())
	return must.Get(parse(string(root.ForNodes().marshal())))(t)
}

func sharesAHandshakeKey(a, b *Keys) bool {
	for _, key := range b.Handshakes() {
		if key.Equal(a.Handshakes()[0]) {
			return true
		}
	}
	return false
}

func TestRenewingKeepsWhatARevocationChanges(t *testing.T) {
	root := New()
	first := nodesFile(t, root)
	renewed := nodesFile(t, root)
	must.Succeed(t, root.Revoke())
	revoked := nodesFile(t, root)

	if renewed.Derive("x") != first.Derive("x") || !sharesAHandshakeKey(first, renewed) {
		t.Error("a renewed node could not work beside an earlier one")
	}
	if sharesAHandshakeKey(renewed, first) {
		t.Error("an earlier file has the renewed handshake key")
	}
	if revoked.Derive("x") == first.Derive("x") || sharesAHandshakeKey(first, revoked) || sharesAHandshakeKey(renewed, revoked) {
		t.Error("a secret outlived the revocation")
	}
	if revoked.Revoked("x")[0] != first.Derive("x") || revoked.Derive("x") != root.Derive("x") || revoked.Charter.Address != first.Charter.Address {
		t.Error("the revocation lost the spool, or the address")
	}
}

func TestTheNodesFileCertifiesNobodyElse(t *testing.T) {
	keys := nodesFile(t, New())
	if _, _, err := keys.Certificate(link.Key{2}); err == nil {
		t.Error("it signed something")
	}
	path := filepath.Join(t.TempDir(), "key")
	must.Succeed(t, keys.Save(path))
	if _, err := LoadRoot(path); err == nil {
		t.Error("it passes for the root's")
	}
}

func TestANewerFileIsNotCalledDamaged(t *testing.T) {
	text := nodesFile(t, New()).marshal()
	newer := strings.Replace(string(text), "version = 1", "version = 3\nmore = true", 1)
	if _, err := parse(newer); !errors.Is(err, version.ErrNewer) {
		t.Errorf("got %v", err)
	}
}

func TestADamagedFileIsRefused(t *testing.T) {
	root := New()
	nodes := string(nodesFile(t, root).marshal())
	_, rest, _ := strings.Cut(nodes, "\n")
	for name, text := range map[string]string{
		"not keys":          "a letter\n" + rest,
		"only a first line": nodesLine,
		"a short root":      rootPrefix + "00",
		"another's root":    string(New().marshal()) + rest,
		"not TOML":          nodes + "[",
		"an unknown key":    nodes + "more = 1",
		"a short charter":   strings.Replace(nodes, "charter = '", "charter = '00", 1),
		"a long secret":     strings.Replace(nodes, "shared = ['", "shared = ['00", 1),
		"no secrets":        strings.Replace(nodes, "shared =", "#", 1),
	} {
		path := filepath.Join(t.TempDir(), "key")
		if _, err := LoadRoot(path); err == nil || !strings.Contains(err.Error(), "wick keygen") {
			t.Errorf("with no file: %v", err)
		}
		must.Succeed(t, os.WriteFile(path, []byte(text), 0o600))
		if _, err := Load(path); err == nil {
			t.Errorf("a file with %s was read", name)
		}
	}
}

func TestWhatTheRootWillNotSign(t *testing.T) {
	root := New()
	if root.SignCard(make([]byte, charter.MaxCard+1), time.Now()) == nil || root.CatchUp(nodesFile(t, New())) == nil {
		t.Error("it signed too long a card, or took up another service's file")
	}
	root.Charter = root.signer().Charter(charter.MaxRevocations-1, 0, nil)
	must.Succeed(t, root.Revoke())
	if root.Revoke() == nil {
		t.Error("it revoked more often than a charter can say")
	}
}

func FuzzFile(f *testing.F) {
	root := New()
	root.Certify([]link.Key{node}, time.Now())
	f.Add(root.marshal())
	f.Add(root.ForNodes().marshal())
	f.Fuzz(func(t *testing.T, text []byte) {
		keys, err := parse(string(text))
		if err != nil {
			return
		}
		keys.Derive("x")
		keys.Certificate(node)
		written := keys.marshal()
		if again := must.Get(parse(string(written)))(t).marshal(); !bytes.Equal(again, written) {
			t.Errorf("%s came back as %s", written, again)
		}
	})
}

// The nodes' file comes back from a server, where an intruder may have edited it.
func TestTheRootTakesUpOnlyWhatItHasSigned(t *testing.T) {
	intruder := link.Key{2}
	edits := map[string]func(*Keys){
		"another node": func(k *Keys) { k.nodes = append(k.nodes, certified{intruder, k.nodes[0].Certificate}) },
		"later issue":  func(k *Keys) { k.issue++ },
		"no node":      func(k *Keys) { k.nodes = nil },
	}
	for name, edit := range edits {
		root := New()
		stale := *root
		file := nodesFile(t, root)
		edit(file)
		if stale.CatchUp(file) == nil {
			t.Errorf("%s: the root would now certify %v, as issue %d", name, stale.Nodes(), stale.issue+1)
		}
		must.Succeed(t, stale.CatchUp(nodesFile(t, root)))
	}
}

func TestTheLaterCardStandsWhicheverCopyOfTheRootSignedIt(t *testing.T) {
	now := time.Now()
	root := New()
	spare := *root
	must.Succeed(t, root.SignCard([]byte("first"), now))
	must.Succeed(t, root.SignCard([]byte("second"), now))
	must.Succeed(t, root.Revoke())
	must.Succeed(t, spare.SignCard([]byte("third"), now.Add(time.Hour)))
	must.Succeed(t, spare.CatchUp(nodesFile(t, root)))
	must.Succeed(t, root.CatchUp(nodesFile(t, &spare)))
	for _, k := range []*Root{root, &spare} {
		if string(k.Charter.Card) != "third" || k.Charter.Revocations != 1 {
			t.Errorf("the card is %q, after %d revocations", k.Charter.Card, k.Charter.Revocations)
		}
	}
}

func TestACertificateIsRefusedBesideOtherKeys(t *testing.T) {
	root := New()
	earlier := nodesFile(t, root)
	file := nodesFile(t, root)
	file.nodes = earlier.nodes
	if _, _, err := file.Certificate(file.Nodes()[0]); err == nil {
		t.Error("a node would show a handshake key that is not its present one")
	}
}

// The root has signed more often than its spare, as for a further cell, when the spare revokes.
func TestNoListFromBeforeARevocationOutlivesIt(t *testing.T) {
	until := time.Now().Add(time.Hour)
	sound := link.Key{1}
	stolen := link.Key{2}
	root := New()
	spare := *root
	for range 3 {
		root.Certify([]link.Key{sound, stolen}, until)
	}
	before := root.ForNodes()
	must.Succeed(t, spare.Revoke())
	spare.Certify([]link.Key{sound}, until)
	after := spare.ForNodes()

	edited := *before
	edited.Charter = after.Charter // which is public
	if spare.CatchUp(&edited) == nil {
		t.Error("an earlier list passes beside the later charter")
	}
	must.Succeed(t, errors.Join(root.CatchUp(after), spare.CatchUp(before)))
	for name, k := range map[string]*Root{"root": root, "spare": &spare} {
		if _, _, err := k.Certificate(sound); err != nil || len(k.Nodes()) != 1 {
			t.Errorf("the %s would certify %d nodes, and gives %v for the sound one", name, len(k.Nodes()), err)
		}
	}
}

// Every cell's folder signs with the one root, and takes an issue each time.
func TestARenewedNodeWorksBesideAnEarlierOneHoweverManyCellsHaveRenewed(t *testing.T) {
	root := New()
	first := nodesFile(t, root)
	for range 2 * 255 {
		root.Certify([]link.Key{node}, time.Now())
	}
	if !sharesAHandshakeKey(first, nodesFile(t, root)) {
		t.Error("it cannot open the hellos that sources seal to the earlier one's key")
	}
}
