package device

// What the simulation's honest newsroom does not do to sealed entries.

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

var (
	mine     = sealing.Seed{1}.Keys()
	ana      = sealing.Seed{2}.Keys()
	bo       = sealing.Seed{3}.Keys()
	teamKeys = sealing.Seed{4}.Keys()
)

// A sealedTale's list has ana, in teams 0 and 5. Its editors' list has bo as well.
type sealedTale struct {
	*tale
	theirs *sealing.Trust
	state  sealing.State // the editors'
	lists  uint64
}

func trustIn(editors ...*sealing.Keys) *sealing.Trust {
	began := time.Unix(1_800_000_000, 0)
	key := teamKeys.Identity().Key()
	list := &sealing.List{Expires: began.Add(time.Hour), Teams: []sealing.Team{{Key: key}, {Number: 5, Key: key}}}
	for _, k := range editors {
		list.Editors = append(list.Editors, sealing.Listed{Fingerprint: k.Identity().Fingerprint(), Teams: []uint16{0, 5}})
	}
	return &sealing.Trust{Recovery: teamKeys.Identity(), Converted: began, List: list, Began: began}
}

func turnOnSealing(k *tale) *sealedTale {
	s := &sealedTale{tale: k, theirs: trustIn(ana, bo), state: sealing.State{Anchor: mine.Identity().Fingerprint(), Source: mine.Identity()}}
	s.view(trustIn(ana))
	return s
}

func newSealed(t *testing.T, route Route) *sealedTale {
	k := turnOnSealing(&tale{Device: must.Get(Load(Map{}, [32]byte{1}))(t), t: t, ids: format.NewEntryID()})
	k.Next = route
	k.Greet(format.Hello{}, Place{})
	return k
}

func (k *sealedTale) view(trust *sealing.Trust) {
	k.lists++
	k.Believe(Keys{Digest: k.lists}, trust, mine.Identity().Fingerprint())
	k.MaySeal(sealing.NewThread(mine, sealing.Source, [16]byte{}, nil))
}

func (k *sealedTale) reply(by *sealing.Keys, text string) format.Entry {
	th := sealing.NewThread(by, sealing.Editor, [16]byte{}, nil).With(k.state)
	sealed := must.Get(th.Seal(k.theirs, plainReply(text)))(k.t)[0]
	th.Take(k.theirs, sealed.Letter)
	k.state = th.State
	return sealed.Entry
}

func plainReply(text string) format.Entry {
	return format.Entry{ID: format.NewEntryID(), Kind: format.Reply, Body: []byte(text)}
}

// shows opens all that has come, and compares each entry's text, verdict and flaw.
func (k *sealedTale) shows(want string) {
	k.t.Helper()
	k.Reconsider()
	for batch := k.NextBatch(k.Entries); batch != nil; batch = k.NextBatch(k.Entries) {
		batch.Unseal(k.thread, k.trust.Address, func() {})
		k.Judge(batch, k.thread, k.trust)
	}
	var got []string
	for _, position := range k.Order() {
		e := k.Entry(position)
		got = append(got, strings.TrimSpace(string(k.Text(e))+" "+k.Verdict(e).String()+" "+k.Flaw(e).String()))
	}
	if strings.Join(got, ", ") != want {
		k.t.Errorf("it shows %q, and not %q", strings.Join(got, ", "), want)
	}
}

func (k *tale) lastWritten() format.Entry {
	k.Send(k)
	return k.written[len(k.written)-1].(format.Entry)
}

func TestADropARepeatAndAStrippingAreEachShown(t *testing.T) {
	k := newSealed(t, Route{})
	first := k.reply(ana, "1")
	dropped := k.reply(ana, "2")
	third := k.reply(ana, "3")
	k.hear(welcome, plainReply("stripped"), first, first, third)
	if k.Shown(k.Entry(1)) || k.Body(1) != nil || len(k.News) > 0 {
		t.Error("an entry is shown before it is opened")
	}
	k.shows("forged, 1 verified repeated, 3 verified missing")
	tombstone := format.Entry{ID: dropped.ID, Kind: format.Document, File: &format.File{Fate: format.Fate{Deleted: true}}}
	k.comeBack(first, tombstone, third, welcome)
	k.shows("forged, 1 verified repeated, plain, 3 verified missing")
}

