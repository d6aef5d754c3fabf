package terminal

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

var (
	errEnded       error = words.New("The session has ended. Run this again, and give /reconnect.")
	errEndedKept   error = words.New("The session has ended. Start Lanternpost again, and give /reconnect. What is shown above as on its way is kept here, and goes when the conversation is next connected, so do not give it again.")
	errHidden      error = words.New("Your codename is not void, because that would erase a hidden reply. Give /show before /void.")
	errVoidedFirst error = words.New("Your codename was voided before the end of the input. The rest was not sent.")
)

// stoppage says why nothing more will be sent, however long a pipe waits.
func stoppage(view *source.View) error {
	kept := slices.ContainsFunc(view.Items, func(item source.Item) bool { return item.Pending })
	switch c := view.Connection; {
	case c.Slow && kept:
		return errSlowLinkKept
	case c.Slow:
		return errSlowLink
	case c.Void:
		return source.ErrVoidElsewhere
	case c.Over && kept:
		return errEndedKept
	case c.Over:
		return errEnded
	}
	return nil
}

// await shows the news until done is content with a view, and returns that. fetched says that fetching was closed before that view was taken.
func (t *terminal) await(ctx context.Context, s *shown, fetching <-chan struct{}, done func(view *source.View, fetched bool) bool) (*source.View, error) {
	for fetched := false; ; {
		view, err := t.client.Glance(ctx, s.entries)
		if err != nil {
			return nil, err
		}
		t.update(s, view)
		if done(view, fetched) {
			return view, ctx.Err()
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-fetching:
			fetched = true
		case <-time.After(time.Second / 4):
		}
	}
}

// catchUp is for a pipe, whose commands come before it can have seen how things stand. It waits until the replies
// that were waiting are shown, or the session turns out to be over, and returns the view then. If its patience runs
// out first, it also gives [source.ErrNotFetched].
func (t *terminal) catchUp(ctx context.Context, s *shown) (*source.View, error) {
	began := time.Now()
	heard := false
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	view, err := t.await(ctx, s, t.client.Fetch(ctx), func(view *source.View, fetched bool) bool {
		heard = fetched || view.Connection.Tone == source.Bad
		return heard || time.Since(began) > t.patience
	})
	if err == nil && !heard {
		err = source.ErrNotFetched
	}
	return view, err
}

func uploading(item source.Item) bool { return item.Cancellable && item.Pending }

// prepareVoiding waits for the documents on their way, and then for the replies. It fails if a voiding would lose any.
func (t *terminal) prepareVoiding(ctx context.Context, s *shown) (*source.View, error) {
	_, err := t.await(ctx, s, nil, func(view *source.View, _ bool) bool {
		return !slices.ContainsFunc(view.Items, uploading) || stoppage(view) != nil
	})
	if err != nil {
		return nil, err
	}
	if _, err := t.catchUp(ctx, s); err != nil {
		return nil, err
	}
	view, err := t.client.View(ctx) // a glance may leave out a hidden reply
	if err != nil {
		return nil, err
	}
	t.update(s, view)
	return view, t.checkVoiding(s, view)
}

// checkVoiding fails if a script's voiding would lose something. If it has given /show, later hidden replies are printed too.
func (t *terminal) checkVoiding(s *shown, view *source.View) error {
	wouldBeLost := func(item source.Item) bool {
		return item.Cancellable || item.Dismissible && item.Name != "" || item.Undelivered && !s.earlier[item.Key]
	}
	switch {
	case view.Connection.Over, slices.ContainsFunc(view.Items, wouldBeLost): // a session that is over fetches no replies
		return cmp.Or(stoppage(view), source.ErrMissing)
	case s.revealed == nil && slices.ContainsFunc(view.Items, hidden):
		return errHidden
	}
	t.reveal(s, view)
	return nil
}

// obeyPipe is obey for a script. That cannot know whether its session has ended, so it may always give /reconnect.
// Nor can it wait for a receipt before a voiding, which would cancel the document.
func (t *terminal) obeyPipe(ctx context.Context, s *shown, view *source.View, typed string) (err error) {
	command, _ := firstWord(typed)
	switch command {
	case "/void":
		view, err = t.prepareVoiding(ctx, s)
	case "/reconnect", "/resend", "/show", "/fetch":
		view, err = t.catchUp(ctx, s)
	}
	if err == source.ErrNotFetched && command != "/void" {
		err = nil // only a voiding would lose them
	}
	if err == nil && (command != "/reconnect" || view.Connection.Tone == source.Bad || view.Unfetched) {
		err = t.obey(ctx, s, view, typed)
	}
	if errors.Is(err, source.ErrLocked) {
		t.unobeyed = typed
	}
	return err
}

// checkNoneLeft fails if a script whose codename is now void has given anything more to send.
func (t *terminal) checkNoneLeft() error {
	isAnswer := false
	for l := (line{text: t.unobeyed}); t.editor == nil && l.err == nil; t.taken() {
		command, _ := firstWord(l.text)
		if !isAnswer && !slices.Contains([]string{"", "/reconnect", "/void", "/erase", "/quit"}, command) {
			return errVoidedFirst
		}
		isAnswer = command == "/void"
		select {
		case l = <-t.next():
		case <-time.After(time.Second): // the pipe is held open, and is empty
			return nil
		}
	}
	return nil
}
