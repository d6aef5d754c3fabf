package session

// This file is how a session changes its keys: the handshake again, riding on a knock.
//
//	source                                                     intake
//	knock: the keys' check, a one-time X-Wing key, signed ──▶  saves new keys beside the present ones
//	saves the new keys, and uses them                     ◀──  answers on the knock's own blocks
//	any packet under the new keys                         ──▶  uses them too
//
// Each end keeps the old key for what is still on its way, and then erases it. The intake answers if the
// source asks, which it does hourly, or if their keys differ, as after a restore from a backup.
//
// Nothing in this rests on the old keys, so it also mends a session whose keys were stolen. Only
// the holder of a handshake key that the root certifies now can read the knock. Only the source can sign
// it, with a key of which the intake has just the public half.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"slices"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/limits"
)

const (
	// rekeyGrace is how long a change waits for a slot that would be cover. Then it takes one from an upload.
	rekeyGrace = 10 * time.Minute

	knockContext = "wick 1 knock"
	rekeyContext = "wick 1 rekey"
)

// A lapsingKey opens packets that were sealed before the last change.
type lapsingKey struct {
	key   *key      // nil once it is erased
	until time.Time // zero while the other end may still be using it
}

func (l *lapsingKey) erase() {
	clear(l.key[:])
	*l = lapsingKey{}
}

// randomKeys stand in for revoked ones. Nobody has them, so nothing opens, and the ends' checks differ.
func randomKeys() (k keys) {
	rand.Read(k.forward[:])
	rand.Read(k.reply[:])
	return k
}

// signed returns what the source signs of a knock. It includes the bond, a secret that only the two ends have,
// so that a quantum computer which could forge the signature is not enough. It includes the count of
// revocations, so that a knock from before one is void.
func (h *Hello) signed(bond *key, revocations uint32) []byte {
	b := slices.Concat([]byte(knockContext), h.ID[:], bond[:], h.secret[:], h.check[:], h.offer)
	b = wire.AppendFlags(b, h.rekey)
	return wire.AppendUints(b, uint64(revocations), uint64(h.life), uint64(h.serial))
}

func rekeyInfo(secret, bond *key) []byte {
	return slices.Concat([]byte(rekeyContext), secret[:], bond[:])
}

// sourceKeys is the source's part.
type sourceKeys struct {
	signer      [ed25519.SeedSize]byte
	revocations uint32    // the most that any view has shown
	revoked     bool      // by the last of those, and it has no new keys yet
	madeAt      time.Time // of the present keys

	// These are not saved.
	offer      [32]byte // the seed of the one-time key that hellos and knocks carry, until it is answered
	serial     uint32   // of that offer, in this life
	dueAt      time.Time
	retryAt    time.Time
	previous   []lapsingKey // the oldest first
	rolledBack bool         // the view is from before a revocation
}

// saveSecrets puts all that must outlive a restart in the next batch.
func (s *Source) saveSecrets() {
	k := &s.rekey
	secrets := s.keys.append(slices.Concat(s.id[:], k.signer[:]))
	secrets = wire.AppendFlags(append(secrets, s.bond[:]...), k.revoked)
	secrets = wire.AppendUints(secrets, uint64(k.revocations), uint64(max(k.madeAt.Unix(), 0)))
	s.changes = append(s.changes, Change{Key: keySecrets, Value: secrets})
	s.dirty = true
}

// restoreSecrets reads what saveSecrets saved.
func (s *Source) restoreSecrets(now time.Time, r *wire.Reader) {
	k := &s.rekey
	r.Fill(s.id[:])
	r.Fill(k.signer[:])
	s.keys.parse(r)
	r.Fill(s.bond[:])
	r.Flags(&k.revoked)
	k.revocations = r.Uint32()
	k.madeAt = time.Unix(int64(r.Max(maxPacketNumber)), 0)
	s.drawOffer()
	// A clock that has been set either way only brings the change forward.
	age := min(now.Sub(k.madeAt).Abs(), limits.RekeyEvery)
	k.dueAt = now.Add(limits.RekeyEvery - age)
	if k.revoked {
		k.dueAt = now
	}
}

// drawOffer replaces what hellos and knocks carry, so that no answer to an earlier one can be opened.
func (s *Source) drawOffer() {
	rand.Read(s.secret[:])
	rand.Read(s.rekey.offer[:])
	s.rekey.serial++
}

func (k *sourceKeys) offerKey() hpke.PrivateKey {
	offer, _ := hpke.MLKEM768X25519().NewPrivateKey(k.offer[:]) // any seed of that size will do
	return offer
}

