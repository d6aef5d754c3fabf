package newsroom

import (
	"strconv"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

func TestOneStepFilesAWindowOfTinyMessagesCheaply(t *testing.T) {
	virtual.Test(t, testOneStepFilesAWindowOfTinyMessagesCheaply)
}

func testOneStepFilesAWindowOfTinyMessagesCheaply(t *testing.T) {
	const messages = 8_000
	ctx := t.Context()
	text := func(i int) string { return strconv.Itoa(i % 7) }
	chat := format.Encode(format.Hello{Proof: format.Proof{1}})
	for i := range messages {
		chat = append(chat, message(format.EntryID(1+i), text(i))...)
	}
	n, service := startWithHandlerPutOff(t)
	session := must.Get(service.Dial(service.Source()))(t)
	stream := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
	must.Get(stream.Write(chat))(t)
	must.Succeed(t, stream.WaitSaved(ctx))

	box := beginByHand(t, n, session.ID()) // one step meets them all
	head := must.Get(n.savedHead(ctx, box))(t)
	if head.Entries != messages {
		t.Fatalf("%d of %d are filed", head.Entries, messages)
	}
	stored := 0
	for record, err := range n.node.Records(ctx, box, conversation.LogTable) {
		must.Succeed(t, err)
		stored += 256 + len(record.Value)
	}
	if stored > 8*messages {
		t.Errorf("%d bytes of chat take %d of the spool", len(chat), stored)
	}

	view := &View{Summary: head.Summary, Box: box, head: &head}
	for _, from := range []int{0, 1, 255, 256, 300, messages - 1} {
		next := from
		for e, err := range n.Entries(ctx, view, from) {
			must.Succeed(t, err)
			if e.Position != next || e.Seq != next || e.Kind != lanternpost.FromSource || string(e.Text) != text(next) {
				t.Fatalf("reading from %d, entry %d is %+v", from, next, e)
			}
			next++
		}
		if next != messages {
			t.Errorf("reading from %d stopped at %d", from, next)
		}
	}
}
