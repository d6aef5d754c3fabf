package sealing

import (
	"crypto/ed25519"
	"slices"
)

// Opened is what a program makes of an entry.
type Opened struct {
	Verdict Verdict
	// Text is nil if the verdict is NoKey or Forged.
	Text []byte
	// Team and Recipients are whom it is sealed to. They are signed only if there is a Signer.
	Team       uint16
	Recipients []KeyID
	// Shared opens it, and goes in a share.
	Shared

	// The rest is set only if the verdict is Verified or Former.
	Signer  Identity
	Anchor  Fingerprint
	Name    Name
	Parents []Name
	Serial  uint32 // of the audience under which it was written, or which it sets
	// Under is the [Audience.Digest] of the one under which it was written. An entry from before the spool's level 7 has none.
	Under Name
	// Applied says that an audience entry has replaced the audience.
	Applied bool
	// BySafe says that it did so as the recovery key's, and so has set the team too.
	BySafe bool
	// Wider says that its writer had not learnt of the restriction, and sealed it to someone who is shut out.
	Wider bool
}

// A Letter is an entry that has been through the cryptography, and has yet to be judged by [Thread.Take].
type Letter struct {
	contents
	// AfterGap is set by a source whose newsroom may no longer have had the audience entries before this one.
	AfterGap bool

	kind, travelled Kind
	format          BodyFormat
	origin          origin
}

// nameFor names an attachment after the anchor, since a deleted one has no signer, and must still be found as a parent.
func (l *Letter) nameFor(id EntryID) Name {
	if l.travelled == KindAttachment {
		return NameOf(l.Anchor, l.travelled, id)
	}
	return NameOf(l.Signer.Fingerprint(), l.kind, id)
}

// An origin is what a writer knows of how the conversation began.
type origin uint8

const (
	untold      origin = iota
	beganSealed        // a source's word
	unkeyed            // an editor's: the source has shown no key, so the anchor is a stand-in
)

// hasDigest is added to the origin of an entry that has [Opened.Under].
const hasDigest = 0x80

// contents are what an entry says of itself. Here Verified means only that its signature is its signer's.
type contents = Opened

func (l *Letter) describe(v envelope) {
	l.Team = v.team
	l.Salt = v.salt
	for _, to := range v.recipients {
		l.Recipients = append(l.Recipients, to.id)
	}
}

// refuse returns the letter with only its outside.
func (l Letter) refuse(why Verdict) Letter {
	l.contents = contents{Verdict: why, Team: l.Team, Recipients: l.Recipients, Shared: Shared{Salt: l.Salt}}
	return l
}

// Open is [Thread.Unseal] and then [Thread.Take]. Give it the entries in the desk's order.
// Take must not be given a Name twice, so a program that does not go by IDs calls the two itself.
func (th *Thread) Open(t *Trust, e Entry) Opened { return th.Take(t, th.Unseal(t, e)) }

// Reopen is Open for an entry whose verdict was NoKey, Former or Forged, once a list, a key or a share has come.
func (th *Thread) Reopen(t *Trust, e Entry, was Verdict) Opened {
	l := th.Unseal(t, e)
	switch {
	case e.Format == FormatSealed:
		return th.Take(t, l)
	case was == Forged || th.BeganSealed:
		return l.refuse(Forged).contents
	}
	return l.contents // its place was judged when it came
}

// Unseal decrypts an entry of any format, and checks its signature. That is all the slow work of opening it.
func (th *Thread) Unseal(t *Trust, e Entry) Letter {
	l := Letter{kind: e.Kind, travelled: e.TravelsAs(), format: e.Format}
	if e.Format == FormatPlain {
		l.Text = e.Body
		return l
	}
	v, ok := parseEnvelope(e.Body)
	if !ok || e.Format > FormatStored || e.Format == FormatStored && len(v.sourceWrap) > 0 {
		return l.refuse(Forged)
	}
	l.describe(v)
	info := labelled("entry", t.Address[:])
	if e.Format == FormatStored {
		info = labelled("stored", t.Address[:])
	}
	bound := slices.Concat(outer(e), v.header)
	why := NoKey
	for _, key := range th.keysTo(v, info) {
		why = Forged
		plaintext, ok := unbox(key, bound, v.boxed)
		if ok {
			l.Key = EntryKey(key)
			return l.read(e.ID, slices.Concat(info, bound), plaintext)
		}
	}
	return l.refuse(why)
}

// keysTo returns what each way into an envelope that this program has gives as the key. A way that fails gives nil.
func (th *Thread) keysTo(v envelope, info []byte) (keys [][]byte) {
	if th.role == Source {
		switch wrap := v.sourceWrap; {
		case !slices.ContainsFunc(wrap, func(b byte) bool { return b != 0 }): // it has none, or that is erased
			return nil
		case len(wrap) == wrapSize:
			key, _ := unbox(th.me.ownKey(v.salt), nil, wrap)
			return [][]byte{key}
		default:
			return [][]byte{th.contexts.open(th.me, info, v.salt, recipient{enc: wrap[:encSize], wrap: wrap[encSize:]})}
		}
	}
	for _, to := range v.recipients {
		if k := th.holder(to.id); k != nil {
			keys = append(keys, th.contexts.open(k, info, v.salt, to))
			break // or a stranger could name one key many times, and have each tried
		}
	}
	for _, shared := range th.Shares {
		if shared.Salt == v.salt {
			keys = append(keys, shared.Key[:])
		}
	}
	return keys
}

func (th *Thread) holder(id KeyID) *Keys {
	switch {
	case id == th.me.id:
		return th.me
	case th.teams == nil:
		return nil
	}
	return th.teams(id)
}

// read completes the letter from a plaintext. A signature covers signed, and then the plaintext up to itself.
func (l Letter) read(id EntryID, signed, plaintext []byte) Letter {
	if l.format == FormatStored {
		r := newReader(plaintext)
		l.Text = r.text()
		if !r.padded(plaintext) || !fits(l.kind, len(l.Text)) {
			return l.refuse(Forged)
		}
		l.Verdict = Stored
		return l
	}
	signature, ok := l.parseInner(plaintext)
	if !ok || !fits(l.kind, len(l.Text)) || !ed25519.Verify(l.Signer[:ed25519.PublicKeySize], append(signed, l.inner()...), signature) {
		return l.refuse(Forged)
	}
	l.Verdict = Verified
	l.Name = l.nameFor(id)
	return l
}
