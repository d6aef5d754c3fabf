package attack

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/lab/attack/hostile"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/service/store"
	"example.org/wick/sphinx"
)

// suspectVariable holds a suspect's settings in the environment of its process.
const suspectVariable = "WICK_ATTACK_SUSPECT"

// A suspect is an intake node that is to be searched. It has a process to itself, so that all the
// memory is its own, including the garbage that has not been collected.
type suspect struct {
	Node       node.Config
	Key, Spool string
	// Evidence is the folder for its log, its memory, its packets, the messages in them, and its spool's entries.
	Evidence string
	// Careless has it keep and log whatever sources say.
	Careless bool
}

// ServeIfAsked does not return in a process that an attack has started, which is this same program
// with the same arguments. Call it before any attack is mounted.
func ServeIfAsked() {
	hostile.PlayIfAsked(func(dir string, play func(testnet.T)) error { return Setting{Dir: dir}.stage(play) })
	child.PlayIfAsked(suspectVariable, suspect.serve)
	child.PlayIfAsked(huntVariable, hunt.run)
}

func (s suspect) file(name string) string { return filepath.Join(s.Evidence, name) }

// serve runs the node until its standard input ends, and then leaves its evidence.
func (s suspect) serve() error {
	var packets, messages []byte
	record := func(next node.Sink) node.Sink {
		return func(p *node.Packet) {
			packets = append(packets, p.Data[:]...)
			next(p)
		}
	}
	read := func(message []byte) { messages = append(messages, message[:sphinx.PayloadSize]...) }
	cfg := intake.Config{
		Identity: s.Node.Identity, Network: s.Node.Network, Listen: s.Node.Listen, Metrics: s.Node.Metrics, Log: slog.LevelDebug,
		Key: s.Key, Dir: s.Spool, NoArchive: true, Handle: s.handle,
	}
	n, err := intake.Listen(node.WithHooks(context.Background(), node.Hooks{In: record, Out: record, Read: read}), cfg)
	if err != nil {
		return err
	}
	io.Copy(io.Discard, os.Stdin)
	memory, err := os.Create(s.file("memory"))
	if err != nil {
		return err
	}
	debug.WriteHeapDump(memory.Fd())
	if err := errors.Join(memory.Close(), n.Close()); err != nil {
		return err
	}
	spool, err := readSpool(cfg)
	for name, text := range map[string][]byte{"packets": packets, "messages": messages, "spool": spool} {
		err = errors.Join(err, os.WriteFile(s.file(name), text, 0o600))
	}
	return err
}

// readSpool returns the values in a stopped node's spool. On the disk they are encrypted, so a
// search of its files finds only their keys.
func readSpool(cfg intake.Config) (values []byte, err error) {
	settings, err := spoolconfig.Of(cfg)
	if err != nil {
		return nil, err
	}
	spool, err := store.Open(context.Background(), settings)
	if err != nil {
		return nil, err
	}
	entries, _, err := spool.Range(context.Background(), "", "", 0)
	for _, e := range entries {
		values = append(values, e.Value...)
	}
	return values, errors.Join(err, spool.Close())
}

func (s suspect) handle(tx *wick.Tx) error {
	for _, st := range tx.Status().Streams {
		if said := tx.Peek(st.ID); s.Careless && len(said) > 0 {
			tx.Put(fmt.Sprintf("said/%x", said[:min(len(said), 100)]), said)
			fmt.Fprintf(os.Stderr, "%x\n", said)
		}
	}
	return testservice.Echo(tx)
}
