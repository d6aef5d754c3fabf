package device

// What the simulation does not reach: gaps, sealing, conversion and limits. The newsroom's part is written out.

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/internal/format"
)

// A tale is a device, and a chat that takes all that is written.
type tale struct {
	*Device
	t       *testing.T
	ids     format.EntryID
	written []format.Frame
	saved   int64
}

func (k *tale) Write(f format.Frame) int64 {
	k.written = append(k.written, f)
	return int64(len(k.written))
}
func (k *tale) Saved() int64      { return k.saved }
func (k *tale) Heard(Upload) bool { return false }

var welcome = format.Welcome{Conversation: [16]byte{1}}

func begin(t *testing.T) *tale {
	k := &tale{Device: must.Get(Load(Map{}, [32]byte{1}))(t), t: t, ids: 100}
	k.MaySendPlain()
	k.Greet(format.Hello{}, Place{})
	k.hear(welcome)
	return k
}

func (k *tale) moment() Moment {
	return Moment{NewID: func(format.Kind) format.EntryID {
		k.ids++
		return k.ids
	}}
}

func (k *tale) hear(frames ...format.Frame) {
	k.t.Helper()
	for _, f := range frames {
		must.Succeed(k.t, k.Receive(k.moment(), Place{}, f))
	}
	k.Send(k)
}

func (k *tale) comeBack(frames ...format.Frame) {
	k.t.Helper()
	k.Reconnect()
	k.MaySendPlain()
	k.Greet(format.Hello{}, Place{})
	k.written = nil
	k.saved = 0
	k.hear(frames...)
}

func (k *tale) say(text string) Entry { return must.Get(k.Say(k.moment(), Entry{}, []byte(text)))(k.t) }

func (k *tale) offer(u Upload) format.Entry {
	frame, ok := k.Offer(u)
	if !ok {
		k.t.Fatal("the document is not offered")
	}
	return frame
}

func (k *tale) upload(doc Document) Entry {
	return must.Get(k.Upload(k.moment(), "", doc, Copy{File: "copy"}))(k.t)
}

// want compares the entries that are not replaced, in the order of showing.
func (k *tale) want(want string) {
	k.t.Helper()
	names := [...]string{"waiting", "arrived", "settled", "failed", "undelivered", "lost", "unconfirmed", "doubtful", "uncertain", "held"}
	var got []string
	for _, position := range k.Order() {
		e := k.Entry(position)
		words := string(k.Body(position))
		if e.Document != nil {
			words = e.Document.Name
		}
		if !e.Replaced {
			got = append(got, words+" "+names[k.Standing(e)])
		}
	}
	if strings.Join(got, ", ") != want {
		k.t.Errorf("it shows %q, and not %q", strings.Join(got, ", "), want)
	}
}

func reply(id format.EntryID, text string) format.Entry {
	return format.Entry{ID: id, Kind: format.Reply, Body: []byte(text)}
}

func verified(e Entry) format.State {
	return format.State{Span: format.Span{First: e.ID, Count: 1}, Fate: format.Fate{Verdict: format.Verified}}
}

func TestRepliesAreToldApartByTheirIDsAlone(t *testing.T) {
	k := begin(t)
	k.hear(reply(1, "yes"))
	withheld := format.Welcome{Conversation: welcome.Conversation, Withheld: true}
	again := reply(1, "yes")
	again.Time = time.Now().Add(24 * time.Hour) // whatever the clocks, a blurring or a restore
	for era := range uint32(10) {
		k.comeBack(again, reply(2, "yes"), format.Restored{Era: era}, withheld)
		k.want("yes arrived, yes arrived")
	}
}

