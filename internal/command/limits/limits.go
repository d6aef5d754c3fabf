// Package limits has the times and limits of the commands that an operator or an auditor would ask about.
// A node's memory and threads are in package garbage.
package limits

import "time"

// Of `wick network`.
const (
	// KeyLifetime is how long a new network's nodes use each mixing key.
	KeyLifetime = time.Hour
	// AnswerPatience is how long a node has to answer.
	AnswerPatience = 5 * time.Second
	// Pings are sent at once, in up to PingRounds. If each hop loses a tenth, all of them are lost less than once in ten million.
	Pings      = 20
	PingRounds = 2
	// SilentAfter is twice the longest that a gateway goes without passing on the authorities' latest word.
	SilentAfter = 10 * time.Minute
	// ListNotice is how long before its end a key list is due, as every inbox then says.
	ListNotice = 14 * 24 * time.Hour
)

// Of `wick serve` and wick-connect.
const (
	// Goodbye is how long an interrupted connect waits for the last bytes to arrive, and then for the
	// service to agree that the session is over, which frees its place there: a few round trips.
	Goodbye = 10 * time.Second
	// LastWord is how much longer it waits if its exit code hangs on the service's word that all has been read.
	// That takes a round trip at least, and lost packets can make it many. A reset waits as long for what was said before it.
	LastWord = time.Minute
	// LongestQueue is how long a connection waits for one of a session's streams to finish.
	LongestQueue = 30 * time.Second
	// MaxIgnored is how much one side may go on saying after the other has stopped listening. Clients of
	// HTTP/2, SSH and TLS say a little for as long as they read, and must still get all of an answer.
	MaxIgnored = 1 << 20
	// Parting is how long a connection is kept once one side has gone, and all that it said has been passed on.
	Parting = 10 * time.Second
	// Greeting is how long a SOCKS5 client has to say what it wants, and Opening how long it then waits for a session.
	Greeting = 10 * time.Second
	Opening  = 2 * time.Minute
	// MostServices have a session with one SOCKS5 proxy, and each keeps it for IdleSession after its last connection. Each sends cover.
	MostServices = 16
	IdleSession  = 5 * time.Minute
)
