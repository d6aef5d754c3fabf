package source

import (
	"time"

	"example.org/wick"
)

// troubles puts each value of [wick.Status.Trouble] into a source's words.
var troubles = map[error]struct{ title, advice string }{
	wick.ErrProxy: {"The proxy cannot be used",
		"Nothing is sent any other way. Check that the proxy is running, and that its address is right: Tor's port is 9050, and Tor Browser's is 9150."},
	wick.ErrProxyBlocked: {"The proxy is not getting through",
		"Nothing is sent any other way. Check that the proxy is connected: Tor can take a minute. If it is, get the newsroom's latest network file."},
	wick.ErrUnreachable: {"The network does not answer",
		"Check this computer's internet connection. If other sites work, this one may be blocked: try from somewhere else, or through Tor with --proxy."},
	wick.ErrPortRefused: {"Connections to the network are refused",
		"A firewall may be blocking its port: try from somewhere else, or through Tor with --proxy. If it is the same there, get the newsroom's latest network file."},
	wick.ErrNetworkFile: {"The network file does not match the network",
		"It may be out of date: get the latest from the newsroom, and start Lanternpost again. If you have the latest, something here is answering in the network's place: try from somewhere else."},
	wick.ErrClock: {"This computer's clock is wrong",
		"It is too far from the network's. Set the date, the time and the time zone."},
	wick.ErrNetworkDown: {"The network is not working just now",
		"This computer has reached it, so there is nothing to put right here. Wait, or try later."},
	wick.ErrUnknownService: {"This network has no newsroom at that address",
		"Check the address, and that the network file came from the same newsroom."},
	wick.ErrServiceDown: {"The newsroom's computers are not running",
		"The network knows its address, so there is nothing to put right here. Wait, or try later."},
	wick.ErrBusy: {"The newsroom's line is busy",
		"It lets newcomers in only after their computer has done some work, which this one is doing. Leave it running, or try later."},
}

// troubled describes a value of [wick.Status.Trouble].
func troubled(trouble error) Connection {
	words, known := troubles[trouble]
	if !known {
		return Connection{Tone: Waiting, Title: "Not connected", Advice: Explain(trouble)}
	}
	return Connection{Tone: Waiting, Title: words.title, Advice: words.advice}
}

// slowAfter is how long connecting can take before loss no longer explains it.
const slowAfter = 45 * time.Second

// Obstacle says what is holding up an [Client.Enter] or a [Client.Reconnect] that
// has run for so long. Its Title is empty while there is no reason to worry.
func (c *Client) Obstacle(waited time.Duration) Connection {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.trouble != nil:
		return troubled(c.trouble)
	case waited > slowAfter:
		return Connection{Tone: Waiting, Title: "The newsroom has not answered yet",
			Advice: "No fault was found at this end. The newsroom or the network may be overloaded. Wait, or try later."}
	}
	return Connection{}
}

// noteTrouble is the [wick.Config.OnTrouble] of the session that was dialled last.
func (c *Client) noteTrouble(trouble error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trouble = trouble
}