func TestAConvertedFolderWithNoHistoryKnowsItsRepliesByTheirPlaces(t *testing.T) {
	old := Map{oldHeadKey: []byte(`{"Entries":2,"Choices":{"1":0},"Tally":{"Session":[7],"Live":1}}`)}
	for seq := range 2 {
		old[keyAt(oldLogPrefix, seq)] = must.Get(json.Marshal(OldEntry{Kind: 1, Seq: seq, Text: []byte("yes")}))(t)
	}
	records := must.Get(Convert(old, Leftovers{}, nil, func([16]byte) Place { return Place{} }))(t)
	k := &tale{Device: must.Get(Load(records, [32]byte{1}))(t), t: t}
	again := func(place int) format.Entry {
		text := []byte("yes")
		return format.Entry{ID: format.LegacyID(format.Reply, 40+place, text), Kind: format.Reply, Refers: format.ArrivalID([16]byte{7}, place, text), Body: text}
	}
	for range 2 {
		k.comeBack(again(-1), again(0), again(1), format.Welcome{Conversation: welcome.Conversation, Withheld: true})
		k.want("yes arrived, yes arrived, yes arrived")
	}
}

func TestAReturnNamesAReplyFromBeforeLevel5(t *testing.T) {
	old := Map{oldHeadKey: []byte(`{"Entries":1}`)}
	old[keyAt(oldLogPrefix, 0)] = must.Get(json.Marshal(OldEntry{Kind: 1, Text: []byte("yes")}))(t)
	records := must.Get(Convert(old, Leftovers{}, nil, func([16]byte) Place { return Place{} }))(t)
	ask := must.Get(Load(records, [32]byte{1}))(t).ask()
	if len(ask) != 1 || !ask[0].Has(format.LegacyID(format.Reply, 0, []byte("yes"))) {
		t.Errorf("it asks about %v", ask)
	}
}

func TestWhatAGapLeftOutTakesItsPlaceLater(t *testing.T) {
	k := begin(t)
	k.comeBack(format.Gap{Unavailable: true}, reply(3, "c"), welcome)
	k.comeBack(format.Gap{Unavailable: true}, reply(4, "d"), welcome)
	k.want("c arrived, d arrived")
	k.comeBack(reply(1, "a"), reply(2, "b"), reply(3, "c"), reply(4, "d"), reply(5, "e"), welcome)
	k.want("a arrived, b arrived, c arrived, d arrived, e arrived")
}

// The newsroom has the message after replies that this device has after the message.
func TestNoReplyGoesBeforeAnEarlierOneWhereEntriesHaveCrossed(t *testing.T) {
	k := begin(t)
	k.comeBack(format.Gap{Unavailable: true}, welcome)
	crossed := format.Entry{ID: k.say("crossed").ID, Kind: format.Message, Body: []byte("crossed")}
	k.hear(reply(1, "a"))
	k.say("later")
	k.comeBack(reply(1, "a"), reply(2, "b"), crossed, welcome)
	k.want("a arrived, b arrived, crossed arrived, later waiting")
}

func TestADocumentThatWasSentDuringAGapFollowsWhatFillsIt(t *testing.T) {
	k := begin(t)
	k.comeBack(format.Gap{Unavailable: true}, reply(2, "b"), welcome)
	k.upload(Document{Name: "scan"})
	scan := k.offer(k.Uploads[0])
	scan.File.Fate = format.Fate{Verdict: format.Verified}
	k.hear(reply(3, "c"))
	k.comeBack(reply(1, "a"), reply(2, "b"), reply(3, "c"), scan, welcome)
	k.want("a arrived, b arrived, c arrived, scan arrived")
}

func TestAGapIsToldOfUntilAReturnHasFilledIt(t *testing.T) {
	k := begin(t)
	k.comeBack(format.Gap{Unavailable: true}, reply(2, "b"), welcome)
	k.comeBack()
	if k.Gap == nil {
		t.Error("a return that has only begun has ended the notice")
	}
	k.comeBack(reply(1, "a"), reply(2, "b"), welcome)
	if k.Gap != nil {
		t.Error("the notice outlasts a whole history")
	}
}

