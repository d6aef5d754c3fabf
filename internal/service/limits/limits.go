// Package limits has the times and sizes of a service's cell that an operator or an auditor would ask about. Those that
// only tune a policy stand beside it, and those that ration strangers are part of package pressure's machine.
package limits

import "time"

// Room.
const (
	// DefaultCap leaves room for twice as much, and is still well short of the 8 GB that etcd is built for.
	DefaultCap = 2 << 30
	// DiskReserve is left free for etcd's log, which is let go of only twice a minute.
	// Should the disk fill even so, etcd ends the process.
	DiskReserve = 256 << 20
	// MaxCommit bounds the keys and values of one commit.
	MaxCommit = 8 << 20
	// MaxMembers is five, and one on its way in before another leaves.
	MaxMembers = 6
)

// Nodes that are away.
const (
	// DeadAfter is how long the fence of a node that still gives signs of life may stand still.
	DeadAfter = 2 * time.Second
	// ExcusedFor is the most that it may, while that node, or the one that would take over, is short of processor time.
	ExcusedFor = 20 * time.Second
	// LogEntries are kept in memory, and at most LogBytes of them: ten seconds of a full line.
	LogEntries = 2000
	LogBytes   = 24 << 20
	// For a node that lags or is away, more is kept: up to AwayLogBytes, which is over a minute of a full line. One that needs
	// more than that, or has been away for AwayLogFor, is sent the whole spool.
	AwayLogBytes = 256 << 20
	AwayLogFor   = 10 * time.Minute
	// Disks that have been idle for longer than StaleAfter may be snapshots that were put back. Before they
	// start with no leader, a node that none of them knows of has ListenAtMost to boot and call.
	StaleAfter   = 10 * time.Minute
	ListenAtMost = 30 * time.Second
)

// Damage.
const (
	// ProveEvery is the pause between two proofs of a copy for each ProveBytes of the spool, and the least. So they cost
	// about a hundredth of a core, however large it is.
	ProveEvery = time.Minute
	ProveBytes = 64 << 20
)

// How long deleted data stays on a disk.
const (
	// PostEvery is how often each shard's daybook is posted. Its pages are deleted some seconds later.
	PostEvery = 20 * time.Second
	// CompactWithin bounds how long it stays in the database's history.
	CompactWithin = 3 * time.Minute
	// ScrubEvery is how often the log's file is ended, so that etcd can let go of it.
	ScrubEvery = 2 * time.Minute
	// SweepsApart is in turns of ScrubEvery. A free page is overwritten by the second sweep that finds it.
	SweepsApart = 2
	// MaxBacklog is the most bytes that wait to be overwritten. On a disk too busy for that, the
	// oldest files are only removed, or they would fill it. Their number says nothing: on a quiet
	// node, etcd lets go of many small ones at once.
	MaxBacklog = 1 << 30
)
