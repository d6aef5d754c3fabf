package source

import (
	"errors"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/source/timeline"
	"example.org/wick/lanternpost/words"
)

var (
	nothingElse = words.New("Nothing is sent any other way. Check that the proxy is running and connected.")
	tryTor      = words.New("If only web sites get through here, start Lanternpost with --web. To go through Tor, start it with --proxy. If it is the same everywhere, get the latest network file.")
	justWait    = words.New("There is nothing to put right here. Wait, or try later.")
)

// troubles puts each value of [wick.Status.Trouble] into a source's words. The details
// are about the program's flags and files, so the page leaves them out.
var troubles = map[error]struct{ title, advice, details *words.Phrase }{
	wick.ErrProxy: {
		title:   words.New("The proxy cannot be used"),
		advice:  nothingElse,
		details: words.New("Check the proxy's address: Tor's port is 9050, and Tor Browser's is 9150."),
	},
	wick.ErrProxyBlocked: {
		title:   words.New("The proxy is not getting through"),
		advice:  nothingElse,
		details: words.New("Tor can take a minute to connect. If it has, get the latest network file."),
	},
	wick.ErrUnreachable: {
		title:   words.New("The network does not answer"),
		advice:  words.New("Check your internet connection. If other sites work, this one may be blocked: try from somewhere else."),
		details: tryTor,
	},
	wick.ErrGatewaysGone: {
		title:   words.New("The computers that this device connects through have left the network"),
		advice:  words.New("Your codename still works: come back with it in a private window, or on another device. Others will then learn your internet address."),
		details: words.New("To go on here, with what is still unsent, start Lanternpost with --new-gateways."),
	},
	wick.ErrPortRefused: {
		title:   words.New("Connections to the network are refused"),
		advice:  words.New("A firewall may be blocking them: try from somewhere else."),
		details: tryTor,
	},
	wick.ErrNetworkFile: {
		title:   words.New("The network file does not match the network"),
		advice:  words.New("Your copy of Lanternpost may be out of date: get the latest. If you have it, something here is answering in the network's place: try from somewhere else."),
		details: words.New("Replace network.toml with the latest, and start Lanternpost again."),
	},
	wick.ErrCertificateDate: {
		title:  words.New("The network's web certificate is out of date"),
		advice: words.New("Check this computer's date. If it is right, only the network's operators can mend this, so try later."),
	},
	wick.ErrCertificate: {
		title:  words.New("The network's web certificate is not trusted"),
		advice: words.New("Something here may be reading secure connections: try from somewhere else. If it is the same everywhere, the network's operators must mend it."),
	},
	wick.ErrClock: {
		title:  words.New("This computer's clock and the network's disagree"),
		advice: words.New("Check the date, the time and the time zone here. If they are right, leave them, and try later: a computer of the network is giving the wrong time."),
	},
	wick.ErrSlowLink: {
		title:   words.New("This connection is too slow to hide you"),
		advice:  words.New("A newsroom that has a guess at your internet address could confirm it within minutes, whatever the pacing. So nothing is sent unless you agree. If you can, use a faster connection."),
		details: words.New("It seems to send less than about 3 Mbit/s, though a great distance can look the same. Through Tor or another proxy, it may be the proxy that is slow, and not your own connection."),
	},
	wick.ErrNetworkDown: {
		title:  words.New("The network is not working just now"),
		advice: justWait,
	},
	wick.ErrUnknownService: {
		title:   words.New("This network has no newsroom at that address"),
		advice:  words.New("Take the link again from the newsroom's own website or paper."),
		details: words.New("The program takes only the address from a link. Its network.toml must be that of the newsroom's network."),
	},
	wick.ErrServiceDown: {
		title:  words.New("The newsroom's computers are not running"),
		advice: justWait,
	},
	wick.ErrOutdated: {
		title:  words.New("This copy of Lanternpost is too old"),
		advice: timeline.GetNewer,
	},
	wick.ErrServiceOutdated: {
		title:  words.New("The newsroom's software is too old for this copy of Lanternpost"),
		advice: justWait,
	},
	wick.ErrBusy: {
		title:  words.New("The newsroom's line is busy"),
		advice: words.New("It lets newcomers in only after their computer has done some work, which this one is doing. Leave it running, or try later."),
	},
}

// troubled describes a value of [wick.Status.Trouble].
func troubled(l *words.Language, trouble error) Connection {
	if trouble == wick.ErrProxyPassword || trouble == wick.ErrProxyForbids {
		c := troubled(l, errors.Unwrap(trouble))
		c.Details = trouble.Error()
		return c
	}
	said, known := troubles[trouble]
	if !known {
		return Connection{Tone: Waiting, Title: l.Say("Not connected"), Advice: l.Say("Lanternpost keeps trying."), Details: trouble.Error()}
	}
	c := Connection{Tone: Waiting, Title: said.title.In(l), Advice: said.advice.In(l), Slow: trouble == wick.ErrSlowLink}
	if inBrowser && trouble == wick.ErrUnreachable { // a browser does not say why a WebSocket has failed
		c.Advice += " " + l.Say("If it is the same everywhere, the network may be down, or its web certificate out of date. Try later.")
	}
	if !inBrowser || c.Slow { // which is as true of Tor Browser
		c.Details = said.details.In(l)
	}
	return c
}

// slowAfter is how long connecting can take before loss no longer explains it.
const slowAfter = 45 * time.Second

// Obstacle says what is holding up an [Client.Enter] or a [Client.Reconnect] that
// has run for so long. Its Title is empty while there is no reason to worry.
func (c *Client) Obstacle(waited time.Duration) Connection {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.Language()
	switch {
	case c.trouble != nil:
		return troubled(l, c.trouble)
	case waited > slowAfter:
		return Connection{Tone: Waiting, Title: l.Say("The newsroom has not answered yet"),
			Advice: l.Say("No fault was found at this end. The newsroom or the network may be overloaded. Wait, or try later.")}
	}
	return Connection{}
}

// noteTrouble is the [wick.Config.OnTrouble] of the session that was dialled last.
func (c *Client) noteTrouble(trouble error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trouble = trouble
}