// useKeys takes the keys of a welcome, or of a change.
func (s *Source) useKeys(now time.Time, fresh keys) {
	s.keys = fresh
	s.rekey.madeAt = now
	s.rekey.dueAt = now.Add(limits.RekeyEvery)
	s.drawOffer()
	s.saveSecrets()
}

// signKnock fills in the part of a knock that can lead to new keys.
func (s *Source) signKnock(now time.Time, h *Hello) {
	k := &s.rekey
	h.check = s.keys.check()
	h.offer = k.offerKey().PublicKey().Bytes()
	h.serial = k.serial
	h.rekey = !now.Before(k.dueAt)
	if h.rekey {
		k.retryAt = now.Add(s.Stretch(limits.ProbeEvery))
	}
	h.signature = ed25519.Sign(ed25519.NewKeyFromSeed(k.signer[:]), h.signed(&s.bond, k.revocations))
}

// rekeyDue reports whether to knock for new keys, which have been due for at least so long.
func (s *Source) rekeyDue(now time.Time, overdue time.Duration) bool {
	k := &s.rekey
	if s.cause != Running || !s.Established() {
		return false
	}
	return now.Sub(k.dueAt) >= overdue && !now.Before(k.retryAt)
}

// rekeyed takes the answer to a knock.
func (s *Source) rekeyed(now time.Time, enc, sealed []byte) error {
	fresh, _, err := decapsulate(s.rekey.offerKey(), enc, rekeyInfo(&s.secret, &s.bond))
	if err != nil {
		return err
	}
	var differed bool
	r := fresh.reply.open(kindRekey, sealed)
	r.Flags(&differed)
	if r.Err() != nil {
		return ErrForged // or a copy of an answer that has been taken
	}
	s.rekey.letLapse(now) // the intake has seen the knock, and so uses no earlier key than that did
	old := s.keys.reply
	s.rekey.previous = append(s.rekey.previous, lapsingKey{key: &old})
	s.rekey.revoked = false
	s.useKeys(now, fresh)
	if differed {
		// The intake could read nothing of late, and has no blocks.
		s.supplier.Renew()
		s.startOver()
		s.control.left = 0
	}
	return nil
}

// openReply opens a reply under the present key, or an earlier one that has not lapsed.
func (s *Source) openReply(now time.Time, sealed []byte) (*body, error) {
	p, err := parseBody(s.keys.reply.open(kindReply, sealed), true)
	if err == nil {
		s.rekey.letLapse(now)
		return p, nil
	}
	for _, previous := range s.rekey.previous {
		p, err = parseBody(previous.key.open(kindReply, sealed), true)
		if err == nil {
			break
		}
	}
	return p, err
}

// letLapse notes that the intake no longer seals anything with the earlier keys.
func (k *sourceKeys) letLapse(now time.Time) {
	for i := range k.previous {
		k.previous[i].until = when.Earliest(k.previous[i].until, now.Add(limits.LongestWay))
	}
}

func (k *sourceKeys) eraseLapsed(now time.Time) {
	for len(k.previous) > 0 && when.Due(k.previous[0].until, now) {
		k.previous[0].erase()
		k.previous = k.previous[1:]
	}
}

// SetServiceKey takes what the view says of the service's keys: how often its root has revoked them,
// and the handshake key that it has certified for the session's cell, or nil if no node is working.
func (s *Source) SetServiceKey(now time.Time, revocations uint32, handshake *[32]byte) {
	k := &s.rekey
	k.rolledBack = revocations < k.revocations
	if k.rolledBack {
		return
	}
	if revocations > k.revocations {
		k.revocations = revocations
		s.revoke(now)
	}
	if handshake == nil {
		return
	}
	if s.service == nil {
		s.control.at = time.Time{} // the hellos so far could not be sent
	}
	s.service = handshakeKey(*handshake)
}

// Revocations returns the most that any view has shown.
func (s *Source) Revocations() uint32 { return s.rekey.revocations }

// revoke drops every key that a thief may have. It does not wait for new ones: a thief could keep those from coming.
func (s *Source) revoke(now time.Time) {
	s.service = nil
	if !s.Welcomed() {
		s.startHandshake()
		return
	}
	s.rekey.revoked = true
	s.keys = randomKeys()
	s.rekey.previous = nil
	spread := time.Duration(s.rand.Int64N(int64(limits.RefillSpread))) // all sources hear at once
	s.rekey.dueAt = now.Add(spread)
	s.newest = 0 // a thief could have set it beyond reach
	s.receipts = 0
	s.control.left = 0
	s.askedAt = time.Time{}
	s.drawOffer()
	s.saveSecrets()
}

