// Package volatile keeps small values in the machine's memory. They outlast a process, and neither a reboot nor a snapshot of a disk
// has them. Only the same user reads them back. Any may be lost, and one that is a minute old soon is.
package volatile
