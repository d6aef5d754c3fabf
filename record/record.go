package main

// The record: all that the judge knows. It is also written out as JSON lines.

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// An Event is one request with its answer, one look at a source's screen, or one fault.
type Event struct {
	T0, T  float64  // when it began and ended, in seconds
	Kind   string   // source, view, editor, fault, exit, mark
	Op     string   `json:",omitempty"`
	Src    string   `json:",omitempty"` // whose conversation it is about
	Conv   string   `json:",omitempty"`
	Device int      `json:",omitempty"`
	Who    string   `json:",omitempty"` // the editor
	Node   string   `json:",omitempty"`
	Arg    string   `json:",omitempty"`
	Toks   []string `json:",omitempty"` // a token is the first word of a message, or a document's name
	Sums   []string `json:",omitempty"`
	Pos    []int    `json:",omitempty"`
	Shown  int      `json:",omitempty"` // with partOfAPage, the position from which no entry was unavailable; of a trick, what it may cost
	Status int      `json:",omitempty"` // of HTTP, or of a process; 0 with Err if there was no answer
	Err    string   `json:",omitempty"`
	Final  bool     `json:",omitempty"` // the faults are over, and nothing is changing
	View   *View    `json:",omitempty"`
	Thread *Thread  `json:",omitempty"`
	List   *List    `json:",omitempty"`
	Lines  []Line   `json:",omitempty"`
}

// A View is a source's screen.
type View struct {
	Title, Tone     string
	ID              string `json:",omitempty"` // by which editors know the conversation
	Over, NoHistory bool   `json:",omitempty"`
	Gone            bool   `json:",omitempty"` // the newsroom has no conversation under the codename
	Restored        bool   `json:",omitempty"` // it tells of a restore
	Earlier         bool   `json:",omitempty"` // the program is of the earlier release
	Gap             string `json:",omitempty"`
	// Alarms are the notices that something is wrong with an entry, and Warnings those about who reads.
	Alarms, Warnings []string `json:",omitempty"`
	Items            []Item
}

// An Item is a message or a document on it.
type Item struct {
	Tok, Sum, State string `json:",omitempty"`
	Resend          string `json:",omitempty"` // the key by which it can be sent again
	Key             string `json:",omitempty"` // of a document that can be cancelled
	Mine, Doc       bool   `json:",omitempty"`
	Former          bool   `json:",omitempty"` // it is shown only on request
}

// partOfAPage is the Arg of a look at a conversation that was told of unavailable entries. It leaves the news unread if, and only if, some is among those.
const partOfAPage = "part of a page"

// The states of an item.
const (
	saved         = "saved"
	waiting       = "waiting"
	perhaps       = "may not have arrived"
	notDelivered  = "not delivered"
	gone          = "no longer has this"
	cancelled     = "cancelled"
	cancelledLate = "cancelled late"
	refused       = "refused"
)

// A Row is what the desk says of a conversation as a whole.
type Row struct {
	ID, Assignee              string
	Length, Unread, Documents int
	Labels, Editors           []string
	Spam, Aside, Void         bool
	Restored                  *struct{ Length int } `json:",omitempty"`
}

// A Thread is a whole conversation, as the desk gave it.
type Thread struct {
	Row
	Entries []Entry
}

type Entry struct {
	Kind, Tok, Sum, State, Author string `json:",omitempty"` // State is a delivery or a verdict
	Seal, Order                   string `json:",omitempty"` // from an editors' program
	Pos, Size, Saved              int
	Deleted, Sealed               bool `json:",omitempty"`
}

// unopened is the Seal of a sealed entry, as a desk itself gives it.
const unopened = "unopened"

// closed reports that the reader had no key to the entry.
func (e Entry) closed() bool { return e.Seal == "no_key" || e.Seal == unopened }

// A List is all the pages of a view or a search, or the counts beside the inbox.
type List struct {
	Rows   []Row
	Pages  int
	Warned bool           // it said incomplete or silent
	Silent []int          `json:",omitempty"` // the cells that its pages called so
	Counts map[string]int `json:",omitempty"`
}

