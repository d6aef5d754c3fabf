package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"log"
	"math"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"example.org/wick"
)

// The kinds of line.
const (
	born      = "born"       // a process has started; N is a service's capacity
	tried     = "tried"      // a step is writing a message, and may or may not be saved
	saved     = "saved"      // a step is on disk; the ledger has only the flows that it changed
	final     = "final"      // a whole ledger, read back from the disk at the end
	torn      = "torn"       // what an end was given disagrees with what it knows; Text says how
	stocked   = "stocked"    // blocks have joined the stock
	discarded = "discarded"  // blocks have left it unspent
	spent     = "spent"      // a reply is leaving on a block
	opened    = "opened"     // a reply has been opened
	keyless   = "keyless"    // a reply on a live block could not be opened
	replayed  = "replayed"   // a second reply on one block has reached its source
	memory    = "memory"     // N bytes are held for opening replies
	address   = "address"    // Text is one of a source's own addresses
	dialled   = "dialled"    // a source has dialled Text, which is not a gateway of the roster
	peer      = "peer"       // a service has a connection with the address Text
	searched  = "searched"   // a service's memory and disk have been searched
	found     = "found"      // and Text was found there
	drained   = "drained"    // a process has finished all its sessions
	audited   = "audited"    // a process has read back all that its end has
	fault     = "fault"      // something was broken on purpose
	note      = "note"       // for whoever reads the record
	calm      = "calm"       // the network and the cluster work again, and no more faults will come
	stuck     = "stuck"      // Text did not happen, though every fault had been undone
	crashed   = "crashed"    // a program has stopped by itself, on a sound disk
	alarmed   = "alarmed"    // a program has logged a warning that no fault explains
	due       = "due"        // from now on what Debt names must keep moving
	excused   = "excused"    // and no longer
	retired   = "retired"    // the intake node Text is no member at the end
	resident  = "resident"   // the intake node Text has N KiB of memory
	untrue    = "untrue"     // somebody was told what is not so, and Text says what
	expected  = "expected"   // the trial has missed its aim unless there is a line of the kind Text
	rekeyed   = "rekeyed"    // sessions have changed their keys N times in all
	backedUp  = "backed up"  // a backup is about to be taken
	wentBack  = "went back"  // every intake node is dead, and a backup that lacks something is about to be restored
	wentStale = "went stale" // a backup is about to be restored without its log

	wrote = "wrote" // Write has returned for a span of a stream
	acked = "acked" // WaitSaved has returned for it
	read  = "read"  // Read has returned it, and its bytes are the right ones

	called = "called" // a forwarded connection has carried a whole request, and its whole answer

	offered  = "offered"  // an entry is being sent, and may or may not be taken
	accepted = "accepted" // its sender's own end has taken it
	shown    = "shown"    // a source was shown it as something that the newsroom has
	listed   = "listed"   // a whole conversation, read back at the end
	failed   = "failed"   // a conversation's session has failed, and Text says why
	opening  = "opening"  // a source is opening a session, or taking up the one in its folder
	ready    = "ready"    // and the newsroom has its conversation
	named    = "named"    // it has been told that editors know the conversation by the ID Text
	knocked  = "knocked"  // a stranger is about to begin, and may leave before it is told that
	reading  = "reading"  // a source is about to open on the connections of a reader that is open
	ending   = "ending"   // it has asked for the session to end in good order
	left     = "left"     // it has given up the session, and what that had not delivered
	denied   = "denied"   // it was told that its codename is unknown
	moved    = "moved"    // more of its documents' bytes are acknowledged
	taken    = "taken"    // every byte of a document is acknowledged
	vanished = "vanished" // a message that a source had written is no longer on its screen
	lost     = "lost"     // the desk cannot serve an entry that it has confirmed, and Text says which
	served   = "served"   // a machine's visitors have their receipts, or have left
	cleared  = "cleared"  // the editors have deleted the flood
	crowded  = "crowded"  // from now on there may be no seat, so a source that no editor has answered may lose its own
	refused  = "refused"  // a passer-by got no seat, or lost it
	folded   = "folded"   // the bucket has been given a segment of history
	erased   = "erased"   // an editor has been told that a passer-by's conversation is deleted
	kept     = "kept"     // something that was deleted is still there, and Text says what
	purged   = "purged"   // the editors have deleted every conversation, and looked at what the bucket still has
	emptied  = "emptied"  // the bucket has lost all that it had
	browsed  = "browsed"  // an editor was shown these messages and notes
	withheld = "withheld" // an editor was told that some are unavailable; Text names the reading, which is repeated
	yielded  = "yielded"  // and now it has had them all
	shorted  = "shorted"  // the return that a source last began was told that some of the history is unavailable
)