func TestABadVerdictIsReconsideredAndAGoodOneStands(t *testing.T) {
	k := newSealed(t, Route{})
	k.hear(welcome, k.reply(ana, "1"), k.reply(bo, "2"))
	k.shows("1 verified, forged")
	k.shows("1 verified, forged")
	k.view(trustIn(bo))
	k.shows("1 verified, 2 verified")
}

func TestNothingLeavesPlainOnceADeviceHasSeenSealing(t *testing.T) {
	k := turnOnSealing(begin(t))
	k.say("secret")
	k.upload(Document{Name: "secret"})
	must.Succeed(t, k.Save())
	k.Device = must.Get(Load(k.records, [32]byte{1}))(t)
	k.MaySendPlain()
	k.Send(k)
	if _, offered := k.Offer(k.Uploads[0]); offered || len(k.written) > 0 {
		t.Fatalf("with no keys from a view it writes %+v", k.written)
	}
	k.view(trustIn(ana))
	if k.lastWritten().Format != format.Sealed || k.written[0].(format.Entry).Kind != format.Introduction || k.offer(k.Uploads[0]).Format != format.Sealed {
		t.Errorf("with them it writes %+v", k.written)
	}
}

func TestAPlainHistoryIsShownOnlyBeforeWhatIsSealed(t *testing.T) {
	k := newSealed(t, Route{Return: true})
	sealed := k.reply(ana, "new")
	k.hear(format.Gap{Unavailable: true}, sealed, welcome)
	k.shows("new verified")
	k.comeBack(plainReply("old"), sealed, plainReply("stripped"), welcome)
	k.shows("old plain, new verified, forged")

	began := newSealed(t, Route{})
	began.say("from the start")
	k = newSealed(t, Route{Return: true})
	k.hear(plainReply("invented"), began.lastWritten(), welcome)
	k.shows("forged, from the start verified")
}

func TestSealingWhatIsStoredCostsADeviceNothing(t *testing.T) {
	k := begin(t)
	k.hear(plainReply("old"))
	turnOnSealing(k).comeBack(format.Gap{Stored: true}, welcome)
	k.want("old arrived")
}

func TestANewDeviceNeverAssumesTheTeam(t *testing.T) {
	first := newSealed(t, Route{})
	must.Succeed(t, first.ChooseTeam(5))
	first.say("for team 5")
	message := first.lastWritten()
	try := func(k *sealedTale) error {
		_, err := k.Say(k.moment(), Entry{}, []byte("more"))
		return err
	}

	k := newSealed(t, Route{Return: true})
	k.hear(message, welcome)
	unopened := try(k)
	k.shows("for team 5 verified")
	if got := []error{unopened, try(k), k.ChooseTeam(0)}; !slices.Equal(got, []error{ErrReturning, nil, ErrTeamFixed}) || format.Team(k.lastWritten().Body) != 5 {
		t.Errorf("with its history it gets %v", got)
	}

	k = newSealed(t, Route{Return: true})
	k.hear(welcome)
	if got := []error{try(k), k.ChooseTeam(6), k.ChooseTeam(0)}; !slices.Equal(got, []error{ErrChooseTeam, ErrNoSuchTeam, nil}) {
		t.Errorf("without it, it gets %v", got)
	}
	k.comeBack(message, welcome)
	k.shows("for team 5 verified")
	if k.Team() != 5 {
		t.Error("a later answer has widened the conversation's team")
	}
}

func TestWhatIsPlainGoesByTheLatestMasthead(t *testing.T) {
	unaware := begin(t)
	unaware.hear(plainReply("early"))
	k := turnOnSealing(unaware)
	always := trustIn(ana)
	always.Converted = time.Time{}
	k.view(always)
	k.hear(plainReply("late"))
	k.shows("forged, forged")
	k.view(trustIn(ana))
	k.shows("early plain, late plain")
}
