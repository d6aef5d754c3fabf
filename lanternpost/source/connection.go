package source

import (
	"errors"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source/timeline"
	"example.org/wick/lanternpost/words"
)

var notTaken = words.New("The newsroom did not take this connection. It may be busy, or its software may be older than this copy of Lanternpost. Try again later.")

func (o *opened) connection(l *words.Language, status lanternpost.Status, coming bool) Connection {
	c := connection(l, status.Session, status.Err)
	switch {
	case errors.Is(status.Err, wick.ErrNotSaved):
	case status.Voided: // and it is about to be erased
		return Connection{Tone: Waiting, Title: timeline.Void.In(l)}
	case status.Unknown != nil && status.Unknown.Voided:
		return Connection{Tone: Bad, Void: true, Title: timeline.Void.In(l), Advice: ErrVoidElsewhere.In(l)}
	case status.Unknown != nil && o.asked.Load():
		return forgotten(l, status.Unknown)
	case o.conversation.Outdated() && !c.Over:
		return troubled(l, wick.ErrOutdated)
	case c.Tone == Good && coming:
		return Connection{Tone: Waiting, Title: l.Say("The rest of your conversation is still coming"), Advice: l.Say("Only its newest messages are shown so far. A long one takes some minutes.")}
	case c.Tone == Good && !status.CaughtUp:
		return Connection{Tone: Waiting, Title: l.Say("Reaching the newsroom"), Advice: l.Say("This takes a few seconds.")}
	}
	return c
}

// forgotten is for a reconnection that has found no conversation. The next thing that the source sends begins one.
func forgotten(l *words.Language, unknown *lanternpost.UnknownError) Connection {
	next := l.Say("If you send anything now, a new conversation begins under this codename, and it works again for anyone who has it. If you do not want that, erase this conversation, and begin with a new codename.")
	return Connection{Tone: Bad, Gone: true, Title: l.Say("Connected to the newsroom, which has no conversation under your codename"), Advice: timeline.WhyUnknown(l, unknown) + " " + next}
}

func connection(l *words.Language, status wick.Status, err error) Connection {
	waiting := func(title, advice string) Connection {
		kept := l.Say("What you write is kept here, and will go by itself.")
		return Connection{Tone: Waiting, Title: title, Advice: advice + " " + kept}
	}
	switch {
	case errors.Is(err, wick.ErrNotSaved):
		return Connection{Tone: Bad, Over: true, Title: l.Say("Cannot save to this computer"),
			Advice: l.Say("Its disk may be full, or another copy of Lanternpost may be running. Put that right, then reconnect.")}
	case errors.Is(err, wick.ErrRefused):
		return Connection{Tone: Bad, Over: true, Title: l.Say("This session has ended"), Advice: errFull.In(l)}
	case errors.Is(err, lanternpost.ErrNotTaken):
		return Connection{Tone: Bad, Over: true, Title: l.Say("This session has ended"), Advice: notTaken.In(l)}
	case timeline.Over(status, err):
		return Connection{Tone: Bad, Over: true, Title: l.Say("This session has ended"),
			Advice: l.Say("The newsroom may have been restored, closed the conversation, or needed its place. Or your codename was used or voided on another device. Reconnect to carry on here, and ask the editors if you do not know which it was.")}
	case status.Trouble == wick.ErrSlowLink: // so what is written does not go by itself
		return troubled(l, status.Trouble)
	case status.Trouble != nil:
		trouble := troubled(l, status.Trouble)
		c := waiting(trouble.Title, trouble.Advice)
		c.Details = trouble.Details
		return c
	case status.Gateways == 0:
		c := waiting(l.Say("Looking for the network"), l.Say("If this lasts, check your internet connection."))
		c.Looking = true
		return c
	case status.Away:
		return waiting(l.Say("The newsroom is not answering"), l.Say("Lanternpost keeps trying."))
	case status.Heard.IsZero():
		return waiting(l.Say("Reaching the newsroom"), l.Say("This takes a few seconds."))
	case status.Stale:
		return Connection{Tone: Waiting, Title: l.Say("Connected, with an old map of the network"),
			Advice: l.Say("Messages may be slow, and someone could be keeping the new map from you. If what you have to send can wait, let it.")}
	}
	return Connection{Tone: Good, Title: l.Say("Connected to the newsroom")}
}
