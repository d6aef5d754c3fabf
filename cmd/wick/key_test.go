package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/deploy"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/keyfile"
)

// An offline is a service whose root is on none of its nodes.
type offline struct {
	*testservice.Service
	t           *testing.T
	root, nodes string
}

func newOffline(t *testing.T, options testnet.Options, lifetime time.Duration) offline {
	s := testservice.New(t, options, intake.Config{Handle: testservice.Echo, Answer: keepNote})
	o := offline{s, t, s.Configs[0].Key, filepath.Join(t.TempDir(), "service.key")}
	order := intake.Order{Lifetime: lifetime}
	for i, nd := range s.Net.Tiers[directory.IntakeTier] {
		order.Add = append(order.Add, intake.Identity(nd.Identity))
		s.Configs[i].Key = o.nodes
	}
	must.Succeed(t, intake.Certify(o.root, o.nodes, order))
	return o
}

func (o offline) restart(nodes ...int) {
	for _, i := range nodes {
		o.Stop(i)
	}
	o.Start()
}

// echo has a word go to the service and back.
func (o offline) echo(session *wick.Session) {
	o.t.Helper()
	stream := must.Get(session.OpenStream(o.t.Context(), wick.Interactive))(o.t)
	stream.SetDeadline(time.Now().Add(testservice.Patience))
	must.Get(stream.Write([]byte("word")))(o.t)
	must.Get(io.ReadFull(stream, make([]byte, len("word"))))(o.t)
}

func TestCertificatesAreRenewedOneNodeAtATime(t *testing.T) {
	virtual.Test(t, testCertificatesAreRenewedOneNodeAtATime)
}

func testCertificatesAreRenewedOneNodeAtATime(t *testing.T) {
	o := newOffline(t, testnet.Options{Intakes: 3}, 10*24*time.Hour)
	o.Start()
	first := must.Get(o.Dial(o.Source()))(t)
	old := *o.Net.Await(t, func(*directory.View) bool { return true }).Cell(o.Address, 0).Handshake()

	must.Succeed(t, intake.Certify(o.root, o.nodes, intake.Order{}))
	must.Succeed(t, intake.SignCard(o.root, []byte("a card"), o.nodes))
	for i := range o.Nodes {
		o.restart(i)
		o.echo(must.Get(o.Dial(o.Source()))(t))
	}
	o.echo(first)
	o.Net.Await(t, func(v *directory.View) bool {
		key := v.Cell(o.Address, 0).Handshake()
		return key != nil && *key != old
	})
	testnet.Eventually(t, "the card", func() bool { return string(first.Card().Text) == "a card" })
}

func TestACertificateThatHasRunOutLosesNothing(t *testing.T) {
	virtual.Test(t, testACertificateThatHasRunOutLosesNothing)
}

func testACertificateThatHasRunOutLosesNothing(t *testing.T) {
	o := newOffline(t, testnet.Options{}, 0)
	o.Start()
	session := must.Get(o.Dial(o.Source()))(t)

	must.Succeed(t, intake.Certify(o.root, o.nodes, intake.Order{Lifetime: -2 * time.Hour}))
	_, err := intake.CheckKey(o.Configs[0])
	wantError(t, err, "ran out on")
	o.Stop(0)
	o.Nodes[0] = must.Get(intake.Listen(t.Context(), o.Configs[0]))(t)
	testnet.Eventually(t, "the source to be told", func() bool { return errors.Is(session.Status().Trouble, wick.ErrServiceDown) })
	if len(o.Nodes[0].Troubles()) == 0 {
		t.Error("the node reports no trouble")
	}
	stream := must.Get(session.OpenStream(t.Context(), wick.Interactive))(t)
	must.Get(stream.Write([]byte("meanwhile")))(t)

	must.Succeed(t, intake.Certify(o.root, o.nodes, intake.Order{}))
	o.restart(0)
	stream.SetDeadline(time.Now().Add(testservice.Patience))
	must.Get(io.ReadFull(stream, make([]byte, len("meanwhile"))))(t)
}

func TestAClusterWhoseCertificatesHaveRunOutMayBeRestarted(t *testing.T) {
	virtual.Test(t, testAClusterWhoseCertificatesHaveRunOutMayBeRestarted)
}