func TestAMessageInAGapDoesNotPassForOneThatNeverArrived(t *testing.T) {
	k := begin(t)
	first := k.say("yes")
	second := k.say("yes")
	k.comeBack(format.Gap{Unavailable: true}, verified(first), welcome)
	k.want("yes arrived, yes waiting")
	if len(k.written) != 1 || k.written[0].(format.Entry).ID != second.ID {
		t.Errorf("it writes %+v", k.written)
	}
}

func TestAMessageThatWasFiledAndIsDamagedIsLost(t *testing.T) {
	k := begin(t)
	k.comeBack(format.Gap{}, verified(k.say("the tip")), welcome)
	k.want("the tip lost")
}

func TestEachMessageThatIsTypedAgainMakesUpForOne(t *testing.T) {
	k := begin(t)
	k.say("yes")
	k.say("yes")
	k.comeBack(format.Welcome{Conversation: [16]byte{2}})
	k.want("yes undelivered, yes undelivered")
	k.say("yes")
	k.want("yes undelivered, yes waiting")
	for range 2 {
		must.Succeed(t, k.Resend(k.moment(), 1))
	}
	k.want("yes waiting, yes waiting")
}

func TestOnlyTheSameFileMakesUpForALostDocument(t *testing.T) {
	k := begin(t)
	scan := Document{Name: "scan", Size: 9, Sealed: true, Hash: Hash{1}, Original: Hash{7}}
	first := k.upload(scan)
	offer := k.offer(k.Uploads[0])
	must.Succeed(t, k.Receipt(k.Uploads[0], verified(first)))
	if offer.File.Original == scan.Original {
		t.Error("the newsroom is told the original's hash")
	}

	// Another device has it from the history, and then the newsroom loses it.
	k = begin(t)
	k.ids = 200
	offer.File.Fate = format.Fate{Verdict: format.Verified}
	k.comeBack(offer, welcome)
	k.comeBack(welcome)
	k.want("scan lost")
	k.upload(Document{Name: "scan", Size: 9, Sealed: true, Hash: Hash{2}, Original: Hash{8}})
	k.want("scan lost, scan waiting")
	scan.Hash = Hash{3} // sealing gives other bytes each time
	again := k.upload(scan)
	k.want("scan waiting, scan waiting")
	must.Succeed(t, k.Cancel(again.Position))
	k.want("scan lost, scan waiting, scan settled")
}

func TestCancellingADocumentThatNeverArrivedSettlesEverySending(t *testing.T) {
	k := begin(t)
	k.upload(Document{Name: "scan"})
	remains := k.offer(k.Uploads[0])
	remains.File.Fate = format.Fate{Verdict: format.Damaged}
	k.comeBack(remains, welcome)
	k.want("scan failed")
	must.Succeed(t, k.Resend(k.moment(), 0))
	second := k.offer(k.Uploads[0])
	k.Gone(k.Uploads[0])
	k.Reconnect()
	must.Succeed(t, k.Cancel(0)) // as a page from before that has it
	k.want("scan settled")
	if !k.Entry(1).Document.Gone {
		t.Error("nothing says that it may have arrived")
	}
	k.comeBack(remains, welcome)
	if want := []format.Frame{format.Cancel{ID: second.ID}, format.Cancel{ID: remains.ID}}; !slices.Equal(k.written, want) || second.Refers != remains.ID {
		t.Errorf("it writes %+v", k.written)
	}
}

func TestALaterMessageEndsACoveringOnesWait(t *testing.T) {
	k := begin(t)
	k.upload(Document{Name: "large"})
	must.Get(k.Say(k.moment(), Entry{Covering: true}, []byte("with it")))(t)
	k.hear()
	waited := len(k.written) == 0
	k.say("hello?")
	k.hear()
	if !waited || len(k.written) != 2 {
		t.Errorf("it waited: %v, and has written %+v", waited, k.written)
	}
}

func TestADeviceAsksAboutItsNewestEntriesIfTheyAreTooScattered(t *testing.T) {
	k := begin(t)
	for range format.MaxSpans + 1 {
		k.ids++
		k.say("from another run")
	}
	k.ids++
	k.upload(Document{Name: "a"})
	k.Reconnect()
	if ask := k.Greet(format.Hello{}, Place{})[1].(format.Ask); len(ask) > format.MaxSpans || !ask[len(ask)-1].Has(k.ids) {
		t.Errorf("it asks about %d spans", len(ask))
	}
}

