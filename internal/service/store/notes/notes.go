// Package notes keeps a cell's absence notes in its archives, so that a majority of its nodes can start without the rest.
//
// A *book* is a folder of empty objects, which are never changed or deleted. A *note* says that the cell may have committed without
// some node. A *claim* reserves a *block* of raft's terms. A leader notes and then lists the claims, and a start claims and then
// lists the notes, so one of them always sees the other. A note goes to any of the book's archives, and so a start needs them all.
//
// It needs no conditional write. journal/absence-notes.md has the reasons, and model/notes_test.go searches the rules.
package notes

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/wick/internal/service/store/archivelog"
)

const (
	// A term is a count of claims, a random draw, and a count of elections. The draw keeps two books from giving out one block.
	// Elections that overflow into it only have the leader open a new book.
	claimBits    = 20
	drawBits     = 16
	electionBits = 16
	// MaxTerm is later than any.
	MaxTerm = 1 << (claimBits + drawBits + electionBits + 1)

	// Patience is how long an archive has for one request. A note and a probe have the same, so an archive that passes one will do for the other.
	Patience = 5 * time.Second

	root        = "log/notes/"
	noteLayout  = "without-%016x"
	claimLayout = "claim-%016x-%016x"
)

var (
	// ErrFenced means that the book's highest claim is not that of the caller's block.
	ErrFenced = errors.New("another node has claimed later terms")
	errNoBook = errors.New("it does not have the cell's notes")
)

// A Block is the first of a run of terms.
type Block uint64

// BlockOf returns the block that a term is in.
func BlockOf(term uint64) Block { return Block(term >> electionBits << electionBits) }

// Ordinal returns a smaller number for a term, which keeps the order of those that a cell has led.
func Ordinal(term uint64) uint64 {
	const aBlock = 1 << 20 // the first block's terms may be from before there were blocks
	if claims := term >> (drawBits + electionBits); claims > 0 {
		return claims*aBlock + term - uint64(BlockOf(term))
	}
	return term
}

// Next draws a block that is later than b.
func (b Block) Next() Block {
	count := b>>(drawBits+electionBits) + 1
	return (count<<drawBits | mathrand.N[Block](1<<drawBits)) << electionBits
}

// Places has a bit for each archive, by its place in the cell's settings.
type Places uint64

// A Book says where some notes are. The zero Book is nowhere.
type Book struct {
	Secret string // names its folder, and authenticates its objects
	In     Places
}

func (b Book) tag(text string) string {
	h := hmac.New(sha256.New, []byte(b.Secret))
	h.Write([]byte(text))
	return fmt.Sprintf("%x", h.Sum(nil)[:16])
}

func (b Book) folder() string { return root + b.tag("folder") + "/" }

func (b Book) name(stem string) string { return b.folder() + stem + "." + b.tag(stem) }

// A listing is what one archive has of a book.
type listing struct {
	claims []Block // in order
	absent []uint64
}

func (b Book) list(ctx context.Context, in archivelog.Archive) (l listing, _ error) {
	names, err := in.List(ctx, b.folder(), "")
	if err != nil {
		return l, err
	}
	for _, name := range names {
		stem, _, _ := strings.Cut(strings.TrimPrefix(name, b.folder()), ".")
		if !hmac.Equal([]byte(name), []byte(b.name(stem))) {
			continue
		}
		var number, draw uint64
		if _, err := fmt.Sscanf(stem, noteLayout, &number); err == nil {
			l.absent = append(l.absent, number)
		} else if _, err := fmt.Sscanf(stem, claimLayout, &number, &draw); err == nil {
			l.claims = append(l.claims, Block(number))
		}
	}
	if len(l.claims) == 0 { // a book begins with a claim
		return l, errNoBook
	}
	slices.Sort(l.claims)
	return l, nil
}

func (l listing) highest() Block { return l.claims[len(l.claims)-1] }

func (b Book) putClaim(ctx context.Context, in archivelog.Archive, block Block) error {
	return in.Put(ctx, b.name(fmt.Sprintf(claimLayout, uint64(block), mathrand.Uint64())), nil)
}

// timed limits each request to Patience.
type timed struct{ archivelog.Archive }

func (t timed) Put(ctx context.Context, name string, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	return t.Archive.Put(ctx, name, body)
}

func (t timed) Get(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	return t.Archive.Get(ctx, name)
}

func (t timed) List(ctx context.Context, folder, after string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	return t.Archive.List(ctx, folder, after)
}

// Archives are a cell's, in the order of its settings.
type Archives []archivelog.Archive

func (as Archives) all() Places { return 1<<len(as) - 1 }

