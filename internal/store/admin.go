package store

import (
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// An Admin is an operator's hold on a running cluster, from any machine that has its key.
type Admin struct {
	peers     *peers
	addresses []string
	backups   cipher.AEAD
}

// NewAdmin finds the cluster through a node's settings.
func NewAdmin(cfg Config) (*Admin, error) {
	if cfg.Address == "" {
		return nil, errors.New("this node has no cluster address: set one in its file, such as \"127.0.0.1:4800\", and restart it")
	}
	peers, err := newPeers(cfg.withDefaults())
	if err != nil {
		return nil, err
	}
	return &Admin{peers: peers, backups: newAEAD(cfg, "backups"), addresses: append([]string{cfg.Address}, cfg.Peers...)}, nil
}

// Close releases the connections.
func (a *Admin) Close() { a.peers.close() }

// A NodeStatus is the state of one node.
type NodeStatus struct {
	Address   string
	Up        bool   // it answers, with the right key
	Leader    bool   // of etcd
	Waiting   string // what for; empty once it serves
	Shards    int
	Commit    uint64 // how far it has got in the log
	Used, Cap int64  // of the spool, in bytes
}

// Status returns the state of every member, and of any other peer that answers.
func (a *Admin) Status(ctx context.Context) []NodeStatus {
	reports := a.peers.survey(ctx, a.addresses, map[string]report{})
	addresses := slices.Collect(maps.Keys(reports))
	members := latestOf(0, reports).Members
	for _, m := range members {
		addresses = append(addresses, m.Address)
	}
	if members == nil {
		addresses = append(addresses, a.addresses...)
	}
	slices.Sort(addresses)
	var nodes []NodeStatus
	for _, address := range slices.Compact(addresses) {
		r, up := reports[address]
		nodes = append(nodes, NodeStatus{address, up, r.Leader, r.Waiting, r.Shards, r.Commit, r.Used, r.Cap})
	}
	return nodes
}

// Add lets the node at address join. It does so when started, with no data.
func (a *Admin) Add(ctx context.Context, address string) error {
	return a.change(ctx, "add", address)
}

// Remove takes the node at address out of the cluster. If it is running, it stops.
func (a *Admin) Remove(ctx context.Context, address string) error {
	return a.change(ctx, "remove", address)
}

func (a *Admin) change(ctx context.Context, verb, address string) error {
	via, err := a.serving(ctx, address)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, admitTimeout)
		defer cancel()
		_, err = askJSON[none](ctx, a.peers, via, verb, address)
	}
	return err
}

// serving returns a node that serves, other than the one given.
func (a *Admin) serving(ctx context.Context, except string) (string, error) {
	for _, n := range a.Status(ctx) {
		if n.Up && n.Waiting == "" && n.Address != except {
			return n.Address, nil
		}
	}
	return "", errors.New("no node that could do this is serving: see `wick cluster status`")
}

// Backup writes the spool as it is at one instant, encrypted under the
// cluster's key. It succeeds only if what it wrote reads back whole.
func (a *Admin) Backup(ctx context.Context, w io.Writer) error {
	via, err := a.serving(ctx, "")
	if err != nil {
		return err
	}
	body, err := post(ctx, a.peers.requests, via, "backup", nil)
	if err != nil {
		return err
	}
	defer body.Close()
	if err := readBackup(a.backups, io.TeeReader(body, w), func([]*pb.RequestOp) error { return nil }); err != nil {
		return fmt.Errorf("backing up from %s: %w", via, err)
	}
	return nil
}
