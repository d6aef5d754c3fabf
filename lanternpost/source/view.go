package source

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/look"
)

// What constant pacing gives, and what it costs: four packets of 4 kB a second up,
// and as many down from each gateway.
const (
	ConstantGives = "Someone who watches your internet connection can see that Lanternpost is running, and normally also when you write or send a document. Constant pacing hides when you write or send, by keeping one rate all the time. They still see when you start and stop Lanternpost."
	ConstantCosts = "It uses about 175 MB of data an hour, even when you do nothing. Documents are slow: about 35 minutes for every 10 MB."
)

// What the source is promised, and what not. Both follow docs/threat-model.md, and must claim no more.
const (
	Promise = "Your words and documents travel encrypted, mixed in with other people's. The editors can answer you, and Lanternpost does not tell them where you are."
	Watched = "Whoever runs your network can see that you use Lanternpost, and when, though not what you say. Assume that they can tell which newsroom it is for."
	Limits  = "Someone who has the newsroom's records, and also watches your connection or runs part of the mix network, may be able to find you. Lanternpost has had no outside audit."
)

// Erased is what to tell the source after [Client.Erase].
const Erased = "The conversation is erased from this computer. Your codename can still bring it back. The program, its network file, your browser's and shell's history, and any backups are still there."

// A Tone says how a state should be shown. The words always say it too.
type Tone string

// The tones.
const (
	Good    Tone = "ok"
	Waiting Tone = "wait"
	Bad     Tone = "bad"
)

// A View is the conversation at one instant, in words.
type View struct {
	Connection Connection
	Constant   bool
	Items      []Item
	// Masthead is the newsroom's name and words, and says whether documents are sealed.
	Masthead lanternpost.Masthead
	// NoHistory says that the newsroom has saved the choice of [Client.WithholdHistory].
	NoHistory bool
	// Changed is closed when a new View may differ. Speeds also change with time alone.
	Changed <-chan struct{}
}

// A Connection says whether things are getting through, and what to do if not.
type Connection struct {
	Tone          Tone
	Title, Advice string
	Over          bool // nothing more will be sent before [Client.Reconnect]
}

// An Item is a message or a document.
type Item struct {
	Key  string // the same in every View of one session
	Mine bool
	Time time.Time
	Text string // of a message; it may hold anything but invalid UTF-8

	Name     string // of a document
	Size     string
	Percent  int
	Progress string // while it is under way: how much, how fast, and how long to go
	Receipt  string // the hash that the newsroom verified

	Sealed         bool // the document cannot be opened on the newsroom's servers
	Cancellable    bool // see [Client.Cancel]
	Cancelled      bool
	MayHaveArrived bool // it was cancelled after its last bytes had left
	Deleted        bool // the newsroom no longer has it, so a return brought back no name

	Tone   Tone
	State  string // of the source's own
	Unsent bool   // it was left behind by an earlier session: see [Client.Resend]
}

// UnderWay counts what the newsroom has yet to save.
func (v *View) UnderWay() (n int) {
	for _, item := range v.Items {
		if item.Tone == Waiting {
			n++
		}
	}
	return n
}

// View describes the open conversation.
func (c *Client) View(ctx context.Context) (*View, error) {
	o := c.current()
	if o == nil {
		return nil, ErrLocked
	}
	session := o.conversation.Session()
	v := &View{Changed: session.Changed(), Constant: o.settings.Constant}
	history, err := o.conversation.History(ctx)
	v.Connection = connection(session.Status(), session.Err())
	if err != nil && !v.Connection.Over {
		return nil, err
	}
	for _, e := range history {
		v.Items = append(v.Items, c.item(e, time.Now()))
	}
	if v.Connection.Tone == Good {
		explainQuotas(v.Items, history, time.Now())
	}
	v.Items = append(c.earlierItems(o.settings.Earlier), v.Items...)
	// An error here is one that History has met too, or one that Upload will tell of.
	v.Masthead, _ = o.conversation.Masthead(ctx)
	v.NoHistory, _ = o.conversation.HistoryWithheld(ctx)
	for _, e := range notResent(o.settings.Lost, history) {
		v.Items = append(v.Items, c.lostItem(e))
	}
	for _, e := range missing(o.settings.Unsent, history) {
		e.Delivery = wick.DeliveryFailed
		item := c.item(e, time.Now())
		item.Key, item.Unsent = unsentKey(e), true
		item.State = "Not delivered"
		v.Items = append(v.Items, item)
	}
	return v, nil
}

// earlierItems describes what only this computer shows, since the history is withheld.
func (c *Client) earlierItems(earlier []lanternpost.Entry) (items []Item) {
	for _, e := range earlier {
		e.Delivery = wick.DeliverySaved
		item := c.item(e, time.Now())
		item.Key = "earlier-" + e.ID
		items = append(items, item)
	}
	return items
}

// lostItem describes what the newsroom had once, and has no longer.
func (c *Client) lostItem(e lanternpost.Entry) Item {
	item := c.item(e, time.Now())
	item.Key = unsentKey(e)
	item.Unsent = item.Mine
	item.Receipt = ""
	item.Tone = Bad
	item.State = "The newsroom no longer has this"
	return item
}