// each calls do for some archives, side by side, and returns those in which it succeeded. It fails unless those are all.
func (as Archives) each(ctx context.Context, places Places, do func(context.Context, Places, archivelog.Archive) error) (done Places, err error) {
	if places == 0 || places&^as.all() != 0 {
		err = errors.New("this node's settings lack an archive that has the cell's notes")
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for i, in := range as {
		place := Places(1) << i
		if places&place == 0 {
			continue
		}
		asking.Go(func() {
			failure := do(ctx, place, timed{in})
			mu.Lock()
			defer mu.Unlock()
			if failure != nil {
				err = errors.Join(err, fmt.Errorf("%v: %w", in, failure))
				return
			}
			done |= place
		})
	}
	asking.Wait()
	return done, err
}

// A Probe is an object that one node puts, and the others look for, so that a book is opened only where all can reach it.
type Probe struct {
	Cell uint8
	Text string
}

func (p Probe) name() string { return fmt.Sprint(root, "probes/", p.Cell) }

// Put returns the archives that take a probe.
func (as Archives) Put(ctx context.Context, p Probe) Places {
	taken, _ := as.each(ctx, as.all(), func(ctx context.Context, _ Places, in archivelog.Archive) error {
		return in.Put(ctx, p.name(), []byte(p.Text))
	})
	return taken
}

// Find returns those of some archives that give a probe back.
func (as Archives) Find(ctx context.Context, p Probe, places Places) Places {
	found, _ := as.each(ctx, places, func(ctx context.Context, _ Places, in archivelog.Archive) error {
		if text, err := in.Get(ctx, p.name()); err != nil || string(text) != p.Text {
			return errNoBook
		}
		return nil
	})
	return found
}

// Open begins a book, for the leader of a term, in those of some archives that take it.
func (as Archives) Open(ctx context.Context, places Places, term uint64) Book {
	b := Book{Secret: rand.Text()}
	b.In, _ = as.each(ctx, places, func(ctx context.Context, _ Places, in archivelog.Archive) error {
		if err := b.putClaim(ctx, in, BlockOf(term)); err != nil {
			return err
		}
		_, err := b.list(ctx, in)
		return err
	})
	return b
}

// Note records that the leader of a term goes on without a node. It may do so only if this succeeds, which takes one archive.
// Otherwise fenced has those in which the leader could go on once it had made a claim.
func (as Archives) Note(ctx context.Context, b Book, term, absent uint64) (fenced Places, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	held, err := as.each(ctx, b.In, func(ctx context.Context, place Places, in archivelog.Archive) error {
		if err := in.Put(ctx, b.name(fmt.Sprintf(noteLayout, absent)), nil); err != nil {
			return err
		}
		l, err := b.list(ctx, in)
		if err != nil {
			return err
		}
		if l.highest() != BlockOf(term) {
			mu.Lock()
			defer mu.Unlock()
			fenced |= place
			return ErrFenced
		}
		cancel()
		return nil
	})
	if held != 0 {
		return 0, nil
	}
	return fenced, err
}

// Contents are what all of a book's archives have.
type Contents struct {
	Absent  []uint64
	Highest Block
	Agreed  bool // every archive has that claim, and no other as high
	claims  int  // the fewest in any archive
}

// Read fails unless every archive of the book gives it.
func (as Archives) Read(ctx context.Context, b Book) (c Contents, err error) {
	var mu sync.Mutex
	var listings []listing
	_, err = as.each(ctx, b.In, func(ctx context.Context, _ Places, in archivelog.Archive) error {
		l, err := b.list(ctx, in)
		mu.Lock()
		defer mu.Unlock()
		listings = append(listings, l)
		return err
	})
	if err != nil {
		return c, err
	}
	c.claims = len(listings[0].claims)
	for _, l := range listings {
		c.Absent = append(c.Absent, l.absent...)
		c.Highest = max(c.Highest, l.highest())
		c.claims = min(c.claims, len(l.claims))
	}
	c.Agreed = !slices.ContainsFunc(listings, func(l listing) bool { return slices.Index(l.claims, c.Highest) != len(l.claims)-1 })
	return c, nil
}

// Claim reserves a block that is later than a term and than every claim. Once it returns, no leader of an earlier block
// can go on without a node that the contents do not name.
func (as Archives) Claim(ctx context.Context, b Book, term uint64) (Contents, error) {
	before, err := as.Read(ctx, b)
	if err != nil {
		return Contents{}, err
	}
	block := max(before.Highest, BlockOf(term)).Next()
	if block >= MaxTerm/2 {
		return Contents{}, errors.New("the cell has used up its claims: restore it")
	}
	_, err = as.each(ctx, b.In, func(ctx context.Context, _ Places, in archivelog.Archive) error { return b.putClaim(ctx, in, block) })
	if err != nil {
		return Contents{}, err
	}
	after, err := as.Read(ctx, b)
	switch {
	case err != nil:
		return Contents{}, err
	case after.claims <= before.claims: // an archive was emptied meanwhile
		return Contents{}, errNoBook
	case after.Highest != block || !after.Agreed:
		return Contents{}, ErrFenced
	}
	return after, nil
}
