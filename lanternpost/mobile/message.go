package mobile

import (
	"cmp"
	"strings"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source/timeline"
	"example.org/wick/lanternpost/words"
)

// The states of a message.
const (
	Sending   = "sending"   // it is on this device's disk, and goes by itself
	Saved     = "saved"     // the newsroom has it
	Missing   = "missing"   // the newsroom lacks it, or may: see [Conversation.Resend]
	Replaced  = "replaced"  // a later sending stands for it, so hide it
	Cancelled = "cancelled" // it is a document that was stopped
	Received  = "received"  // it is an editor's, and verified if the newsroom seals
	Withheld  = "withheld"  // it cannot be read or verified, perhaps not yet, and has no text
)

// A Message is one item of the history.
type Message struct {
	// Position names it in this folder.
	Position int
	// Order is its place among the messages that are shown, which a return can change. It is -1 if it is Replaced.
	Order int
	Mine  bool
	// Text is as its writer gave it, so show it as plain text. For a document that another program has sent, it is the name.
	Text     string
	Document bool
	// Time is when this device first had it, in Unix seconds, or zero if that is unknown.
	Time  int64
	State string
	// Detail is its state in English words, if it is Mine or the newsroom has lost it.
	Detail string
	// Notice is in English, and is to be shown before it, apart from its text.
	Notice string
	// Flaw is "missing", "moved" or "repeated" if the newsroom has tampered with the order here. Otherwise it is empty.
	Flaw string
	// Doubted is the text of a Withheld reply whose editor has left the conversation, or has a new key. Show it only on request.
	Doubted string
	// Cancellable says that it is Missing, and that [Conversation.Cancel] can give it up.
	Cancellable bool
}

// cannotFetch is the caution for an editor's file that no other device will be offered.
const cannotFetch = "This app cannot fetch files, and your codename brings back no history on another device. If you need this one, ask the editors to offer it again once you are at a computer"

// draw returns the messages, and the notices that are about none of them.
func draw(f timeline.Facts) (messages []Message, notices []string) {
	var before []string
	flaw := ""
	for _, item := range timeline.Items(words.English, f) {
		switch {
		case item.Position < 0:
			notices = append(notices, item.Text)
		case item.Notice && !item.Withheld:
			before = append(before, item.Text)
			flaw = cmp.Or(flaw, item.Flaw.String())
		default:
			m := messageOf(item)
			m.Order = len(messages)
			m.Notice = sentences(append(before, m.Notice, item.Caution)...)
			m.Flaw = flaw
			messages = append(messages, m)
			before = nil
			flaw = ""
		}
	}
	for _, e := range f.History {
		if timeline.Superseded(e) {
			messages = append(messages, replaced(e, f.Status))
		}
	}
	return messages, notices
}

func replaced(e lanternpost.Entry, status lanternpost.Status) Message {
	m := messageOf(timeline.Describe(words.English, e, status))
	return Message{Position: m.Position, Order: -1, Mine: true, Text: m.Text, Document: m.Document, Time: m.Time, State: Replaced}
}

func messageOf(item timeline.Item) Message {
	m := Message{
		Position: item.Position, Mine: item.Mine, Document: item.Name != "", Time: max(item.Time.Unix(), 0),
		Doubted: item.Doubted, Cancellable: item.Dismissible,
	}
	m.Text = strings.ToValidUTF8(cmp.Or(item.Name, item.Text), "\uFFFD") // Objective-C makes nil of any other string
	if !item.File.Fetchable {
		m.Detail = item.State
	}
	switch {
	case item.Withheld:
		m.State = Withheld
		m.Notice = m.Text
		m.Text = ""
	case !item.Mine:
		m.State = Received
	case item.Pending:
		m.State = Sending
	case item.Tone == timeline.Good:
		m.State = Saved
	case item.Cancelled:
		m.State = Cancelled
	default:
		m.State = Missing
	}
	return m
}

// sentences puts each that is not empty on a line.
func sentences(each ...string) string {
	return strings.Join(strings.FieldsFunc(strings.Join(each, "\n"), func(r rune) bool { return r == '\n' }), "\n")
}