// The files by which a run is steered, in the folder of records.
const (
	drainFile = "drain" // write no more, deliver what was written, and end every session
	auditFile = "audit" // read back every ledger, or every conversation

	bucketFile    = "bucket"     // while it is there, the bucket fails in the way that it names
	returnFile    = "return"     // while it is there, sources keep dropping their folders and returning
	readerFile    = "reader"     // once it is there, sources are readers between their sessions
	greetFile     = "greet"      // an intake node writes to each session as soon as it learns of it
	lastVisitFile = "last-visit" // no more visitors will be ordered
	lateFile      = "late"       // the sources that begin late may do so
	clockFile     = "clock"      // while it is there, the machine that it names has a wrong clock
	clearFile     = "clear"      // sign in, and delete the flood
	passFile      = "pass"       // while it is there, passers-by keep coming
	shredFile     = "shred"      // while it is there, editors delete them as they talk
	purgeFile     = "purge"      // delete every conversation
	emptyFile     = "empty"      // the bucket is to lose all that it has
	papersFile    = "papers"     // each source uploads a document whenever this has a new text
	hushFile      = "hush"       // half of the sources write no more messages
)

// withDocuments, in returnFile, has each source upload something first.
const withDocuments = "with documents"

// A line is one event. Only the verdicts on progress compare the times of different processes.
type line struct {
	At           int64 // Unix microseconds
	Kind         string
	Session      string         `json:",omitempty"`
	Stream       wick.StreamID  `json:",omitempty"`
	Tally        *tally         `json:",omitempty"`
	Ledger       *ledger        `json:",omitempty"`
	Blocks       []wick.BlockID `json:",omitempty"`
	Span         span           `json:",omitzero"`
	Conversation string         `json:",omitempty"`
	Entry        entry          `json:",omitzero"`
	Entries      []entry        `json:",omitempty"`
	Debt         debt           `json:",omitzero"`
	N            int            `json:",omitempty"`
	Text         string         `json:",omitempty"`
	Who          *process       `json:",omitempty"` // written on the first line only
}

// whole reports whether the line has the fields that go with its kind.
func (l line) whole() bool {
	return l.Who != nil && (l.Ledger != nil) == (l.Kind == saved || l.Kind == final) &&
		(l.Tally != nil || l.Kind != tried) && (len(l.Blocks) == 1 || l.Kind != spent && l.Kind != opened)
}

// A process is one life of one program.
type process struct {
	Name string
	End  end
	Work workload `json:",omitempty"`
	// Life counts its starts, so that their order does not rest on a clock.
	Life int
	// Era names a source's disk. It changes when the disk is wiped or put back.
	Era string `json:",omitempty"`
}

type end string

const (
	sourceEnd  end = "source"
	serviceEnd end = "service"
)

func (e end) other() end {
	if e == sourceEnd {
		return serviceEnd
	}
	return sourceEnd
}

// A recorder writes one process's lines, each in one system call so that a kill loses none.
// Its folder must not be on a disk that is made to fail.
type recorder struct {
	dir, name string
	file      *os.File
}

func newRecorder(dir string, who process, n int) (*recorder, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	path := func() string { return filepath.Join(dir, fmt.Sprint(who.Name, ".", who.Life, ".jsonl")) }
	for exists(path()) {
		who.Life++
	}
	file, err := os.OpenFile(path(), os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	r := &recorder{dir, who.Name, file}
	r.write(line{Kind: born, Who: &who, N: n})
	return r, nil
}

func (r *recorder) write(l line) {
	l.At = now()
	b, err := json.Marshal(l)
	if err == nil {
		_, err = r.file.Write(append(b, '\n'))
	}
	if err != nil {
		log.Fatalf("a run with holes in its record proves nothing: %v", err)
	}
}

func (r *recorder) told(file string) bool { return exists(filepath.Join(r.dir, file)) }

// await waits to be told, and reports whether it was before ctx ended.
func (r *recorder) await(ctx context.Context, file string) bool {
	return await(ctx, math.MaxInt64, func() bool { return r.told(file) })
}

// answer records that the process is drained or audited, and says so in a file of that name.
func (r *recorder) answer(kind string) error {
	r.write(line{Kind: kind})
	return os.WriteFile(filepath.Join(r.dir, r.name+"."+kind), nil, 0o644)
}

// now asks the kernel, because time.Now is one of the things that a run tampers with.
func now() int64 {
	var t unix.Timeval
	unix.Gettimeofday(&t)
	return t.Nano() / 1000
}

// readRecords returns the lines of every record under dir, each process's together and in order.
func readRecords(dir string) (lines []line, err error) {
	err = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".jsonl") {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		var who *process
		for r := bufio.NewReader(file); ; {
			b, err := r.ReadBytes('\n')
			if err != nil {
				return nil // a last line with no end was still being written
			}
			l := line{}
			if err := json.Unmarshal(b, &l); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			if who == nil && l.Kind == born {
				who = l.Who
			}
			l.Who = who
			if !l.whole() {
				return fmt.Errorf("%s is not a record of the check: move it away", path)
			}
			lines = append(lines, l)
		}
	})
	return lines, err
}