func TestAMessageWhoseIDIsForgottenIsNotCalledLost(t *testing.T) {
	k := begin(t)
	k.say("long ago")
	k.hear()
	k.saved = 1
	k.hear()
	k.say("never sent")
	k.comeBack(format.Trimmed{}, format.Welcome{Conversation: welcome.Conversation, Withheld: true})
	k.want("long ago unconfirmed, never sent waiting")
}

func TestAConvertedFolderIsJudgedByTheHistoryAndSendsNothingByItself(t *testing.T) {
	hash := Hash{1}
	document := func(seq int, name string, verdict format.Verdict) string {
		return fmt.Sprintf(`{"Kind":2,"Seq":%d,"Document":{"Name":%q,"Hash":"%x","Verdict":%d}}`, seq, name, hash[:], verdict)
	}
	text := func(kind, seq int, text string) string {
		return fmt.Sprintf(`{"Kind":%d,"Seq":%d,"Text":%s}`, kind, seq, must.Get(json.Marshal([]byte(text)))(t))
	}
	old := Map{oldHeadKey: []byte(`{"Entries":6,"Out":{"Saved":1},"Uploads":[{"Position":5,"File":"copy"}]}`)}
	for position, e := range []string{text(0, 0, "a"), text(1, 0, "r"), text(0, 1, "b"), text(0, 2, "c"), document(0, "gone", format.Verified), document(1, "cut", 0)} {
		old[keyAt(oldLogPrefix, position)] = []byte(e)
	}
	try := Map{oldHeadKey: []byte(`{"Entries":2,"Choices":{"1":0}}`), keyAt(oldLogPrefix, 0): []byte(text(1, 0, "r")), keyAt(oldLogPrefix, 1): []byte(text(1, 1, "s"))}
	past := func(kind format.Kind, number int, content string) format.Entry {
		return format.Entry{ID: format.LegacyID(kind, number, []byte(content)), Kind: kind, Number: uint32(number), Body: []byte(content)}
	}
	file := func(number int, content Hash, fate format.Fate) format.Entry {
		e := past(format.Document, number, string(content[:]))
		e.File = &format.File{Fate: fate}
		return e
	}
	convert := func() *tale {
		records := must.Get(Convert(old, Leftovers{}, []Map{try}, nil))(t)
		return &tale{Device: must.Get(Load(records, [32]byte{}))(t), t: t}
	}

	k := convert()
	k.comeBack(past(format.Message, 0, "a"), past(format.Reply, 0, "r"), past(format.Message, 1, "b"), past(format.Reply, 1, "s"),
		file(0, Hash{}, format.Fate{Verdict: format.Verified, Deleted: true}), file(1, hash, format.Fate{Verdict: format.Damaged}), welcome)
	k.want("a arrived, r arrived, b arrived, c uncertain, s arrived, gone settled, cut failed")
	if len(k.written)+len(k.Uploads) > 0 || !k.HasCopy(5) {
		t.Errorf("it writes %+v, and uploads %+v", k.written, k.Uploads)
	}

	// After a restore, the deleted document may be another that took the number.
	for _, k := range []*tale{k, convert()} {
		k.comeBack(format.Restored{Era: 2}, file(0, Hash{}, format.Fate{Verdict: format.Verified, Deleted: true}), welcome)
		if standing := k.Standing(k.Entry(4)); standing != Lost {
			t.Errorf("a document that the restore may have lost has the standing %d", standing)
		}
	}

	k = convert()
	withheld := format.Welcome{Conversation: welcome.Conversation, Withheld: true}
	k.comeBack(withheld)
	k.want("a unconfirmed, r arrived, b uncertain, c uncertain, gone unconfirmed, cut uncertain, s arrived")
	k.comeBack(format.Restored{Era: 2}, withheld)
	k.want("a doubtful, r arrived, b uncertain, c uncertain, gone doubtful, cut uncertain, s arrived")
}

