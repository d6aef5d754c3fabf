package sealing

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"slices"
)

// Why an editor's program cannot seal. A source always can.
var (
	ErrNoList          = errors.New("the newsroom's key list has expired or has not arrived: have the administrator who enrols editors start their program")
	ErrNoSource        = errors.New("this source's key has not arrived, or is sealed to a key that you do not have: wait for the source, or ask a colleague for the team's earlier keys")
	ErrNotAdmitted     = errors.New("your key is not among those that have this conversation: ask an editor who has it to add you, or if there is none, ask the safe")
	ErrAudienceMissing = errors.New("a change of who may read this conversation is missing: set who may read it again before you write")
)

// ErrBadEntry means that an entry is not plain, has a text of the wrong length, or is of a kind that the role does not write.
var ErrBadEntry = errors.New("that entry cannot be sealed: check its kind and its length")

// Sealed is an entry as it is to be sent, with what its readers will find in it.
type Sealed struct {
	Entry  Entry
	Letter Letter
}

// Seal signs and encrypts some plain entries, each of which follows the one before. It changes nothing, so a batch that
// the desk refuses needs no undoing. Once the desk has them, give each Letter to [Thread.Take].
//
// To move a conversation to another team, the safe sets Team and then seals an audience entry.
func (th *Thread) Seal(t *Trust, plain ...Entry) ([]Sealed, error) {
	th = th.With(th.State)
	sealed := make([]Sealed, len(plain))
	for i, e := range plain {
		if i > 0 {
			th.Take(t, sealed[i-1].Letter)
		}
		l, err := th.draft(t, e)
		if err != nil {
			return nil, err
		}
		sealed[i], err = th.seal(t, e, l)
		if err != nil {
			return nil, err
		}
	}
	return sealed, nil
}

// draft returns all that an entry is to say, or why this program may not write it.
func (th *Thread) draft(t *Trust, e Entry) (l Letter, err error) {
	switch {
	case e.Format != FormatPlain || e.ID == 0 || !fits(e.Kind, len(e.Body)) || !th.role.writes(e.Kind):
		return l, ErrBadEntry
	case th.role == Source:
		th.Fixed = th.Fixed || e.Kind != KindIntroduction
	case !t.InDate():
		return l, ErrNoList
	case th.Source == Identity{} && e.Kind == KindReply:
		return l, ErrNoSource
	case th.role == Editor && !th.Admits(t, th.me.identity):
		return l, ErrNotAdmitted
	case th.AudienceMissing() && e.Kind != KindAudience:
		return l, ErrAudienceMissing
	}
	l = Letter{kind: e.Kind, travelled: e.TravelsAs(), format: FormatSealed}
	l.Anchor = th.anchor()
	switch {
	case l.Anchor == Fingerprint{}:
		l.origin = unkeyed
		l.Anchor = th.standIn
	case th.role == Source && th.BeganSealed:
		l.origin = beganSealed
	}
	l.Verdict = Verified
	l.Text = e.Body
	l.Signer = th.me.identity
	l.Name = l.nameFor(e.ID)
	l.Parents = th.Parents(e.Kind)
	l.Team = th.Team
	l.Serial = th.Audience.Serial
	if e.Kind == KindAudience {
		l.Serial = th.nextSerial()
	} else {
		l.Under = th.Audience.Digest()
	}
	return l, nil
}

func (r Role) writes(kind Kind) bool {
	if r == Recovery {
		return kind == KindAudience || kind == KindShare
	}
	return kind.FromSource() == (r == Source)
}

func reachesSource(kind Kind) bool {
	return kind == KindMessage || kind == KindDocument || kind == KindReply || kind == KindAudience
}

func (th *Thread) anchor() Fingerprint {
	if th.role == Source {
		return th.me.identity.Fingerprint()
	}
	return th.Anchor
}

func (th *Thread) seal(t *Trust, e Entry, l Letter) (Sealed, error) {
	info := labelled("entry", t.Address[:])
	recipients := th.recipients(t, e.Kind)
	if th.only != nil {
		recipients = []PublicKey{t.Recovery.Key()}
		for _, editor := range th.only {
			recipients = append(recipients, editor.Key())
		}
	}
	v, key, err := th.contexts.address(info, l.Team, recipients)
	if err != nil {
		return Sealed{}, err
	}
	switch {
	case !reachesSource(e.Kind):
	case th.role == Source:
		v.sourceWrap = box(th.me.ownKey(v.salt), nil, key)
	case th.Source != Identity{}:
		c, err := th.contexts.sender(th.Source.Key(), info)
		if err != nil {
			return Sealed{}, err
		}
		v.sourceWrap = slices.Concat(c.enc, box(c.secret(v.salt), nil, key))
	}
	bound := slices.Concat(outer(e), v.header)
	inner := l.inner()
	signature := ed25519.Sign(th.me.sign, slices.Concat(info, bound, inner))
	v.boxed = box(key, bound, pad(append(inner, signature...)))
	e.Format = FormatSealed
	e.Body = v.encode()
	l.describe(v)
	l.Key = EntryKey(key)
	return Sealed{e, l}, nil
}

// ownKey wraps the key of a source's own entry, which so costs it no X25519.
func (k *Keys) ownKey(salt Salt) []byte { return k.seed.derive("own " + string(salt[:])) }

// address draws a salt, and returns an envelope with its header, and the key that the header gives each recipient.
func (cs *contexts) address(info []byte, team uint16, keys []PublicKey) (v envelope, key []byte, err error) {
	v.team = team
	rand.Read(v.salt[:])
	v.header = slices.Concat(order.AppendUint16(nil, team), v.salt[:], []byte{byte(len(keys))})
	for i, public := range keys {
		c, err := cs.sender(public, info)
		if err != nil {
			return v, nil, err
		}
		to := recipient{id: public.ID(), enc: c.enc}
		if i == 0 {
			key = c.secret(v.salt)
		} else {
			to.wrap = box(c.secret(v.salt), nil, key)
		}
		v.recipients = append(v.recipients, to)
		v.header = slices.Concat(v.header, to.id[:], to.enc, to.wrap)
	}
	return v, key, nil
}

// A Storer encrypts the plain entries that a desk had before the newsroom sealed. Until it is dropped it can open
// them too. It is safe for concurrent use, and the zero value is ready.
type Storer struct{ contexts contexts }

// Store returns the body, of [FormatStored], that takes the place of a plain entry's. That binds the entry's ID, so
// give it any new ID first. If the conversation is restricted, only the recovery key and those of named who are in the list can open it.
func (s *Storer) Store(t *Trust, restricted bool, named []Identity, e Entry) ([]byte, error) {
	switch {
	case !t.InDate():
		return nil, ErrNoList
	case e.Format != FormatPlain || e.Kind > KindNote || !fits(e.Kind, len(e.Body)):
		return nil, ErrBadEntry
	}
	var state State
	if restricted {
		present := slices.DeleteFunc(slices.Clone(named), func(editor Identity) bool { return !state.Admits(t, editor) })
		state.Audience.Named = append(present[:min(len(present), MaxNamed)], t.Recovery)
	}
	v, key, err := s.contexts.address(labelled("stored", t.Address[:]), 0, state.recipients(t, e.Kind))
	if err != nil {
		return nil, err
	}
	v.boxed = box(key, slices.Concat(outer(e), v.header), pad(appendText(nil, e.Body)))
	return v.encode(), nil
}
