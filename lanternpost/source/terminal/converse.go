package terminal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"example.org/wick/lanternpost/look"
	"example.org/wick/lanternpost/source"
)

const help = `Type a message and press Enter to send it. Or:
  /send FILE    check a document, and send it
  /pacing       turn constant pacing on or off
  /reconnect    carry on after the session has ended
  /erase        erase the conversation from this computer, at once
  /quit         lock it and leave; anything under way goes on next time`

// shown is what the screen already says.
type shown struct {
	connection source.Connection
	states     map[string]string // by item
	typed      map[string]bool   // messages that are on the screen as they were typed
}

func (t *terminal) converse(ctx context.Context) error {
	t.say("%s\n", help)
	s := &shown{states: map[string]string{}, typed: map[string]bool{}}
	for ended := false; ; {
		view, err := t.client.View(ctx)
		if err != nil {
			return err
		}
		t.update(s, view)

		var next <-chan line
		switch {
		case !ended:
			next = t.next()
		case view.Connection.Over:
			return errors.New("the session has ended: run this again, and give /reconnect")
		case view.UnderWay() == 0:
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-view.Changed:
			time.Sleep(100 * time.Millisecond) // an upload has news with every packet
		case <-time.After(time.Second):
		case l := <-next:
			t.taken()
			if l.err == io.EOF && t.console == nil {
				ended = true // a pipe has run dry, and what it said may still be under way
			} else if err := t.hear(ctx, s, view, l); err != nil {
				return err
			}
		}
	}
}

// update prints what is new, and keeps an upload's progress in the prompt.
func (t *terminal) update(s *shown, view *source.View) {
	prompt := "> "
	for _, item := range view.Items {
		state, seen := s.states[item.Key]
		s.states[item.Key] = item.State
		when := item.Time.Local().Format("2 Jan, 15:04")
		switch {
		case seen || item.Name != "":
		case !item.Mine:
			t.write(t.wrap("", "The newsroom, "+when+":") + t.wrap("  │ ", item.Text))
		case s.typed[item.Text]:
			delete(s.typed, item.Text)
		default:
			t.write(t.wrap("", "You, "+when+":") + t.wrap("  │ ", item.Text))
		}
		if item.Mine && state != item.State {
			t.write(t.wrap("  ", fmt.Sprintf("%s: %s", item.State, cmp.Or(item.Name, excerpt(item.Text)))))
			if item.Receipt != "" {
				t.write(t.wrap("  ", "Receipt, SHA-256: "+item.Receipt))
			}
		}
		if item.Progress != "" && prompt == "> " {
			prompt = "[" + item.Progress + "] > "
		}
	}
	if c := view.Connection; c != s.connection {
		s.connection = c
		if c.Over {
			c.Advice += " Type /reconnect."
		}
		t.say("%s", strings.TrimSpace(c.Title+". "+c.Advice))
	}
	t.setPrompt(prompt)
}

func excerpt(text string) string {
	const length = 32
	runes := []rune(strings.Join(strings.Fields(text), " "))
	if len(runes) > length {
		runes = append(runes[:length], '…')
	}
	return "“" + string(runes) + "”"
}

// hear acts on a line. A person is told of a mistake and goes on; a pipe cannot, so there it is the end.
func (t *terminal) hear(ctx context.Context, s *shown, view *source.View, l line) error {
	if l.err != nil {
		return l.err
	}
	err := t.obey(ctx, s, view, l.text)
	if err == nil || errors.Is(err, errQuit) || errors.Is(err, io.EOF) || t.console == nil {
		return err
	}
	t.complain(err)
	return nil
}

func (t *terminal) obey(ctx context.Context, s *shown, view *source.View, typed string) error {
	switch command, rest, _ := strings.Cut(typed, " "); command {
	case "":
		return nil
	case "/help":
		t.say("%s", help)
		return nil
	case "/send":
		return t.sendDocument(ctx, strings.Trim(rest, ` "'`))
	case "/pacing":
		t.say("%s %s", source.ConstantGives, source.ConstantCosts)
		now := map[bool]string{true: "on", false: "off"}
		yes, err := t.confirm(ctx, fmt.Sprintf("It is %s. Turn it %s?", now[view.Constant], now[!view.Constant]))
		if !yes {
			return err
		}
		return t.client.SetConstant(ctx, !view.Constant)
	case "/reconnect":
		if !view.Connection.Over {
			return errors.New("the session has not ended: there is no need to reconnect")
		}
		clear(s.states) // the history comes back in the newsroom's order
		return t.patiently(ctx, t.client.Reconnect)
	case "/erase":
		if err := t.client.Erase(); err != nil {
			return err
		}
		t.clear()
		t.say("%s", source.Erased)
		return errQuit
	case "/quit":
		return errQuit
	}
	// A mistyped /send would otherwise give the newsroom a path, and so a user's name.
	if strings.HasPrefix(typed, "/") {
		return errors.New("that is not a command, and was not sent: type /help to see them")
	}
	s.typed[typed] = t.console != nil
	return t.client.Send(ctx, "", typed)
}

func (t *terminal) sendDocument(ctx context.Context, path string) error {
	if path == "" {
		return errors.New("there is no file in that: type /send, a space, and the file's name")
	}
	d, err := source.OpenDocument(path)
	if err != nil {
		return err
	}
	defer d.Close()
	t.say("\n%s, %s\n%s", d.Name, look.Size(d.Size), d.Warning())
	for _, f := range d.Findings {
		if f.In != "" {
			f.Value += " (in " + f.In + ")"
		}
		t.write(t.wrap("  ", f.What+": "+f.Value))
	}
	if len(d.Unseen) > 0 {
		t.say("What the search could not see:")
		t.write(t.wrap("  ", strings.Join(d.Unseen, "\n")))
	}
	t.say("%s %s\n", source.Caution, source.KeepOriginal)
	if yes, err := t.confirm(ctx, "Send it as it is, under that name?"); !yes {
		t.say("The document was not sent.")
		return err
	}
	return t.client.Upload(ctx, d, d.Name)
}
