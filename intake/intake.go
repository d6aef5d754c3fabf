// Package intake is the service's end of Wick. One, three or five nodes share the sessions among
// them, and keep them in embedded etcd.
//
// A simple service calls [Listen] and treats the [Node] as a [net.Listener] of streams. A large one
// sets [Config.Handle], so that a quiet session costs no goroutine, and reaches any session from
// any node with [Node.Call].
//
// It promises that no byte is acknowledged and no block is spent until a majority of the nodes has
// saved the fact, that only a session's owner can do either, and that no more sessions than
// [Config.Admit] are open in the whole cluster.
package intake

import (
	"context"
	"errors"
	"iter"
	"net"

	"example.org/wick"
)

var (
	// ErrNoSession means that the cluster has neither such a session nor any record of it.
	ErrNoSession = errors.New("no such session")
	// ErrConflict means that a shared entry has changed since it was read.
	ErrConflict = errors.New("the entry has changed: read it and try again")
)

// A Node is one member of a service's intake.
type Node struct{}

var _ net.Listener = (*Node)(nil)

// Listen starts a node, and returns once it has joined its cluster. The node runs until ctx ends
// or Close is called.
func Listen(ctx context.Context, cfg Config) (*Node, error) { return nil, errors.ErrUnsupported }

// Address returns what sources dial.
func (n *Node) Address() wick.Address { return wick.Address{} }

// Addr implements [net.Listener].
func (n *Node) Addr() net.Addr { return nil }

// Accept returns the next stream that a source has opened, as a [*wick.Stream]. When this node
// takes over a session, its unfinished streams are accepted again, from the first unreleased byte.
func (n *Node) Accept() (net.Conn, error) { return nil, errors.ErrUnsupported }

// Close stops the node. Its sessions pass to the other nodes, or wait for it to return.
func (n *Node) Close() error { return errors.ErrUnsupported }

// Wait waits for the node to stop, and returns the fault that stopped it, if any.
func (n *Node) Wait() error { return errors.ErrUnsupported }

// Call runs [Config.Answer] on the node that owns the session, and returns its answer once its
// Update is saved. It works on an ended session too, as long as that has records.
//
// Call tries again across failovers until ctx ends, so Answer may see one request more than once.
// To act on it once, give the request an ID, and have Answer note that in a record. An error of
// Answer's own comes back as its text alone, and is not retried.
func (n *Node) Call(ctx context.Context, id wick.SessionID, request []byte) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

// Status returns a session's status, from the node that owns it.
func (n *Node) Status(ctx context.Context, id wick.SessionID) (wick.Status, error) {
	return wick.Status{}, errors.ErrUnsupported
}

// A Record is one of the application's records: see [wick.Tx].
type Record struct {
	Session wick.SessionID
	Key     string
	Value   []byte // nil, in a watch, if the record was deleted
}

// Record returns the latest saved value of one record, or nil if there is none.
func (n *Node) Record(ctx context.Context, id wick.SessionID, key string) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

// Records yields a session's saved records that start with prefix, in order, a few at a time.
func (n *Node) Records(ctx context.Context, id wick.SessionID, prefix string) iter.Seq2[Record, error] {
	return nil
}

// Watch calls fn for every record of a table in every session, and then for each change, until
// ctx ends. A record's table is the part of its key before the first slash. A value may be
// repeated or skipped, but the latest always comes.
func (n *Node) Watch(ctx context.Context, table string, fn func(Record)) error {
	return errors.ErrUnsupported
}

// An Entry is a key and a value that belong to the whole cluster, and to no session. Values are
// encrypted at rest, and keys are not.
type Entry struct {
	Key     string
	Value   []byte // nil if there is no such entry
	Version int64  // zero if there is no such entry
}

// Get returns the latest value of a shared entry.
func (n *Node) Get(ctx context.Context, key string) (Entry, error) {
	return Entry{}, errors.ErrUnsupported
}

// Swap sets the entry e.Key to e.Value, or deletes it if that is nil, provided that its version is
// still e.Version. If not, it returns [ErrConflict].
func (n *Node) Swap(ctx context.Context, e Entry) error { return errors.ErrUnsupported }

// Entries yields the shared entries that start with prefix, in order.
func (n *Node) Entries(ctx context.Context, prefix string) iter.Seq2[Entry, error] { return nil }

// WatchEntries is [Node.Watch] for the shared entries that start with prefix.
func (n *Node) WatchEntries(ctx context.Context, prefix string, fn func(Entry)) error {
	return errors.ErrUnsupported
}