func connection(status wick.Status, err error) Connection {
	const kept = "What you write is kept here, and will go by itself."
	switch {
	case errors.Is(err, wick.ErrNotSaved):
		return Connection{Bad, "Cannot save to this computer", "Its disk may be full, or another copy of Lanternpost may be running. Put that right, then reconnect.", true}
	case err != nil || status.State == wick.Ending:
		return Connection{Bad, "This session has ended", "Your codename may have been used on another computer, or the newsroom may have closed the conversation, or needed its place while it was full. Reconnect to carry on here. If you did not use your codename elsewhere, someone else may have it.", true}
	case status.Trouble != nil:
		c := troubled(status.Trouble)
		c.Advice += " " + kept
		return c
	case status.Gateways == 0:
		return Connection{Waiting, "Looking for the network", "If this lasts, check your internet connection. " + kept, false}
	case status.Away:
		return Connection{Waiting, "The newsroom is not answering", "Lanternpost keeps trying. " + kept, false}
	case status.Heard.IsZero():
		return Connection{Waiting, "Reaching the newsroom", "This takes a few seconds. " + kept, false}
	case status.Stale:
		return Connection{Waiting, "Connected, with an old map of the network", "Messages may be slow, and someone could be keeping the new map from you. If what you have to send can wait, let it.", false}
	}
	return Connection{Tone: Good, Title: "Connected to the newsroom"}
}

func (c *Client) item(e lanternpost.Entry, now time.Time) Item {
	item := Item{Key: fmt.Sprint(entryPrefix, e.Position), Mine: e.Kind != lanternpost.FromEditor, Time: e.Time, Text: strings.ToValidUTF8(string(e.Text), "\uFFFD")}
	switch {
	case !item.Mine:
	case e.Delivery == wick.DeliverySaved:
		item.Tone, item.State = Good, "Saved by the newsroom"
	case e.Delivery == wick.DeliveryFailed:
		item.Tone, item.State = Bad, "May not have arrived"
	case e.Delivery == wick.DeliveryAway:
		item.Tone, item.State = Waiting, "Waiting for the connection"
	default:
		item.Tone, item.State = Waiting, "On its way"
	}
	d := e.Document
	if d == nil {
		return item
	}
	item.Name, item.Size = d.Name, look.Size(d.Size)
	item.Sealed = d.Sealed
	item.Cancellable = item.Tone == Waiting
	item.Cancelled = d.Cancelled
	item.MayHaveArrived = d.MayHaveArrived
	item.Deleted = d.Deleted
	switch {
	case d.Cancelled:
		item.State = "Cancelled"
	case d.Deleted:
		item.State = "No longer on the newsroom's servers"
	case d.Verdict == lanternpost.Verified:
		item.State, item.Receipt = "Received in full by the newsroom", d.Hash.String()
	case d.Verdict == lanternpost.Declined:
		item.State = "Not taken: the newsroom takes no more documents in this conversation"
	case item.Tone == Bad:
		item.State = "Did not arrive whole: send it again"
	case d.Saved >= d.Size:
		item.Percent, item.Progress = 100, "All sent; waiting for the receipt"
	default:
		item.Percent = int(100 * d.Saved / d.Size)
		item.Progress = look.Size(d.Saved) + " of " + item.Size
		if speed := c.speed(e.Position, d.Saved, now); speed >= 1 {
			left := time.Duration(min(float64(d.Size-d.Saved)/speed+1, 1e9)) * time.Second
			item.Progress += fmt.Sprintf(" · %s a second · about %s left", look.Size(int64(speed)), look.Span(left))
		}
	}
	return item
}

// speedWindow is long enough to smooth over several round trips.
const speedWindow = 20 * time.Second

// A speedometer remembers how far a document had got at recent times.
type speedometer []reading

type reading struct {
	at    time.Time
	saved int64
}

// speed is in bytes a second, and zero until it is known.
func (c *Client) speed(position int, saved int64, now time.Time) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.speeds[position]
	if len(s) == 0 || now.Sub(s[len(s)-1].at) >= time.Second {
		s = append(s, reading{now, saved})
	}
	// The wait before the first bytes are saved is delay, not speed.
	for len(s) > 1 && (now.Sub(s[1].at) >= speedWindow || s[1].saved == 0) {
		s = s[1:]
	}
	c.speeds[position] = s
	if elapsed := now.Sub(s[0].at); elapsed >= 2*time.Second {
		return float64(saved-s[0].saved) / elapsed.Seconds()
	}
	return 0
}

// Explain turns an error into sentences for a source.
func Explain(err error) string {
	if disk, ok := errors.AsType[*fs.PathError](err); ok {
		return fmt.Sprintf("Lanternpost cannot use %s (%v). Check that the disk has room and can be written to, then try again.", disk.Path, disk.Err)
	}
	switch {
	case errors.Is(err, wick.ErrRefused):
		return "The newsroom is full just now, and has kept nothing of yours. Try again in a while."
	case errors.Is(err, wick.ErrFailed), errors.Is(err, wick.ErrEnded):
		return "This session has ended. Reconnect, then try again."
	}
	// The others already say what is wrong, a colon, and what to do.
	sentences := strings.Split(err.Error(), ": ")
	for i, s := range sentences {
		first, size := utf8.DecodeRuneInString(s)
		sentences[i] = string(unicode.ToUpper(first)) + s[size:] + "."
	}
	return strings.Join(sentences, " ")
}

// CheckNoted returns an error unless the source has typed the codename.
func CheckNoted(codename lanternpost.Codename, typed string) error {
	got, err := lanternpost.ParseCodename(typed)
	if err != nil {
		return err
	}
	want := strings.Fields(string(codename))
	for i, word := range strings.Fields(string(got)) {
		if word != want[i] {
			return fmt.Errorf("word %d is not the one in your codename: check your note against the codename", i+1)
		}
	}
	return nil
}