func testAClusterWhoseCertificatesHaveRunOutMayBeRestarted(t *testing.T) {
	o := newOffline(t, testnet.Options{Intakes: 3}, 0)
	o.Start()
	must.Succeed(t, intake.Certify(o.root, o.nodes, intake.Order{Lifetime: -2 * time.Hour}))
	file := fileOf(t, o.Configs[0])
	whole := func() bool { return (&clusterWhole{file}).Run(t.Context()) == nil }
	o.Stop(2)
	if whole() {
		t.Error("a second node may be restarted while one is down")
	}
	o.Nodes[2] = must.Get(intake.Listen(t.Context(), o.Configs[2]))(t)
	statusSays(t, file, false, "gave up its shards, since its certificate has run out")
	testnet.Eventually(t, "the cluster to be whole", whole)
}

func TestARevocationWithSeveralCellsAndABackupFromBeforeIt(t *testing.T) {
	virtual.Test(t, testARevocationWithSeveralCellsAndABackupFromBeforeIt)
}

func testARevocationWithSeveralCellsAndABackupFromBeforeIt(t *testing.T) {
	ctx := testservice.Context(t)
	o := newOffline(t, testnet.Options{Cells: 2}, 0)
	o.Start()
	var sessions []*wick.Session
	for cell := range wick.Cell(2) {
		session := must.Get(dialCell(o.Service, cell))(t)
		must.Get(o.Nodes[0].Call(ctx, session.ID(), []byte("before")))(t)
		sessions = append(sessions, session)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	stolen := filepath.Join(t.TempDir(), "stolen.key")
	must.Succeed(t, (&clusterBackup{fileOf(t, o.Configs[0]), backup}).Run(ctx))
	must.Succeed(t, os.WriteFile(stolen, must.Get(os.ReadFile(o.nodes))(t), 0o600))

	// Cell 0 keeps its disk, and cell 1 has only the backup.
	o.Stop(0)
	o.Stop(1)
	must.Succeed(t, os.RemoveAll(o.Configs[1].Dir))
	must.Succeed(t, intake.Certify(o.root, o.nodes, intake.Order{Revoke: true}))
	wantError(t, (&clusterRestore{intakeFile: fileOf(t, o.Configs[1]), File: backup}).Run(ctx), "cell 0 is not restored")
	o.Start()
	for i, session := range sessions {
		o.echo(session)
		if note := must.Get(o.Nodes[1-i].Record(ctx, session.ID(), "note/"))(t); string(note) != "before" {
			t.Errorf("cell %d has %q", i, note)
		}
		if count := session.Status().Revocations; count != 1 {
			t.Errorf("the source knows of %d revocations", count)
		}
	}

	o.Stop(0)
	mistaken := o.Configs[0]
	mistaken.Key = stolen
	_, err := intake.Listen(ctx, mistaken)
	wantError(t, err, "latest key file")
}

// A cell that was added later is not in the first cell's key file, and authorities that restart forget its certificate.
func TestACellThatIsDownIsNotForgotten(t *testing.T) {
	virtual.Test(t, testACellThatIsDownIsNotForgotten)
}

func testACellThatIsDownIsNotForgotten(t *testing.T) {
	o := newOffline(t, testnet.Options{Cells: 2}, 0)
	later := o.Net.Tiers[directory.IntakeTier][1]
	o.Configs[0].Key = filepath.Join(t.TempDir(), "earlier.key")
	must.Succeed(t, intake.Certify(o.root, o.Configs[0].Key, intake.Order{Remove: []intake.Identity{intake.Identity(later.Identity)}}))
	o.Start()
	session := must.Get(dialCell(o.Service, 1))(t)
	must.Get(o.Nodes[0].Call(t.Context(), session.ID(), []byte("word")))(t)
	testnet.Eventually(t, "the list of cells to be saved", func() bool { return len(cells.Load(o.Configs[0].Dir)) == 2 })

	o.Stop(1)
	o.Stop(0)
	must.Succeed(t, o.Net.Authorities[0].Stop())
	o.Net.Authorities[0].Start()
	first := must.Get(intake.Listen(t.Context(), o.Configs[0]))(t)
	o.Nodes[0] = first
	testnet.Eventually(t, "the first cell to be in the view", func() bool { return first.Cells()[0].Working > 0 })
	if got := first.Cells(); len(got) != 2 || got[1].Working > 0 {
		t.Errorf("the cells are %+v", got)
	}
}

// They would count to the same revocation again, and so derive the very secrets that the second thief has.
func TestOldCopiesOfTheRootAndTheFolderRevokeNothing(t *testing.T) {
	virtual.Test(t, testOldCopiesOfTheRootAndTheFolderRevokeNothing)
}

func testOldCopiesOfTheRootAndTheFolderRevokeNothing(t *testing.T) {
	ctx := testservice.Context(t)
	o := newOffline(t, testnet.Options{}, 0)
	spare := filepath.Join(t.TempDir(), "root.key")
	copied := filepath.Join(t.TempDir(), "service.key")
	before := must.Get(os.ReadFile(o.nodes))(t)
	must.Succeed(t, os.WriteFile(spare, must.Get(os.ReadFile(o.root))(t), 0o600))
	must.Succeed(t, os.WriteFile(copied, before, 0o600))
	network := must.Get(os.ReadFile(o.Configs[0].Network))(t)
	must.Succeed(t, os.WriteFile(filepath.Join(filepath.Dir(copied), "network.toml"), network, 0o600))
	must.Succeed(t, intake.Certify(o.root, o.nodes, intake.Order{Revoke: true}))
	o.Start()
	o.echo(must.Get(o.Dial(o.Source()))(t))

	revoke := keyRevoke{keyCertify{Root: spare, Out: copied, Days: 90}, true, nil}
	wantError(t, revoke.Run(ctx), "old copies")
	if string(must.Get(os.ReadFile(copied))(t)) != string(before) {
		t.Error("the file has been changed")
	}
	must.Succeed(t, os.WriteFile(copied, must.Get(os.ReadFile(o.nodes))(t), 0o600))
	must.Succeed(t, revoke.Run(ctx))
	if must.Get(intake.DeriveKey(copied, "test"))(t) == must.Get(intake.DeriveKey(o.nodes, "test"))(t) {
		t.Error("the secret is the one that was stolen")
	}
}

func TestARevocationThatIsInterruptedSignsNothing(t *testing.T) {
	t.Parallel()
	root := filepath.Join(t.TempDir(), "root.key")
	must.Get(intake.NewKey(root))(t)
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	revoke := keyRevoke{keyCertify{Root: root, Out: root + ".nodes", Add: []intake.Identity{{1}}, Days: 90}, true, nil}
	wantError(t, revoke.Run(ctx), "nothing was revoked")
	if _, err := os.Stat(revoke.Out); err == nil {
		t.Error("it has written the nodes' file")
	}
}

func TestOldCopiesRevokeNothingWhereNoNetworkCanBeAsked(t *testing.T) {
	t.Parallel()
	root := filepath.Join(t.TempDir(), "root.key")
	spare := filepath.Join(t.TempDir(), "root.key")
	must.Get(intake.NewKey(root))(t)
	must.Succeed(t, os.WriteFile(spare, must.Get(os.ReadFile(root))(t), 0o600))
	revoke := func(root string, above *uint32) error {
		certify := keyCertify{Root: root, Out: root + ".nodes", Add: []intake.Identity{{1}}, Days: 90}
		return (&keyRevoke{certify, true, above}).Run(t.Context())
	}
	must.Succeed(t, revoke(root, new(uint32(0))))
	wantError(t, revoke(spare, nil), "--above")
	if _, err := os.Stat(spare + ".nodes"); err == nil {
		t.Error("it has written the nodes' file")
	}
	wantError(t, revoke(spare, new(uint32(1))), "old copies")
}

func TestARevocationFromOldCopiesRollsNoCardBack(t *testing.T) {
	virtual.Test(t, testARevocationFromOldCopiesRollsNoCardBack)
}

func testARevocationFromOldCopiesRollsNoCardBack(t *testing.T) {
	o := newOffline(t, testnet.Options{}, 0)
	must.Succeed(t, intake.SignCard(o.root, []byte("the old card"), o.nodes))
	spare := t.TempDir()
	for name, original := range map[string]string{"root.key": o.root, "service.key": o.nodes, "network.toml": o.Configs[0].Network} {
		must.Succeed(t, os.WriteFile(filepath.Join(spare, name), must.Get(os.ReadFile(original))(t), 0o600))
	}
	must.Succeed(t, intake.SignCard(o.root, []byte("the new card"), o.nodes))
	o.Start()
	o.Net.AwaitEveryGateway(t)
	o.Net.Await(t, func(v *directory.View) bool { return string(v.Charter(o.Address).Card) == "the new card" })

	keys := must.Get(keyfile.Load(o.nodes))(t)
	testnet.Eventually(t, "the gateways to have the card", func() bool {
		_, err := deploy.PublishedCharter(t.Context(), o.Configs[0].Network, keys)
		return err == nil
	})
	revoke := keyRevoke{keyCertify{Root: spare + "/root.key", Out: spare + "/service.key", Days: 90}, true, nil}
	must.Succeed(t, revoke.Run(testservice.Context(t)))
	if card := must.Get(keyfile.Load(revoke.Out))(t).Charter.Card; string(card) != "the new card" {
		t.Errorf("the revocation publishes %q", card)
	}
}
