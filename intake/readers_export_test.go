package intake

import (
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/protocol/cloak"
	"example.org/wick/internal/protocol/session"
)

// ReaderHello returns the first packet of a new reader, whose blocks lead to nobody's mailbox.
func (n *Node) ReaderHello() []byte {
	now := time.Now()
	view := n.port.View()
	c := cloak.New(now, cloak.Config{})
	reader := session.NewSource(now, session.SourceConfig{Blocks: c.Blocks, Pacer: c.Pacer, Reader: true})
	c.Cover(reader)
	c.SetNetwork(now, view, []cloak.Mailbox{{Gateway: view.Nodes(directory.GatewayTier)[0]}})
	reader.SetServiceKey(now, 0, &n.keyring.certificate.Handshake)
	reader.Flush(now)
	return reader.Fill(now)
}

// Arrive takes a message as if it had come from the last layer.
func (n *Node) Arrive(message []byte) { n.route(message) }

func (n *Node) ReadersUse() (memory, evicted, dropped int64) {
	return n.readers.memory.Load(), n.readers.evicted.Load(), n.readers.dropped.Load()
}

// LastWrite returns the newest revision among the sessions' keys and the ledger's, and how many of those there are.
func (n *Node) LastWrite() (revision int64, keys int, err error) {
	for _, space := range []string{stateSpace, tombSpace, recordSpace, seatsKey} {
		for e, err := range n.pager(n.ctx).scan(space, "") {
			if err != nil {
				return 0, 0, err
			}
			revision = max(revision, e.Revision)
			keys++
		}
	}
	return revision, keys, nil
}
