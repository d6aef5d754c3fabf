package agent

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/update"
	"example.org/wick/internal/service/rootkey"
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
		"only the roster": {"", directory.ErrUncertified},
		"another root's":  {rootkey.New([32]byte{2}).Certify(intake.Identity, good), directory.ErrUncertified},
		"another node's":  {benchRoot.Certify(link.Key{9}, good), directory.ErrUncertified},
		"revoked":         {benchRoot.Certify(intake.Identity, charter.Certificate{Until: charter.Never}), directory.ErrRevoked},
		"run out":         {benchRoot.Certify(intake.Identity, charter.Certificate{Revocations: 1, Until: b.now.Add(-time.Minute)}), directory.ErrRunOut},
	} {
		intake.Report = directory.Report{Admission: directory.Retired, Certificate: c.certificate}
		v := b.viewOf(t, benchRoot.Charter(1, 0, nil), benchRoot.Charter(1, 0, nil), nil)
		ref, usable := v.Ref(intake.ID)
		cell := v.Cell(intake.Service, 0)
		used := usable || v.Forwards(ref) || len(v.Intakes(intake.Service)) > 0 || cell.Handshake() != nil
		if !errors.Is(v.Refusal(intake.ID), c.want) || used != (c.want == nil) {
			t.Errorf("%s: the refusal is %v, and used is %v", name, v.Refusal(intake.ID), used)
		}
		if believed := cell.Admission == directory.Retired; believed != (c.want == nil || c.want == directory.ErrRunOut) {
			t.Errorf("%s: the cell is %v", name, cell.Admission)
		}
	}
}

// viewOf returns a new source's view when each authority holds that charter, or none.
func (b *bench) viewOf(t *testing.T, charters ...*charter.Charter) *directory.View {
	var books []*Book
	for i, c := range charters {
		plain := b.book(i)
		held := slices.DeleteFunc([]*charter.Charter{c}, func(c *charter.Charter) bool { return c == nil })
		books = append(books, Sign(b.network, b.authorities[i], b.now, b.survey, plain.Opinion.Entries, plain.Descriptors, held...))
	}
	f, l, _ := b.source()
	if _, err := l.Apply(b.now, whole(books...)); err != nil {
		t.Fatal(err)
	}
	return f.View()
}

func TestOneAuthorityHoldsNoCharterBackAndBringsOnlyARevocationForward(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	old := benchRoot.Charter(0, 1, nil)
	card := benchRoot.Charter(0, 2, nil)
	revocation := benchRoot.Charter(1, 1, nil)
	laterCard := benchRoot.Charter(1, 2, nil)
	for _, c := range []struct {
		held []*charter.Charter
		want *charter.Charter
	}{
		{[]*charter.Charter{revocation, revocation, old}, revocation},
		{[]*charter.Charter{nil, revocation, revocation}, revocation},
		{[]*charter.Charter{old, card, old}, old},
		{[]*charter.Charter{old, revocation, card}, revocation},
		{[]*charter.Charter{revocation, laterCard, old}, revocation},
	} {
		if got := b.viewOf(t, c.held...).Charter(benchRoot.Address()); got.Signed != c.want.Signed {
			t.Errorf("got %+v, want %+v", got, c.want)
		}
	}
}

// The first lies, the second is honest, and the third is down.
func TestOneAuthorityUndoesNoCharterWhileAnotherIsDown(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	stolen := b.nodes[len(b.nodes)-1]
	stolen.Report = directory.Report{Admission: directory.Retired, Certificate: benchRoot.Certify(stolen.Identity, charter.Certificate{Until: charter.Never})}
	old := benchRoot.Charter(0, 1, []byte("unsealed"))
	revocation := benchRoot.Charter(1, 2, nil)
	for name, held := range map[string][]*charter.Charter{
		"an old charter": {old, revocation},
		"an old card":    {old, benchRoot.Charter(0, 2, []byte("sealed"))},
		"no charter":     {nil, revocation},
	} {
		v := b.viewOf(t, held...)
		if len(v.Intakes(stolen.Service)) > 0 {
			t.Errorf("with %s, a new source sends to the node", name)
		}
		if v.Cell(stolen.Service, 0).Admission == directory.Retired {
			t.Errorf("with %s, the node retires its cell", name)
		}
	}
	if len(b.viewOf(t, old, old).Intakes(stolen.Service)) == 0 {
		t.Error("two that agree are not enough")
	}
}

// Anyone can make a root. Each change of the view is an edition, which goes to every source.
func TestOneAuthorityWakesNoSourceWithTheChartersOfAServiceThatIsNotListed(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	b.wait(5 * time.Second)
	before := b.gateway.editions
	for serial := range uint64(10) {
		honest := b.book(2)
		madeUp := rootkey.New([32]byte{2}).Charter(1, serial, nil)
		b.gateway.hear(b.now, Sign(b.network, b.authorities[2], b.now, directory.Survey{}, honest.Opinion.Entries, honest.Descriptors, madeUp))
		b.wait(2 * time.Second)
	}
	if made := b.gateway.editions - before; made > 0 {
		t.Errorf("the gateway made %d editions", made)
	}
}

// The first lies, the second is honest, and the third went down just before the revocation. Its last opinion still counts.
func TestOneAuthorityUndoesNoRevocationWhenAnotherHasJustGoneDown(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	old := benchRoot.Charter(0, 1, nil)
	signs := func(i int, c *charter.Charter) *Book {
		plain := b.book(i)
		return Sign(b.network, b.authorities[i], b.now, b.survey, plain.Opinion.Entries, plain.Descriptors, c)
	}
	last := signs(2, old)
	b.now = b.now.Add(5 * time.Minute)
	f, l, _ := b.source()
	if _, err := l.Apply(b.now, whole(signs(0, old), signs(1, benchRoot.Charter(1, 1, nil)), last)); err != nil {
		t.Fatal(err)
	}
	if len(f.View().Intakes(benchRoot.Address())) > 0 {
		t.Error("a new source sends to the revoked node")
	}
}

func TestNoAuthorityCanForgeACard(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	forged := *rootkey.New([32]byte{2}).Charter(0, 1, []byte("seal it to me"))
	forged.Address = benchRoot.Address()
	forged.Signed = string(forged.Address[:]) + forged.Signed[len(forged.Address):]
	plain := b.book(0)
	book := Sign(b.network, b.authorities[0], b.now, b.survey, plain.Opinion.Entries, plain.Descriptors, &forged)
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
	epoch := b.network.Epoch(b.gateway.view.Began())
	var early directory.Bulletin
	for seat := range b.authorities {
		early.Opinions[seat] = b.gateway.books[seat].at(b.network, epoch+1).Opinion
	}
	b.gateway.overhear(b.now, early)
	b.wait(time.Second)
	if b.network.Epoch(b.gateway.view.Began()) != epoch {
		t.Error("the gateway is in the next epoch")
	}
}

func TestOpinionsAreReadWithoutTheNoticesBehindThem(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	read, err := update.ParseOpinions(b.network, append(whole(b.book(0), b.book(2)), 0xff, 1, 2, 3))
	if read.Opinions[0] == nil || read.Opinions[2] == nil || err != nil {
		t.Errorf("got %v, %v", read.Opinions, err)
	}
}
