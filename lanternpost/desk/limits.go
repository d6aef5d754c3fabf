package desk

// The times and limits that an operator or an auditor would ask about. The newsroom has those of a conversation, and the screens those of a page.

import (
	"time"

	"example.org/wick/lanternpost/desk/screens"
)

// Requests.
const (
	// maxPorch is the most connections that have shown no sign-in, and requests on those, taken together.
	maxPorch = 2048
	// maxStreams is the most requests at once on one connection.
	maxStreams = 32
	// auditPageSize is the most lines on one page of the audit log.
	auditPageSize = 100
	// The lines of maxLateLines replies that were cut short may wait to be saved, in some 15 MB. lateLinesAtOnce are being saved.
	maxLateLines    = 1 << 15
	lateLinesAtOnce = 4
	// searchTime is how long one page of a search takes up further conversations. The next page goes on from there.
	searchTime = 1500 * time.Millisecond
	// readTime is what reading a conversation may take, unless the desk is overloaded.
	readTime = 3 * time.Second
	// longestPurge is how long another cell is waited for.
	longestPurge = time.Hour
)

// Accounts and logins.
const (
	minPassphrase = 15 // characters, as NIST SP 800-63B asks of a passphrase alone
	// Argon2id's costs are RFC 9106's second recommendation.
	hashPasses     = 3
	hashKiB        = 64 << 10
	hashLanes      = 4
	codePeriod     = 30 // seconds
	inviteLifetime = 24 * time.Hour
	// inviteEarly is how far ahead the clock of the machine that makes an invitation may be.
	inviteEarly   = time.Minute
	loginLifetime = 12 * time.Hour
	// listNotice is how long before the key list's end /healthz fails, and reminders warn. Inboxes have warned for as long by then.
	listNotice = 7 * 24 * time.Hour
	// trustFor is how long a node trusts that a login is good, from when it began to check.
	trustFor = time.Second
	// renewAfter is the age at which a check that is in use is made again, so that no request waits for the next.
	renewAfter = trustFor / 2
	// clockSlack allows for the nodes' clocks running at different speeds.
	clockSlack = trustFor / 10
	// roundEvery is how often a node fetches the other cells' copies of the accounts.
	roundEvery = time.Second
	// staleAfter outlasts a round that waits for a hung cell. A node whose latest round is older has
	// been stopped or paused, and makes another before it lets anyone in.
	staleAfter = 5 * time.Second
	// voidTime is how long a cell has to take a removal or a sign-out.
	voidTime = screens.Patience / 2
)

// Guesses at a sign-in: see guesses.go.
const (
	// One guesser may fail freeGuesses times, and then once in guessEvery.
	freeGuesses = 10
	guessEvery  = time.Minute
	// maxGuessers bounds the table of those. It takes a few megabytes.
	maxGuessers = 1 << 16
	// maxFamiliar is how many of its latest addresses an account remembers.
	maxFamiliar = 8
	// failureTakes is several times what stretching a passphrase does.
	failureTakes = 500 * time.Millisecond
	// With one factor right, a name has freeAttempts on the whole cluster. Then it waits, twice as long each time.
	freeAttempts = 5
	firstWait    = 30 * time.Second
	longestWait  = 15 * time.Minute
	// Passphrases from unfamiliar addresses are stretched at this rate at most, for each core. With the garbage
	// that they leave, that is a twentieth of it. Both figures are several times what one address may use.
	strangersPerSecond = 0.125
	strangersBurst     = 3 * freeGuesses
	// strangersWait is how long one of them waits for its turn.
	strangersWait = 2 * time.Second
)

// What is kept, and for how long.
const (
	// auditLifetime bounds the audit log.
	auditLifetime = 366 * 24 * time.Hour
	// sharpFor is the least time that an entry keeps its time of day. The most is a day longer.
	sharpFor = 24 * time.Hour
	// loiterLimit is how long a session may go without beginning a conversation. A
	// source's program does so at once, but its laptop may close just then.
	loiterLimit = 7 * 24 * time.Hour
	// sweepEvery is how often each node looks for what has expired.
	sweepEvery = 10 * time.Minute
	// compareKeepsEvery is how often a node asks the other cells how long they keep a conversation.
	compareKeepsEvery = 5 * time.Second
	// A bundle is made once there are so many lines, or a batch's bytes. Only a busy line has that many within days,
	// so elsewhere a reply's line has lost its time before it is folded.
	bundleLines = 2048
	// bundleAfter outlasts the retries of a request, which would write its line again.
	bundleAfter = time.Minute
)
