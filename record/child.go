package main

// A source's process. It takes orders as JSON lines, and tells what its screen shows.
// A full one is package source, as the page and the terminal use it. A light one is package
// lanternpost with no codename to stretch, so that a crowd is cheap.

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"runtime/debug"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source"
)

type order struct {
	Op, Codename, Tok, Text string
	Size                    int64
}

// A report answers an order, unless it has a View.
type report struct {
	Text, Err string
	View      *View
	Began     int64
}

type child struct {
	dir     string
	address wick.Address
	network *wick.Network
	client  *source.Client
	drawn   source.Entrance
	light   atomic.Pointer[lanternpost.Conversation]

	mu   when.Mutex
	out  *json.Encoder
	last *View
	told time.Time
}

// runChild returns once in has ended, and it has let go of its folder.
func runChild(ctx context.Context, networkFile, address, dir string, in io.Reader, out io.Writer) {
	c := &child{dir: dir, out: json.NewEncoder(out)}
	var err error
	c.network, err = wick.LoadNetwork(networkFile)
	must(err)
	c.address, err = wick.ParseAddress(address)
	must(err)
	c.client = source.New(dir, c.network)
	defer c.close()
	go func() {
		for ; ctx.Err() == nil; sleep(0.25) {
			c.look(false)
		}
	}()
	for orders := json.NewDecoder(in); ; {
		var o order
		if orders.Decode(&o) != nil {
			return
		}
		var r report
		r.Text, err = c.obey(ctx, o)
		switch {
		case errors.Is(err, lanternpost.ErrUnknown):
			r.Err = "unknown"
		case errors.Is(err, wick.ErrRefused):
			r.Err = "full"
		case err != nil:
			r.Err = err.Error()
		}
		c.look(true)
		c.mu.Lock()
		c.out.Encode(r)
		c.mu.Unlock()
		if o.Codename != "" {
			debug.FreeOSMemory()
		}
	}
}

func (c *child) close() {
	c.client.Lock()
	if light := c.light.Load(); light != nil {
		light.Close()
	}
}

func (c *child) obey(ctx context.Context, o order) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 120*time.Second)
	defer cancel()
	codename := lanternpost.Codename(o.Codename)
	light := c.light.Load()
	switch o.Op {
	case "draw":
		c.drawn = source.Entrance{Address: c.address}.Draw()
		return string(c.drawn.Codename), nil
	case "join": // a light source's beginning
		secret := lightSecret(o.Tok)
		conversation, err := lanternpost.Open(ctx, c.address, lanternpost.Config{Secret: secret, Fresh: true, Wick: wick.Config{Network: c.network, Dir: c.dir}})
		if err == nil {
			err = errors.Join(conversation.Reconnect(ctx), conversation.WaitReady(ctx)) // it may be taking up its folder
			c.light.Store(conversation)
		}
		return "", err
	case "begin", "return":
		if drawn := c.drawn; o.Op == "begin" && drawn.Codename == codename {
			return "", c.client.Enter(ctx, drawn)
		}
		return "", c.client.Enter(ctx, source.Entrance{Address: c.address, Codename: codename, Return: o.Op == "return"})
	case "unlock":
		if !c.client.Stored() {
			return "", errors.New("empty")
		}
		return "", c.client.Unlock(ctx, codename)
	case "send":
		if light != nil {
			_, err := light.Send(ctx, o.Tok, []byte(o.Text))
			return "", err
		}
		return "", c.client.Send(ctx, o.Tok, o.Text)
	case "upload":
		d, err := source.NewDocument(o.Tok, o.Size, contentOf(o.Tok))
		if err != nil {
			return "", err
		}
		d.ID = o.Tok
		return "", c.client.Upload(ctx, d, o.Tok+"-"+marker+".bin")
	case "cancel":
		return "", c.client.Cancel(ctx, o.Text)
	case "resend":
		if light != nil {
			position, _ := strconv.Atoi(o.Text) // lightScreen wrote it
			return "", light.Resend(ctx, position)
		}
		return "", c.client.Resend(ctx, o.Text)
	case "reconnect":
		return "", c.client.Reconnect(ctx)
	case "withhold":
		return "", c.client.WithholdHistory(ctx)
	case "void":
		return "", c.client.Void(ctx)
	case "fast":
		return "", c.client.SetPacing(ctx, wick.Fast)
	}
	return "", nil // "look"
}

