// Package volatile keeps small values in the machine's memory. They outlast a process, and neither a reboot nor a snapshot of a disk
// has them. Any user may read them, so they must hold no secret. Any value may be lost, and those over a minute old are swept away.
package volatile

// Tests in virtual time replace these, since the machine's uptime does not follow their clock.
var (
	// Put replaces a value.
	Put = put
	// Get returns a value and how long ago it was put, or nil.
	Get = get
)
