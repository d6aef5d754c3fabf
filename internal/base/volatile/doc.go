// Package volatile keeps small values in the machine's memory. They outlast a process, and neither a reboot nor a snapshot of a disk
// has them. Any user may read them, so they must hold no secret. Any value may be lost, and those over a minute old are swept away.
package volatile