// look tells of the screen if that has changed, and now and then if not.
func (c *child) look(always bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	began := time.Now()
	v := c.screen()
	if v != nil && (always || !reflect.DeepEqual(v, c.last) || time.Since(c.told) > 20*time.Second) {
		c.last = v
		c.told = began
		c.out.Encode(report{View: v, Began: began.UnixNano()})
	}
}

func (c *child) screen() *View {
	if light := c.light.Load(); light != nil {
		return lightScreen(light)
	}
	shown, err := c.client.View(context.Background())
	if err != nil {
		return nil
	}
	v := &View{Title: shown.Connection.Title, Tone: string(shown.Tone()), Over: shown.Connection.Over, NoHistory: shown.NoHistory}
	v.ID = idOf(shown.ID)
	v.Gone = shown.Connection.Gone
	v.Restored = strings.Contains(shown.Connection.Advice, "when the newsroom was restored")
	v.Warnings = shown.Readers.Warnings
	for _, s := range shown.Items {
		item := Item{Tok: tokenOf(s.Text), Sum: sum(s.Text), Mine: s.Mine, Doc: s.Name != "", State: stateOf(s)}
		if item.Doc {
			item.Tok = tokenOf(s.Name)
			item.Sum = s.Receipt[:min(len(s.Receipt), 12)]
		}
		if s.Cancellable {
			item.Key = s.Key
		}
		if s.Unsent && s.Resendable {
			item.Resend = s.Key
		}
		switch {
		case s.Key == "gap" && strings.Contains(s.Text, "damaged"):
			v.Gap = "lost"
		case s.Key == "gap":
			v.Gap = "unavailable"
		case s.Doubted != "":
			v.Items = append(v.Items, Item{Tok: tokenOf(s.Doubted), Sum: sum(s.Doubted), Former: true})
		case s.Notice && s.Tone == source.Bad:
			v.Alarms = append(v.Alarms, s.Text)
		case s.Notice && strings.Contains(s.Text, "a key that you do not have"):
			v.Alarms = append(v.Alarms, s.Text)
		case s.Notice:
			v.Restored = v.Restored || strings.Contains(s.Text, "The newsroom was restored on")
		case !s.Deleted || s.Cancelled && item.Tok != "A": // one that is deleted comes back as "A document"
			v.Items = append(v.Items, item)
		}
	}
	return v
}

func idOf(id lanternpost.ID) string {
	if id == (lanternpost.ID{}) {
		return ""
	}
	return id.String()
}

func stateOf(s source.Item) string {
	switch {
	case strings.Contains(s.State, gone):
		return gone
	case !s.Mine:
		return ""
	case s.Cancelled && s.MayHaveArrived:
		return cancelledLate
	case s.Cancelled:
		return cancelled
	case s.Tone == source.Good:
		return saved
	case s.Tone == source.Waiting:
		return waiting
	case s.State == "Not delivered", strings.HasPrefix(s.State, "Held back"):
		return notDelivered
	case strings.HasPrefix(s.State, "Not taken"):
		return refused
	}
	return perhaps
}

func lightScreen(c *lanternpost.Conversation) *View {
	history, err := c.History(context.Background())
	if err != nil {
		return nil
	}
	status := c.Status(context.Background())
	v := &View{Tone: "ok", ID: idOf(status.ID), Over: status.Err != nil, Restored: !status.Restored.IsZero()}
	for _, e := range history {
		text := string(e.Text) + string(e.Doubted)
		item := Item{Tok: tokenOf(text), Sum: sum(text), Mine: e.Kind == lanternpost.FromSource, Former: e.Doubted != nil}
		if e.Replaced && e.Standing.Missing() {
			continue
		}
		item.State = lightState(e)
		switch {
		case !item.Mine || item.State == saved:
		case item.State == waiting:
			v.Tone = "wait"
		default:
			v.Tone = "bad"
			if e.Kept && e.Standing.Missing() {
				item.Resend = strconv.Itoa(e.Position)
			}
		}
		v.Items = append(v.Items, item)
	}
	if v.Over {
		v.Tone = "bad"
	}
	return v
}

// lightState is stateOf, for an entry that no screen has put into words.
func lightState(e lanternpost.Entry) string {
	switch {
	case e.Standing == lanternpost.Forgotten:
		return gone
	case e.Kind != lanternpost.FromSource:
		return ""
	case e.Standing == lanternpost.Undelivered, e.Standing == lanternpost.Held:
		return notDelivered
	case e.Delivery == wick.DeliverySaved:
		return saved
	case e.Delivery == wick.DeliveryFailed:
		return perhaps
	}
	return waiting
}
