package directory

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/link"
)

func TestOnlyTheRootGivesAServiceANode(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	intake := b.nodes[len(b.nodes)-1]
	good := charter.Certificate{Revocations: 1, Until: b.now.Add(time.Minute)}
	for name, c := range map[string]struct {
		certificate string
		want        error
	}{
		"certified":       {benchRoot.Certify(intake.Identity, good), nil},
		"only the roster": {"", ErrUncertified},
		"another root's":  {charter.NewRoot([32]byte{2}).Certify(intake.Identity, good), ErrUncertified},
		"another node's":  {benchRoot.Certify(link.Key{9}, good), ErrUncertified},
		"revoked":         {benchRoot.Certify(intake.Identity, charter.Certificate{Until: charter.Never}), ErrRevoked},
		"run out":         {benchRoot.Certify(intake.Identity, charter.Certificate{Revocations: 1, Until: b.now.Add(-time.Minute)}), ErrRunOut},
	} {
		intake.Report = Report{Admission: Retired, Certificate: c.certificate}
		v := b.viewOf(t, benchRoot.Charter(1, 0, nil), benchRoot.Charter(1, 0, nil), nil)
		ref, usable := v.Ref(intake.ID)
		cell := v.Cell(intake.Service, 0)
		used := usable || v.Forwards(ref) || len(v.Intakes(intake.Service)) > 0 || cell.Handshake() != nil
		if !errors.Is(v.Refusal(intake.ID), c.want) || used != (c.want == nil) {
			t.Errorf("%s: the refusal is %v, and used is %v", name, v.Refusal(intake.ID), used)
		}
		if believed := cell.Admission == Retired; believed != (c.want == nil || c.want == ErrRunOut) {
			t.Errorf("%s: the cell is %v", name, cell.Admission)
		}
	}
}

// viewOf returns a new source's view when each authority holds that charter, or none.
func (b *bench) viewOf(t *testing.T, charters ...*charter.Charter) *View {
	var books []*Book
	for i, c := range charters {
		plain := b.book(i)
		held := slices.DeleteFunc([]*charter.Charter{c}, func(c *charter.Charter) bool { return c == nil })
		books = append(books, Sign(b.network, b.authorities[i], b.now, b.loss, plain.opinion.entries, plain.descriptors, held...))
	}
	f, l, _ := b.source()
	if _, err := l.Apply(b.now, whole(books...)); err != nil {
		t.Fatal(err)
	}
	return f.View()
}

func TestOneAuthorityNeitherHoldsACharterBackNorBringsItForward(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	old := benchRoot.Charter(0, 1, nil)
	card := benchRoot.Charter(0, 2, nil)
	revocation := benchRoot.Charter(1, 1, nil)
	for _, c := range []struct {
		held []*charter.Charter
		want *charter.Charter
	}{
		{[]*charter.Charter{revocation, revocation, old}, revocation},
		{[]*charter.Charter{nil, revocation, revocation}, revocation},
		{[]*charter.Charter{old, card, old}, old},
		{[]*charter.Charter{old, revocation, card}, card},
	} {
		if got := b.viewOf(t, c.held...).Charter(benchRoot.Address()); got.Signed != c.want.Signed {
			t.Errorf("got %+v, want %+v", got, c.want)
		}
	}
}

func TestNoAuthorityCanForgeACard(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	forged := *charter.NewRoot([32]byte{2}).Charter(0, 1, []byte("seal it to me"))
	forged.Address = benchRoot.Address()
	forged.Signed = string(forged.Address[:]) + forged.Signed[len(forged.Address):]
	plain := b.book(0)
	book := Sign(b.network, b.authorities[0], b.now, b.loss, plain.opinion.entries, plain.descriptors, &forged)
	_, l, _ := b.source()
	if _, err := l.Apply(b.now, whole(book)); !errors.Is(err, charter.ErrUnsigned) {
		t.Errorf("got %v", err)
	}
}

// With no charter there would be no card, and so no keys to seal documents to.
func TestANodeThatShowsNoCharterIsSentNothing(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	if nodes := b.viewOf(t, nil, nil, nil).Intakes(benchRoot.Address()); len(nodes) > 0 {
		t.Errorf("sources would send to %v", nodes)
	}
}

// A service that had one gateway turn the epoch early would know that gateway's sources by their keys.
func TestNoNodeBringsAGatewayToTheNextEpoch(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	b.wait(45 * time.Minute)
	b.say(0, 1, 2)
	epoch := b.gateway.view.epoch
	var early bulletin
	for _, book := range b.gateway.books {
		early.opinions = append(early.opinions, book.at(b.network, epoch+1).opinion)
	}
	b.gateway.overhear(b.now, &early)
	b.wait(time.Second)
	if b.gateway.view.epoch != epoch {
		t.Error("the gateway is in the next epoch")
	}
}

// Certificates are public, and each is verified only once.
func TestACopyOfAnotherNodesCertificateIsWorthNothing(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	v := b.viewOf(t, benchRoot.Charter(0, 0, nil), benchRoot.Charter(0, 0, nil))
	copier := b.nodes[len(b.nodes)-1].Entry
	copier.Identity = link.Key{9}
	if _, err := v.checkCertificate(copier); err != ErrUncertified {
		t.Errorf("got %v", err)
	}
	runtime.KeepAlive(v)
}

func TestOpinionsAreReadWithoutTheNoticesBehindThem(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	books, err := ParseOpinions(b.network, append(whole(b.book(0), b.book(2)), noticeMark, 1, 2, 3))
	if len(books) != 2 || err != nil {
		t.Errorf("got %d opinions, %v", len(books), err)
	}
}
