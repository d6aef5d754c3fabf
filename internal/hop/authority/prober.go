package authority

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/line"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/sphinx"
)

// maxRounds may wait to be sent. Beyond it, probes are lost, which slows assessments
// but makes none: it befalls all nodes alike.
const maxRounds = 64

// A prober turns probes into packets. It acts as a source at each gateway,
// and its packets are replies that it has made the blocks for.
type prober struct {
	node   *node.Node
	back   func(*probe)
	rounds chan round

	mu      sync.Mutex
	lines   map[sphinx.NodeID]*line.Line
	pending map[sphinx.Label]pending
}

// A stay is one generation of one gateway.
type stay struct {
	directory.Node
	directory.Generation
}

// A round is the probes that are made together.
type round struct {
	view   *directory.View
	probes []*probe
}

type pending struct {
	probe *probe
	seed  sphinx.Seed
}

func newProber(n *node.Node, back func(*probe)) *prober {
	return &prober{
		node: n, back: back, rounds: make(chan round, maxRounds),
		lines: make(map[sphinx.NodeID]*line.Line), pending: make(map[sphinx.Label]pending),
	}
}

// submit never blocks.
func (p *prober) submit(v *directory.View, probes []*probe) {
	select {
	case p.rounds <- round{v, probes}:
	default:
	}
}

func (p *prober) run(ctx context.Context) {
	var diallers agent.Diallers[stay]
	defer diallers.Wait()
	var view *directory.View
	sweep := time.NewTicker(lateness)
	defer sweep.Stop()
	for {
		select {
		case r := <-p.rounds:
			if r.view != view {
				view = r.view
				diallers.Keep(ctx, gateways(view), p.dial)
			}
			p.send(r.probes)
		case now := <-sweep.C:
			p.forget(now.Add(-lateness))
		case <-ctx.Done():
			return
		}
	}
}

// gateways returns those that v lists.
func gateways(v *directory.View) (listed []stay) {
	for _, n := range v.Roster() {
		if n.Tier == directory.GatewayTier && v.Listed(n.ID) {
			listed = append(listed, stay{n, v.Entry(n.ID).Generation})
		}
	}
	return listed
}

// send leaves unsent a probe whose gateway cannot be reached. It then counts as
// lost, as a source's packet would be.
func (p *prober) send(probes []*probe) {
	var specs []sphinx.BlockSpec
	var lines []*line.Line
	p.mu.Lock()
	for _, probe := range probes {
		if line := p.lines[probe.path[directory.GatewayTier].Ref.Node]; line != nil {
			spec := sphinx.BlockSpec{Path: probe.path, To: line.Mailbox()}
			rand.Read(spec.Seed[:])
			rand.Read(spec.Label[:])
			specs = append(specs, spec)
			lines = append(lines, line)
			p.pending[spec.Label] = pending{probe, spec.Seed}
		}
	}
	p.mu.Unlock()

	blocks, err := sphinx.NewBlocks(specs)
	if err != nil {
		p.node.Log.Error("cannot make probes", "error", err)
		return
	}
	for i, block := range blocks {
		if packet, err := block.Reply(nil); err != nil || lines[i].Send(block.FirstHop(), packet) != nil {
			lines[i].Close()
			continue
		}
		p.node.Counters.Loops.Add(1)
	}
}

func (p *prober) forget(due time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for label, sent := range p.pending {
		if sent.probe.due.Before(due) {
			delete(p.pending, label)
		}
	}
}

func (p *prober) dial(ctx context.Context, gateway stay) {
	line, err := line.DialAs(ctx, p.node.Endpoint, gateway.Peer())
	if err == nil {
		err = p.receive(ctx, gateway.ID, line)
	}
	p.node.Log.Debug("no line to a gateway", "node", gateway.ID, "error", err)
}

func (p *prober) receive(ctx context.Context, gateway sphinx.NodeID, line *line.Line) error {
	defer context.AfterFunc(ctx, func() { line.Close() })()
	p.mu.Lock()
	p.lines[gateway] = line
	p.mu.Unlock()
	defer func() {
		line.Close()
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.lines[gateway] == line {
			delete(p.lines, gateway)
		}
	}()
	for {
		label, payload, err := line.Receive()
		if err != nil {
			return err
		}
		p.mu.Lock()
		sent, ok := p.pending[label]
		delete(p.pending, label)
		p.mu.Unlock()
		if !ok {
			continue
		}
		// A payload that a relay has tagged is as good as lost.
		if _, err := sphinx.Open(&sent.seed, payload); err == nil {
			p.back(sent.probe)
		}
	}
}
