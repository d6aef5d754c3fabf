// Package terminal is the source's program in a terminal.
//
// It promises that nothing the newsroom writes can control the terminal, and
// that the codename is wiped from the screen. Given a pipe instead of a terminal,
// it reads the same answers line by line, and at the end waits until the newsroom
// has saved everything.
package terminal

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source"
)

// Options are the answers that were given on the command line.
type Options struct {
	Address  string // asked for if it is empty
	Constant bool   // pacing, from the first packet of a conversation that is new here
}

type terminal struct {
	*screen
	client *source.Client
}

// Run talks with the source until the input or ctx ends, and then locks the client.
func Run(ctx context.Context, client *source.Client, in io.Reader, out io.Writer, options Options) error {
	s, restore := newScreen(in, out)
	defer restore()
	defer client.Lock()
	t := &terminal{screen: s, client: client}

	var err error
	if client.Stored() {
		err = t.unlock(ctx)
	} else {
		err = t.enter(ctx, options)
	}
	if err == nil {
		err = t.converse(ctx)
	}
	if ctx.Err() != nil || errors.Is(err, errQuit) || errors.Is(err, io.EOF) && s.console != nil {
		return nil
	} else if errors.Is(err, io.EOF) {
		return errors.New("the input ended before a question was answered: give one answer on each line")
	}
	return err
}

var errQuit = errors.New("quit")

// insist asks until accept takes the answer.
func (t *terminal) insist(ctx context.Context, prompt string, accept func(string) error) error {
	for {
		answer, err := t.ask(ctx, prompt)
		if err != nil {
			return err
		}
		if err = accept(answer); err == nil {
			return nil
		}
		t.complain(err)
	}
}

func (t *terminal) complain(err error) {
	t.say("%s", source.Explain(err))
	if t.console != nil {
		t.say("(The up arrow brings back what you typed.)")
	}
}

// confirm takes anything but a yes for a no.
func (t *terminal) confirm(ctx context.Context, question string) (bool, error) {
	t.say("%s", question)
	answer, err := t.ask(ctx, "yes or no: ")
	return strings.EqualFold(answer, "yes") || strings.EqualFold(answer, "y"), err
}

func (t *terminal) unlock(ctx context.Context) error {
	defer t.clear()
	t.say("The conversation on this computer is locked. Type its codename to open it.")
	return t.insist(ctx, "Codename: ", func(typed string) error {
		codename, err := lanternpost.ParseCodename(typed)
		if err != nil {
			return err
		}
		return t.client.Unlock(ctx, codename)
	})
}

func (t *terminal) enter(ctx context.Context, options Options) (err error) {
	e := source.Entrance{Constant: options.Constant}
	t.say("Write to a newsroom without saying who or where you are.\n")
	t.say("%s %s\n", source.Watched, source.Limits)
	if e.Address, err = wick.ParseAddress(options.Address); err != nil {
		t.say("What is the newsroom's address? It starts with wick1.")
		err = t.insist(ctx, "Address: ", func(typed string) (err error) {
			e.Address, err = wick.ParseAddress(typed)
			return err
		})
	}
	for err == nil {
		if err = t.chooseCodename(ctx, &e); err != nil {
			break
		}
		if err = t.connect(ctx, e); !errors.Is(err, lanternpost.ErrUnknown) {
			break
		}
		t.say("%s\n", source.Explain(err))
		err = nil
	}
	return err
}

func (t *terminal) chooseCodename(ctx context.Context, e *source.Entrance) error {
	defer t.clear()
	t.say("If you have a codename, type it to bring your conversation back. To begin a new one, press Enter.")
	err := t.insist(ctx, "Codename: ", func(typed string) (err error) {
		if e.Return = typed != ""; e.Return {
			e.Codename, err = lanternpost.ParseCodename(typed)
		}
		return err
	})
	if err != nil || e.Return {
		return err
	}

	e.Codename = lanternpost.NewCodename()
	for noted := false; !noted && err == nil; {
		t.say("\nThis is your codename:\n\n    %s\n", e.Codename)
		t.say("It is the only way back to this conversation, and nobody can recover it for you. Write it on paper, or learn it by heart. Whoever has it can read the conversation and write as you.\n")
		if _, err := t.ask(ctx, "Press Enter when you have noted it. "); err != nil {
			return err
		}
		t.clear()
		t.say("Now type it, so that you know it will work. To see it again, press Enter.")
		err = t.insist(ctx, "Codename: ", func(typed string) error {
			if noted = typed != ""; noted {
				return source.CheckNoted(e.Codename, typed)
			}
			return nil
		})
	}
	return err
}

func (t *terminal) connect(ctx context.Context, e source.Entrance) error {
	for {
		err := t.patiently(ctx, func(ctx context.Context) error { return t.client.Enter(ctx, e) })
		if !errors.Is(err, wick.ErrRefused) || t.console == nil {
			return err
		}
		t.say("%s Press Enter to try again, or Ctrl-C to leave.", source.Explain(err))
		if _, err := t.ask(ctx, "> "); err != nil {
			return err
		}
	}
}

// patiently waits for the network, and says what is holding it up. A raw
// terminal turns Ctrl-C into input, so it has to keep reading.
func (t *terminal) patiently(ctx context.Context, connect func(context.Context) error) error {
	t.say("Reaching the newsroom. This usually takes less than half a minute. Ctrl-C stops.")
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- connect(ctx) }()
	t.setPrompt("… ") // an empty one would not be redrawn

	began := time.Now()
	told := map[string]bool{} // gateways can fail in different ways by turns, and once is enough for each
	for {
		var typed <-chan line
		if t.console != nil { // a pipe's lines are for later
			typed = t.next()
		}
		select {
		case err := <-done:
			return err
		case <-time.After(time.Second):
			obstacle := t.client.Obstacle(time.Since(began))
			if obstacle.Title != "" && !told[obstacle.Title] {
				told[obstacle.Title] = true
				t.say("%s. %s Lanternpost keeps trying.", obstacle.Title, obstacle.Advice)
			}
		case l := <-typed:
			t.taken()
			if l.err != nil {
				cancel()
				<-done
				return errQuit
			}
			t.say("Not connected yet, so that was not sent. The up arrow brings it back.")
		}
	}
}