// intakeKeys is the intake's part. All of it is saved, but for when the previous key lapses.
type intakeKeys struct {
	signer      [ed25519.PublicKeySize]byte // the source's
	revocations uint32                      // the root's count when the present keys were made
	answered    uint64                      // the life and the serial of the last offer that was answered
	next        *nextKeys                   // until the source has shown that it has them
	previous    lapsingKey
}

type nextKeys struct {
	keys
	enc []byte // from which the source makes them
}

func (k *intakeKeys) append(b []byte) []byte {
	b = wire.AppendUints(append(b, k.signer[:]...), uint64(k.revocations), k.answered)
	b = wire.AppendFlags(b, k.next != nil, k.previous.key != nil)
	if k.next != nil {
		b = append(k.next.keys.append(b), k.next.enc...)
	}
	if k.previous.key != nil {
		b = append(b, k.previous.key[:]...)
	}
	return b
}

func (k *intakeKeys) parse(now time.Time, r *wire.Reader) {
	var hasNext, hasPrevious bool
	r.Fill(k.signer[:])
	k.revocations = r.Uint32()
	k.answered = r.Max(1<<64 - 1)
	r.Flags(&hasNext, &hasPrevious)
	if hasNext {
		k.next = new(nextKeys)
		k.next.keys.parse(r)
		k.next.enc = bytes.Clone(r.Bytes(welcomeEncSize))
	}
	if hasPrevious {
		k.previous = lapsingKey{key: new(key), until: now.Add(limits.LongestWay)}
		r.Fill(k.previous.key[:])
	}
}

// revoke drops the session's keys, and all that a thief could have planted with them: blocks that
// lead to the thief, and a life that the source would never reach. The session waits for a knock.
func (s *Intake) revoke() {
	s.keys = randomKeys()
	s.rekey = intakeKeys{signer: s.rekey.signer, revocations: s.config.Revocations}
	s.beginLife(0)
	s.saveSecrets()
}

// knocked takes a knock on a session that is confirmed.
func (s *Intake) knocked(now time.Time, h *Hello) {
	k := &s.rekey
	// Most knocks only ask whether the session exists, and silence says that it does.
	if h.check == s.keys.check() && !h.rekey && h.life >= s.life {
		return
	}
	if !ed25519.Verify(k.signer[:], h.signed(&s.bond, k.revocations), h.signature) {
		return
	}
	if k.next != nil && h.check == k.next.check() {
		s.useNextKeys(now)
	}
	// Offers are ordered by life and serial, so a replay of an old knock cannot displace the newest keys.
	differ := h.check != s.keys.check()
	offer := uint64(h.life)<<32 | uint64(h.serial)
	switch {
	case h.life < s.life:
		s.answerKnock(h.verdict(Superseded, Puzzle{}))
	case !differ && (!h.rekey || s.cause != Running): // a session that is over keeps the keys of its last reply
	case offer > k.answered:
		fresh, _, enc, err := encapsulate(h.offer, rekeyInfo(&h.secret, &s.bond))
		if err != nil {
			return
		}
		if h.life > s.life {
			s.beginLife(h.life)
		}
		k.next = &nextKeys{fresh, enc}
		k.answered = offer
		s.saveSecrets()
		s.offerNextKeys(h, differ)
	case offer == k.answered && k.next != nil:
		s.offerNextKeys(h, differ) // the same answer, since the source may yet get the first
	}
}

func (s *Intake) offerNextKeys(h *Hello, differ bool) {
	next := s.rekey.next
	seal := func() []byte { return next.reply.seal(kindRekey, s.id, next.enc, wire.AppendFlags(nil, differ)) }
	s.answerKnock(answer(s.id, h.life, &h.supply, seal))
}

// answerKnock has replies wait for a save, which shows that this node still owns the session.
func (s *Intake) answerKnock(replies []Reply) {
	s.replies = append(s.replies, replies...)
	s.dirty = true
}

// useNextKeys follows a source that has shown that it has them.
func (s *Intake) useNextKeys(now time.Time) {
	old := s.keys.forward
	s.keys = s.rekey.next.keys
	s.rekey.next = nil
	s.rekey.previous = lapsingKey{key: &old, until: now.Add(limits.LongestWay)}
	s.saveSecrets()
}

// openForward opens a source's packet under the present key, the next or the last.
func (s *Intake) openForward(now time.Time, sealed []byte, room *scratch) (*body, error) {
	k := &s.rekey
	p, err := room.openForward(&s.keys.forward, sealed)
	if err != nil && k.next != nil {
		p, err = room.openForward(&k.next.forward, sealed)
		if err == nil {
			s.useNextKeys(now)
		}
	}
	if err != nil && k.previous.key != nil {
		return room.openForward(k.previous.key, sealed)
	}
	return p, err
}
