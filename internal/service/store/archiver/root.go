package archiver

// The root stays with the operator, who runs the recovery through a program that answers for it. A question is a line of the
// recovery's output that begins with a zero byte. Its answer, on the recovery's input, is answerSize bytes. So ssh carries both.

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"example.org/wick/internal/service/store/archivelog"
)

const (
	questionMark = 0
	mostQuestion = 4 << 10
	// An answer is padded with spaces, and has room for a claim's name.
	answerSize = 256
)

var errNoRoot = errors.New("nothing answers for the root: run this through `wick key answer`")

// A question asks for a part's key, or else for a claim.
type question struct {
	Address [32]byte
	Cell    uint8
	Part    archivelog.Object
	Sealed  []byte
	Claim   archivelog.Era
}

type answer struct{ Value []byte }

// A remoteRoot has many questions under way, and is answered in their order.
type remoteRoot struct {
	about question
	in    io.Reader
	out   io.Writer

	mu   sync.Mutex
	last chan struct{} // closed once the last question's answer is read
}

// RemoteRoot asks a [Keeper] through a program's input and output.
func RemoteRoot(address [32]byte, cell uint8, in io.Reader, out io.Writer) archivelog.Root {
	r := &remoteRoot{about: question{Address: address, Cell: cell}, in: in, out: out, last: make(chan struct{})}
	close(r.last)
	return r
}

func (r *remoteRoot) PartKey(o archivelog.Object, sealed []byte) ([]byte, error) {
	q := r.about
	q.Part = o
	q.Sealed = sealed
	return r.ask(q)
}

func (r *remoteRoot) Sign(era archivelog.Era) (string, error) {
	q := r.about
	q.Claim = era
	name, err := r.ask(q)
	return string(name), err
}

func (r *remoteRoot) ask(q question) ([]byte, error) {
	line, _ := json.Marshal(q) // it always encodes
	mine := make(chan struct{})
	defer close(mine)
	r.mu.Lock()
	before := r.last
	r.last = mine
	_, err := fmt.Fprintf(r.out, "%c%s\n", questionMark, line)
	r.mu.Unlock()
	<-before
	text := make([]byte, answerSize)
	if err == nil {
		_, err = io.ReadFull(r.in, text)
	}
	var a answer
	if err != nil || json.Unmarshal(text, &a) != nil || a.Value == nil {
		return nil, errNoRoot
	}
	return a.Value, nil
}

// A Keeper answers for the root. Whoever has got into the machine that asks could ask too, so it opens only one
// stretch of one log, and signs one claim at most.
type Keeper struct {
	Seed     [32]byte
	Span     time.Duration // the longest stretch
	MayClaim bool

	// These say what it has answered.
	Cell        uint8
	From, Until time.Time // zero if it has opened nothing
	Claimed     archivelog.Era

	era   archivelog.Era
	begun bool
}

// Serve answers the questions in a recovery's output, and passes the rest on. It ends with that output, or at its first refusal.
func (k *Keeper) Serve(output io.Reader, input, rest io.Writer) error {
	lines := bufio.NewReaderSize(output, mostQuestion)
	for {
		if _, err := lines.Peek(1); err != nil {
			return nil // the program's own end says why
		}
		waiting, _ := lines.Peek(lines.Buffered())
		text, _, asks := bytes.Cut(waiting, []byte{questionMark})
		rest.Write(text) // the recovery goes on, even if nobody reads it
		lines.Discard(len(text))
		if !asks {
			continue
		}
		line, err := lines.ReadSlice('\n')
		var q question
		if err != nil || json.Unmarshal(line[1:], &q) != nil {
			return errors.New("the command's question is malformed: see that it is of this release")
		}
		value, err := k.answer(q)
		if err != nil {
			return err
		}
		text, _ = json.Marshal(answer{value})
		fmt.Fprintf(input, "%-*s", answerSize, text) // if the program has ended, so will its output
	}
}

func (k *Keeper) answer(q question) ([]byte, error) {
	secret := archivelog.NewSecret(k.Seed, q.Cell)
	switch {
	case q.Address != secret.Address():
		return nil, errors.New("this is the root of another service: give that one's")
	case k.begun && q.Cell != k.Cell:
		return nil, errors.New("the command asks about a second cell, which no restore does")
	}
	k.Cell = q.Cell
	k.begun = true
	if q.Claim == (archivelog.Era{}) {
		if err := k.admit(q.Part); err != nil {
			return nil, err
		}
		return secret.PartKey(q.Part, q.Sealed)
	}
	if !k.MayClaim || k.Claimed != (archivelog.Era{}) {
		return nil, errors.New("the command asks for a claim that it has no need of")
	}
	k.Claimed = q.Claim
	return []byte(secret.Claim(q.Claim)), nil
}

// admit can go by a part's name, since its key depends on that.
func (k *Keeper) admit(o archivelog.Object) error {
	from := time.Unix(o.Time, 0)
	until := from
	if !k.From.IsZero() {
		from = time.Unix(min(o.Time, k.From.Unix()), 0)
		until = time.Unix(max(o.Time, k.Until.Unix()), 0)
	}
	switch {
	case !k.From.IsZero() && o.Era != k.era:
		return errors.New("the command asks for the log of a second cluster: if another restore has just run, try again")
	case until.Sub(from) > k.Span || from.IsZero():
		return fmt.Errorf("the command asks for over %v of the log: if the cell stored no snapshot for that long, raise --span", k.Span)
	}
	k.era = o.Era
	k.From = from
	k.Until = until
	return nil
}
