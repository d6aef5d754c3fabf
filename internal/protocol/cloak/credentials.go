package cloak

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/sphinx"
)

const (
	// blocksPerSecret is how many blocks have their keys from one secret. The next secret is its hash, and
	// an old one is erased once its blocks are done with, so a stolen one opens no earlier reply.
	blocksPerSecret    = 256
	blocksPerMilestone = 32 * blocksPerSecret
	// linger is how long a credential outlives the news that its block has gone.
	linger = limits.LongestWay
	// A source that does nothing for longer than longestRest is held up, and its replies may be waiting to be read.
	longestRest = linger / 2
)

// credentials open replies. A block's keys are derived from its number, so all that is kept of
// each is one bit: whether it can still be opened. They live in memory only.
type credentials struct {
	labels     cipher.Block
	secret     [32]byte      // of block low; earlier ones are erased
	low        supply.Number // a multiple of 64
	live       []uint64      // a bit for each number from low
	next       supply.Number
	span       supply.Number // the most from low to next
	milestones []milestone   // after secret, in order

	expiries []expiry         // oldest first
	retiring *supply.Snapshot // what it says is gone loses its credential at retireAt
	expiring supply.Number    // and so do all the blocks below this
	retireAt time.Time
	ranAt    time.Time // retire, last
}

// A milestone is a later secret, kept so that a wide span need not be hashed through for each block.
type milestone struct {
	first  supply.Number // of its blocks
	secret [32]byte
}

// An expiry is when the keys expire on the paths of all the blocks below a number.
type expiry struct {
	below supply.Number
	at    time.Time
}

func newCredentials(secret [32]byte) credentials {
	key := derive(&secret, 'l', 0)
	labels, _ := aes.NewCipher(key[:]) // the key's size is right
	return credentials{labels: labels, span: limits.MaxSpan, secret: derive(&secret, 'e', 0)}
}

// derive is a PRF: its inputs are all of one length, so SHA-256 needs no HMAC around it.
func derive(secret *[32]byte, purpose byte, n supply.Number) [32]byte {
	var in [32 + 1 + 4]byte
	copy(in[:], secret[:])
	in[32] = purpose
	binary.BigEndian.PutUint32(in[33:], uint32(n))
	return sha256.Sum256(in[:])
}

// secretAt returns the secret that block n's keys are derived from.
func (c *credentials) secretAt(n supply.Number) [32]byte {
	at := milestone{c.low - c.low%blocksPerSecret, c.secret}
	for _, m := range c.milestones {
		if m.first <= n {
			at = m
		}
	}
	for n-at.first >= blocksPerSecret {
		at = milestone{at.first + blocksPerSecret, derive(&at.secret, 'e', 0)}
		if at.first%blocksPerMilestone == 0 {
			c.milestones = append(c.milestones, at)
		}
	}
	return at.secret
}

func (c *credentials) seed(n supply.Number) sphinx.Seed {
	secret := c.secretAt(n)
	return derive(&secret, 's', n)
}

// label is n encrypted, so that the gateway sees nothing that the intake saw.
func (c *credentials) label(n supply.Number) (label sphinx.Label) {
	binary.BigEndian.PutUint32(label[:], uint32(n))
	c.labels.Encrypt(label[:], label[:])
	return label
}

// lookup returns the live block that has this label.
func (c *credentials) lookup(label sphinx.Label) (supply.Number, bool) {
	// A true label decrypts to a number and twelve zeros, which a forged one will not.
	c.labels.Decrypt(label[:], label[:])
	n := supply.Number(binary.BigEndian.Uint32(label[:]))
	return n, [12]byte(label[4:]) == [12]byte{} && c.isLive(n)
}

func (c *credentials) isLive(n supply.Number) bool {
	return n >= c.low && n < c.next && c.live[(n-c.low)/64]>>(n%64)&1 == 1
}

func (c *credentials) kill(n supply.Number) { c.live[(n-c.low)/64] &^= 1 << (n % 64) }

// room returns how many more blocks can be issued.
func (c *credentials) room() int {
	return int(min(c.span-(c.next-c.low), supply.MaxNumber-c.next))
}

// issue makes the next count blocks live until at.
func (c *credentials) issue(count int, at time.Time) {
	for range count {
		if c.next%64 == 0 {
			c.addWord()
		}
		c.live[len(c.live)-1] |= 1 << (c.next % 64)
		c.next++
	}
	if last := len(c.expiries) - 1; last >= 0 && !at.After(c.expiries[last].at) {
		c.expiries[last].below = c.next
	} else {
		c.expiries = append(c.expiries, expiry{c.next, at})
	}
}

// addWord makes room for 64 more bits. A plain append would overshoot the span.
func (c *credentials) addWord() {
	if len(c.live) == cap(c.live) {
		c.live = append(make([]uint64, 0, min(2*len(c.live)+1, int(c.span+63)/64)), c.live...)
	}
	c.live = append(c.live, 0)
}

// retire drops the credentials that can open nothing any more. latest is the newest snapshot,
// and past is a time that the authorities say has passed. The source's own time of day has no say
// in it: were that ahead, live credentials would be erased.
func (c *credentials) retire(now time.Time, latest *supply.Snapshot, past time.Time) {
	if heldUp := now.Sub(c.ranAt) - longestRest; heldUp > 0 && c.retiring != nil {
		c.retireAt = c.retireAt.Add(heldUp)
	}
	c.ranAt = now
	if now.Before(c.retireAt) {
		return
	}
	// Retiring takes two turns, linger apart. This turn drops what the last one found to be gone or expired,
	// by when any reply on those blocks has arrived. It then notes what the next is to drop.
	for n := c.low; n < c.next; n++ {
		if n < c.expiring || c.retiring != nil && c.retiring.Gone(n) {
			c.kill(n)
		}
	}
	c.retiring = latest
	c.retireAt = now.Add(linger)
	for len(c.expiries) > 0 && !c.expiries[0].at.After(past) {
		c.expiring = c.expiries[0].below
		c.expiries = c.expiries[1:]
	}

	// Slide the window past the words in which no block is live, and hash the secret forward to match.
	dead := 0
	for dead < int(c.next-c.low)/64 && c.live[dead] == 0 {
		dead++
	}
	low := c.low + supply.Number(64*dead)
	c.secret = c.secretAt(low)
	c.low = low
	c.live = slices.Clone(c.live[dead:])
	c.milestones = slices.DeleteFunc(c.milestones, func(m milestone) bool { return m.first <= low })
}

// size returns the bytes held.
func (c *credentials) size() int {
	const fixed = 640 // this struct, and the cipher's key schedule
	return fixed + 8*cap(c.live) + 32*cap(c.expiries) + 36*cap(c.milestones) + 2*supply.MaxSnapshot
}
