package terminal

import (
	"context"
	"errors"
	"strings"

	"example.org/wick/lanternpost/invisible"
	"example.org/wick/lanternpost/source"
)

// Marks says what becomes of a message's invisible marks. Otherwise a person is asked, and a pipe's are removed.
type Marks string

// The answers that can be given beforehand.
const (
	RemoveMarks Marks = "remove"
	KeepMarks   Marks = "keep"
)

func (t *terminal) sendMessage(ctx context.Context, s *shown, typed string) error {
	err := t.client.Send(ctx, "", typed)
	if errors.Is(err, source.ErrMarked) {
		return t.sendMarked(ctx, typed)
	}
	if err == nil {
		s.typed[typed] = t.console != nil
	}
	return err
}

func (t *terminal) sendMarked(ctx context.Context, typed string) (err error) {
	marks := t.marks
	if marks != RemoveMarks && marks != KeepMarks {
		marks, err = t.askAboutMarks(ctx, typed)
	}
	switch marks {
	case RemoveMarks:
		return t.client.Send(ctx, "", strings.TrimSpace(invisible.Remove(typed)))
	case KeepMarks:
		return t.client.SendMarked(ctx, "", typed)
	}
	return err
}

// askAboutMarks returns neither answer if the message is not to go.
func (t *terminal) askAboutMarks(ctx context.Context, typed string) (Marks, error) {
	if t.editor == nil { // a pipe is not asked: the question does not always come, and its answer would then go as a message
		t.say(t.Say("Invisible characters, which can mark whose copy a text is, were taken out of {message}. To keep them, give --invisible keep.", excerpt(invisible.Remove(typed))))
		return RemoveMarks, nil
	}
	t.tell(source.Marked)
	yes, err := t.confirm(ctx, t.Say("Send it without them?"))
	if yes {
		return RemoveMarks, nil
	}
	if err == nil {
		yes, err = t.confirm(ctx, t.Say("Send it as it is?"))
	}
	if yes {
		return KeepMarks, nil
	}
	t.say(t.Say("The message was not sent."))
	return "", err
}
