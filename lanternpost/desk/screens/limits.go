package screens

import "time"

const (
	// Patience is how long a request waits for the cluster: several failovers' worth.
	Patience = 20 * time.Second
	// PageSize is the most conversations on one page of the inbox, or of the API.
	PageSize = 50
	// ThreadSize is the most entries on one page.
	ThreadSize = 100
	// LongBytes is about the most text that an export reads at a time.
	LongBytes = 1 << 20
	// MaxBulk is the most conversations in one action: few enough to delete within [Patience],
	// and for one record of the audit log.
	MaxBulk = 2000
	// MaxSearch is the most bytes in a search, all of which go into the audit log.
	MaxSearch = 500

	// longestStall is how long a download or an export waits for its next bytes. One that is cut must begin again, so it is more patient.
	longestStall = 2 * time.Minute
	// maxBody fits the longest message, escaped, and a bulk action's list.
	maxBody = 512 << 10
	// maxBatchBody fits a batch of the longest messages, escaped.
	maxBatchBody = 4 << 20
	// Whoever has not signed in may send only StrangersBody, of which a page may repeat five times as
	// much, and has strangersTime to take the answer.
	StrangersBody = 8 << 10
	strangersTime = 2 * Patience
	// maxFileBody is the most that is read of a file, even to refuse it.
	maxFileBody = 1 << 30
	// FileTime is how long a file may take to reach a desk.
	FileTime = 50 * time.Minute
	// filesMemory bounds the files that are being searched or await a decision, and reviewTime is how long one waits for that.
	filesMemory = 256 << 20
	reviewTime  = 15 * time.Minute
	// maxKeysBody fits an answer from the safe, in the editors' program.
	maxKeysBody = 256 << 20
	// trialTime is how long an export reads ahead, to fail before it has begun.
	trialTime = 1500 * time.Millisecond
)