// A Line is one of the audit log.
type Line struct {
	Editor, Action, Detail, Outcome, Reason string
	Conversations                           []string
}

var (
	origin = time.Now()
	record struct {
		sync.Mutex
		events []*Event
		file   *bufio.Writer
	}
)

func now() float64 { return float64(time.Now().UnixNano()-origin.UnixNano()) / 1e9 }

// note ends an event, and adds it to the record.
func note(e Event) *Event {
	if e.T == 0 {
		e.T = now()
	}
	if e.T0 == 0 {
		e.T0 = e.T
	}
	line, _ := json.Marshal(e)
	record.Lock()
	defer record.Unlock()
	record.events = append(record.events, &e)
	record.file.Write(append(line, '\n'))
	if e.Kind == "fault" || e.Kind == "mark" || e.Kind == "trick" || e.Kind == "seizure" {
		record.file.Flush()
	}
	return &e
}

func recorded() []*Event {
	record.Lock()
	defer record.Unlock()
	record.file.Flush()
	return slices.Clone(record.events)
}

func readRecord(path string) (events []*Event) {
	file, err := os.Open(path)
	must(err)
	for d := json.NewDecoder(file); d.More(); {
		e := new(Event)
		if d.Decode(e) != nil {
			break // it was cut short
		}
		events = append(events, e)
	}
	return events
}

// marker is in every message and name, so that it can be looked for on disks.
const marker = "heliotrope"

var vocabulary = strings.Fields("ledger invoice Peña transfer minutes board offshore permit bribe audit vendor tender night shift memo <b> & \"quoted\" 50% naïve")

// message returns a text that begins with a token.
func message(r *rand.Rand, tok string) string {
	size := 20 + r.IntN(300)
	if r.IntN(20) == 0 {
		size = 2000 + r.IntN(37900)
	}
	text := []byte(tok + " " + marker)
	for len(text) < size {
		text = append(append(text, ' '), pick(r, vocabulary)...)
	}
	return string(text)
}

// token makes one of a kind: m for a source's message, d for a document, r for a reply, n for a note.
func token(r *rand.Rand, src string, kind byte, n int) string {
	return fmt.Sprintf("%s%c%03dq%05d", src, kind, n, r.IntN(100000))
}

func tokenOf(text string) string {
	return text[:strings.IndexAny(text+" ", " -")]
}

// kindOf returns a token's kind and source, or 0 if it is none.
func kindOf(tok string) (kind byte, src string) {
	if len(tok) < 13 || tok[len(tok)-6] != 'q' {
		return 0, ""
	}
	return tok[3], tok[:3]
}

func sum(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text)))[:12] }

// content is a document's bytes, which follow from its token.
type content struct{ cipher.Block }

func contentOf(tok string) content {
	key := sha256.Sum256([]byte(tok))
	block, _ := aes.NewCipher(key[:])
	return content{block}
}

func (c content) Close() error { return nil }

func (c content) ReadAt(p []byte, at int64) (int, error) {
	var iv, skip [16]byte
	binary.BigEndian.PutUint64(iv[8:], uint64(at/16))
	stream := cipher.NewCTR(c.Block, iv[:])
	stream.XORKeyStream(skip[:at%16], skip[:at%16])
	clear(p)
	stream.XORKeyStream(p, p)
	return len(p), nil
}

func hashOf(r io.Reader) (string, error) {
	h := sha256.New()
	_, err := io.Copy(h, r)
	return fmt.Sprintf("%x", h.Sum(nil))[:12], err
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func sleep(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

// within reports whether something comes true in so many seconds.
func within(seconds float64, fn func() bool) bool {
	for end := now() + seconds; !fn(); sleep(0.5) {
		if now() > end {
			return false
		}
	}
	return true
}

// must ends a run that cannot be set up. That is no verdict on the promises.
func must(err error) {
	if err != nil {
		fmt.Println("the recorder cannot go on:", err)
		if record.file != nil {
			recorded()
		}
		os.Exit(2)
	}
}