// A state runs from the first ID that was asked about to the last, and a gap may have kept those between from this device.
func TestAStateMayNameIDsThatThisDeviceLacksButNotWithoutEnd(t *testing.T) {
	k := begin(t)
	state := verified(k.say("the tip"))
	state.Span.Count = 60_000
	k.comeBack(state, format.Gap{Unavailable: true}, welcome)
	k.want("the tip arrived")
	if k.Receive(k.moment(), Place{}, state) == nil {
		t.Error("it is taken outside a return")
	}
	k.comeBack()
	for taken := 0; k.Receive(k.moment(), Place{}, state) == nil; taken++ {
		if taken > 10 {
			t.Fatal("a newsroom can keep a device busy")
		}
	}
}

func TestNumbersGoOnFromTheNewsroomsAcrossAGap(t *testing.T) {
	k := begin(t)
	k.say("it waited")
	k.comeBack(format.Gap{Unavailable: true}, format.Welcome{Conversation: welcome.Conversation, Messages: 22, Documents: 3})
	got := []int{k.Entry(0).Number, k.say("next").Number, k.upload(Document{Name: "a"}).Number}
	if !slices.Equal(got, []int{22, 23, 3}) {
		t.Errorf("they are %v", got)
	}
}

// wantWritten compares the messages and voidings that this session has written.
func (k *tale) wantWritten(want ...string) {
	k.t.Helper()
	var got []string
	for _, f := range k.written {
		if e, ok := f.(format.Entry); ok {
			got = append(got, string(e.Body))
		} else if f == (format.Choice{Option: format.Void}) {
			got = append(got, "void")
		}
	}
	if !slices.Equal(got, want) {
		k.t.Errorf("it writes %q, and not %q", got, want)
	}
}

// The voiding erases the only copy.
func TestAVoidingThatOutlastsItsSessionStillGoesAfterItsMessages(t *testing.T) {
	voiding := func() *tale {
		k := begin(t)
		k.comeBack(verified(k.say("known to be lost")), welcome)
		k.say("saved")
		k.hear()
		k.saved = 1
		k.say("last words")
		k.Choose(format.Void, 0)
		k.hear()
		return k
	}
	k := voiding()
	for range 2 {
		k.comeBack(format.Restored{Era: 2}, welcome)
		k.wantWritten("saved", "last words", "void")
	}
	k = voiding()
	k.comeBack(format.Welcome{Conversation: [16]byte{2}})
	k.wantWritten("last words", "void")

	old := Map{
		oldHeadKey:             []byte(`{"Entries":2,"Choices":{"2":9}}`),
		keyAt(oldLogPrefix, 0): []byte(`{"Text":"YQ=="}`),
		keyAt(oldLogPrefix, 1): []byte(`{"Seq":1,"Text":"Yg=="}`),
	}
	records := must.Get(Convert(old, Leftovers{Unsent: []OldEntry{{Text: []byte("left alone")}}}, nil, nil))(t)
	k = &tale{Device: must.Get(Load(records, [32]byte{}))(t), t: t}
	k.comeBack(format.Entry{ID: format.LegacyID(format.Message, 0, []byte("a")), Kind: format.Message, Body: []byte("a")}, welcome)
	k.wantWritten("b", "void")
}

func TestAPreviewSkipsNoReplyAfterThoseThatTheDeviceHad(t *testing.T) {
	for want, previewed := range map[int][]format.Entry{0: {reply(3, "c"), reply(4, "d")}, 2: {reply(1, "a"), reply(2, "b"), reply(3, "c")}} {
		k := begin(t)
		k.hear(reply(1, "a"))
		k.Preview = &Preview{Had: k.Entries}
		if shown := k.Newest(previewed, nil, nil, nil); len(shown) != want {
			t.Errorf("of %+v it shows %+v", previewed, shown)
		}
	}
}
