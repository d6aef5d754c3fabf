package device

import (
	"slices"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

// writtenTo returns another device's first message.
func writtenTo(t *testing.T, team uint16) format.Entry {
	k := newSealed(t, Route{})
	must.Succeed(t, k.ChooseTeam(team))
	k.say("first")
	return k.lastWritten()
}

func begun(t *testing.T) *sealedTale {
	k := newSealed(t, Route{})
	k.hear(welcome)
	return k
}

// sendsTo compares the teams of the messages that leave now.
func (k *sealedTale) sendsTo(want ...uint16) {
	k.t.Helper()
	before := len(k.written)
	k.Send(k)
	var teams []uint16
	for _, frame := range k.written[before:] {
		if e, ok := frame.(format.Entry); ok && e.Kind == format.Message {
			teams = append(teams, format.Team(e.Body))
		}
	}
	if !slices.Equal(teams, want) {
		k.t.Errorf("it seals to the teams %v, and not %v", teams, want)
	}
}

func (k *sealedTale) refuses(want error) {
	k.t.Helper()
	if _, err := k.Say(k.moment(), Entry{}, []byte("more")); err != want {
		k.t.Errorf("writing gives %v, and not %v", err, want)
	}
}

func TestTheHistorysTeamOutranksAllTheEditors(t *testing.T) {
	for _, named := range []bool{false, true} {
		k := begun(t)
		if named {
			must.Succeed(t, k.ChooseTeam(0))
		}
		k.say("early")
		k.comeBack(writtenTo(t, 5), welcome)
		k.sendsTo()
		k.shows("first verified, early verified")
		k.say("later")
		k.sendsTo(5, 5)
	}
}

func TestWhatWasMeantForATeamNeverGoesToOthersByItself(t *testing.T) {
	k := begun(t)
	must.Succeed(t, k.ChooseTeam(5))
	k.say("early")
	k.upload(Document{Name: "minutes"})
	k.comeBack(writtenTo(t, 0), welcome)
	k.shows("first verified, early verified, verified")
	k.refuses(ErrChooseTeam)
	if err := k.ChooseTeam(5); err != ErrTeamFixed {
		t.Errorf("another team than the conversation's gives %v", err)
	}
	must.Succeed(t, k.ChooseTeam(0))
	k.sendsTo()
	if len(k.Uploads) > 0 || !k.HasCopy(1) || k.Standing(k.Entry(0)) != Undelivered {
		t.Errorf("it has %+v", k.Head)
	}
	must.Succeed(t, k.Resend(k.moment(), 0))
	k.sendsTo(0)
}

func TestTheFirstDeviceAsksIfItGetsNoHistory(t *testing.T) {
	withheld := welcome
	withheld.Withheld = true
	for _, early := range []bool{false, true} {
		k := begun(t)
		if early {
			k.say("early")
		}
		k.comeBack(withheld)
		k.sendsTo()
		k.refuses(ErrChooseTeam)
		must.Succeed(t, k.ChooseTeam(5))
		k.say("later")
		k.sendsTo(5)
	}
}

func TestACopyThatTheTeamCouldNotOpenIsAskedForAgain(t *testing.T) {
	k := begun(t)
	k.KnowDocumentKeys(map[uint16][]string{5: {"its own"}})
	k.upload(Document{Name: "minutes", Sealed: true})
	k.comeBack(writtenTo(t, 5), welcome)
	k.shows("first verified, verified")
	if err := k.Resend(k.moment(), 0); err != ErrNoCopy || len(k.Uploads) > 0 {
		t.Errorf("it gives %v, with %+v on its way", err, k.Uploads)
	}
}

// upgrade opens the folder again, as one of version 4.
func (k *sealedTale) upgrade() {
	k.Version = 4
	must.Succeed(k.t, k.Save())
	k.Device = must.Get(Load(k.records, [32]byte{1}))(k.t)
	k.view(trustIn(ana))
}

func TestAnUpgradeLeavesASettledTeamAlone(t *testing.T) {
	k := begun(t)
	k.comeBack(writtenTo(t, 0), welcome)
	k.shows("first verified")
	k.upgrade()
	if err := k.ChooseTeam(5); err != ErrTeamFixed {
		t.Errorf("another team gives %v", err)
	}
	k.say("later")
	k.sendsTo(0)
}

func TestAVoidingStopsForAMessageThatIsHeldBack(t *testing.T) {
	withheld := welcome
	withheld.Withheld = true
	for _, beforeTheReturn := range []bool{true, false} {
		k := begun(t)
		k.say("early")
		if beforeTheReturn {
			k.Choose(format.Void, 0)
		}
		k.comeBack(withheld)
		k.sendsTo()
		if !beforeTheReturn {
			k.Choose(format.Void, 0)
		}
		k.sendsTo()
		if void := k.Choices[format.Void]; void != (Choice{}) || !k.VoidingStopped {
			t.Fatalf("the voiding is %+v", void)
		}
		must.Succeed(t, k.ChooseTeam(5))
		must.Succeed(t, k.Resend(k.moment(), 0))
		k.Choose(format.Void, 0)
		k.sendsTo(5)
		if k.Choices[format.Void].End == 0 || k.VoidingStopped {
			t.Error("the next voiding has not left")
		}
	}
}

func TestARestoreDoesNotWidenTheTeamChosenAfterADeletion(t *testing.T) {
	k := begun(t)
	first := writtenTo(t, 0)
	k.comeBack(first, welcome)
	k.shows("first verified")
	k.comeBack(format.Unknown{})
	must.Succeed(t, k.ChooseTeam(5))
	k.comeBack(first, welcome)
	k.refuses(ErrChooseTeam)
	if got := []error{k.ChooseTeam(5), k.ChooseTeam(0)}; !slices.Equal(got, []error{ErrTeamFixed, nil}) {
		t.Errorf("its answers give %v", got)
	}
}

func TestAFolderThatOverrodeTheHistoryAsksOnce(t *testing.T) {
	k := begun(t)
	first := writtenTo(t, 5)
	k.comeBack(first, welcome)
	k.shows("first verified")
	k.Sealing.Thread.Team = 0
	k.upgrade()
	k.comeBack(first, format.Teams{5}, welcome)
	k.sendsTo()
	k.refuses(ErrChooseTeam)
	if err := k.ChooseTeam(0); err != ErrOtherTeam {
		t.Errorf("all the editors gives %v", err)
	}
	must.Succeed(t, k.ChooseTeam(5))
	k.say("later")
	k.sendsTo(5)
}

func TestAFolderThatOverrodeTheHistoryReturnsBeforeItSends(t *testing.T) {
	k := begun(t)
	first := writtenTo(t, 5)
	k.comeBack(first, welcome)
	k.shows("first verified")
	k.Sealing.Thread.Team = 0
	k.upgrade()
	k.say("at once")
	k.Hear(Hearing{})
	k.sendsTo()
	k.comeBack(first, format.Teams{5}, welcome)
	k.sendsTo()
	k.refuses(ErrChooseTeam)
}

func TestADeviceFromBeforeSealingWaitsForTheRestriction(t *testing.T) {
	k := begun(t)
	k.Sealing.Thread.BeganSealed = false
	k.say("tip")
	for range 2 {
		k.Hear(Hearing{Run: "a"})
		k.sendsTo()
	}
	must.Succeed(t, k.Receive(k.moment(), Place{}, format.Restriction{}))
	k.sendsTo(0)
}

func TestADeviceAsksForTheRestrictionAgainUnderANewList(t *testing.T) {
	for _, restricted := range []bool{true, false} {
		k := begun(t)
		k.Sealing.Thread.BeganSealed = false
		k.Hear(Hearing{Run: "a"})
		k.sendsTo()
		must.Succeed(t, k.Receive(k.moment(), Place{}, format.Restriction{Restricted: restricted}))
		k.view(k.trust)
		k.say("tip")
		if restricted {
			before := len(k.written)
			k.sendsTo()
			if asked := k.written[before:]; len(asked) != 1 || asked[0].(format.Entry).Number != format.Version {
				t.Fatalf("it writes %d frames, and no question", len(asked))
			}
			must.Succeed(t, k.Receive(k.moment(), Place{}, format.Restriction{Restricted: true, Named: [][64]byte{ana.Identity()}}))
		}
		k.sendsTo(0)
		if thread, _ := k.NextReaders(k.trust); restricted && thread.OnlyRecovery(k.trust) {
			t.Error("it seals to the safe alone")
		}
	}
}

func TestADesksRestrictionDoesNotUndoAChosenTeam(t *testing.T) {
	k := begun(t)
	k.comeBack(writtenTo(t, 5), welcome)
	k.shows("first verified")
	k.Sealing.Thread.BeganSealed = false
	k.hear(format.Restriction{Restricted: true, Named: [][64]byte{bo.Identity()}})
	k.say("later")
	k.sendsTo(5)
}

func TestASourceFromBeforeSealingIsAskedOnceItsTeamHasEnded(t *testing.T) {
	withheld := welcome
	withheld.Withheld = true
	k := begun(t)
	k.comeBack(format.Teams{0, 5}, withheld)
	trust := trustIn()
	trust.List.Teams = trust.List.Teams[:1]
	k.view(trust)
	k.refuses(ErrChooseTeam)
}

// audience returns ana's next change of who reads.
func (k *sealedTale) audience(named ...sealing.Identity) format.Entry {
	th := sealing.NewThread(ana, sealing.Editor, [16]byte{}, nil).With(k.state)
	sealed := must.Get(th.Seal(k.theirs, format.Entry{ID: format.NewEntryID(), Kind: format.Audience, Body: sealing.AudienceText(named)}))(k.t)[0]
	th.Take(k.theirs, sealed.Letter)
	k.state = th.State
	return sealed.Entry
}

func (k *sealedTale) isRestricted(want bool) {
	k.t.Helper()
	for batch := k.NextBatch(k.Entries); batch != nil; batch = k.NextBatch(k.Entries) {
		batch.Unseal(k.thread, k.trust.Address, func() {})
		k.Judge(batch, k.thread, k.trust)
	}
	if thread, _ := k.NextReaders(k.trust); thread.Restricted() != want {
		k.t.Errorf("its readers are %+v", thread)
	}
}

func TestARestrictionGoesAndComesBackWithItsConversation(t *testing.T) {
	another := format.Welcome{Conversation: [16]byte{99}}
	for _, here := range []bool{true, false} {
		k := begun(t)
		restriction := k.audience(ana.Identity())
		k.hear(restriction)
		k.isRestricted(true)
		if here {
			k.comeBack(format.Unknown{})
			k.isRestricted(false)
			must.Succeed(t, k.BeginAgain())
			k.Greet(format.Hello{}, Place{})
			k.hear(another)
		} else {
			k.comeBack(another)
		}
		k.isRestricted(false)
		k.comeBack(restriction, welcome)
		if k.MayWrite() {
			t.Error("it may write before it has opened the restriction again")
		}
		k.isRestricted(true)
		k.comeBack(restriction, another)
		k.isRestricted(true)
	}
}

func TestWhoeverWroteToATeamIsAskedOnBeginningAgain(t *testing.T) {
	k := begun(t)
	must.Succeed(t, k.ChooseTeam(5))
	k.say("first")
	k.comeBack(format.Unknown{})
	must.Succeed(t, k.BeginAgain())
	k.Greet(format.Hello{}, Place{})
	k.refuses(ErrChooseTeam)
	must.Succeed(t, k.ChooseTeam(0))
	k.say("second")
	k.sendsTo(0)
}

func TestAReturnFollowsTheAudiencesThatTheNewsroomHasKept(t *testing.T) {
	withheld := welcome
	withheld.Withheld = true
	for _, kept := range []int{format.KeptAudiences, 1} {
		k := newSealed(t, Route{Return: true})
		k.state.Audience.Serial = 1000
		for range kept {
			k.hear(k.audience(ana.Identity()))
		}
		k.hear(withheld)
		k.isRestricted(kept == format.KeptAudiences) // with fewer, none was dropped, and an editor has leapt ahead
	}
}

func TestADeviceWithNoHistoryRefusesAnotherTeam(t *testing.T) {
	withheld := welcome
	withheld.Withheld = true
	k := begun(t)
	must.Succeed(t, k.ChooseTeam(5))
	k.say("early")
	k.comeBack(format.Teams{7}, withheld)
	k.sendsTo()
	k.refuses(ErrChooseTeam)
	if got := []error{k.ChooseTeam(0), k.ChooseTeam(5), k.ChooseTeam(7)}; !slices.Equal(got, []error{ErrOtherTeam, ErrOtherTeam, nil}) {
		t.Errorf("its answers give %v", got)
	}
	k.say("later")
	k.sendsTo(7)
}
