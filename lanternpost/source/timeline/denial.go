package timeline

import (
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/words"
)

// Void says that the codename is so.
var Void = words.New("Your codename is void")

// VoidElsewhere is the advice for a device that has learnt it from a reconnection.
var VoidElsewhere = words.New("This codename was voided on another device, so nothing more can be sent under it. The newsroom keeps what you sent. Erase this conversation, and if you have more to say, begin with a new codename.")

// WhyUnknown gives the reasons that there may be for a denial which does not say that the codename is void.
func WhyUnknown(l *words.Language, unknown *lanternpost.UnknownError) string {
	why := l.Say("The editors may have deleted it, or your codename may have been voided on another device.")
	if !unknown.Restored.IsZero() {
		why += " " + l.Say("It may also have been lost on {day}, when the newsroom was restored.", l.Day(unknown.Restored.UTC()))
	}
	return why
}
