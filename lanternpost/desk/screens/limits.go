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
)
