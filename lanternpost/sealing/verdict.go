package sealing

// Who may write what, and what a good entry changes.

import (
	"math"
	"slices"
)

// A Verdict says how far an entry can be trusted. Its number is stored.
type Verdict uint8

// The verdicts.
const (
	Plain    Verdict = iota // it was never sealed, so the newsroom's servers could have written it
	Verified                // it is the source's, or a member of the audience signed it
	Former                  // an editor signed it who is not in the audience now; show its text only on request
	NoKey                   // it is sealed to a key that this program does not have
	Forged                  // or damaged
	Stored                  // as Plain, but a desk has encrypted it since
)

// String returns the verdict's name in the API.
func (v Verdict) String() string {
	return [...]string{"plain", "verified", "former", "no_key", "forged", "stored", "unknown"}[min(v, Stored+1)]
}

// Good reports whether such an entry's text is shown. Any other is to be judged again when a list, a key or a share comes.
func (v Verdict) Good() bool { return v == Plain || v == Verified || v == Stored }

// Revise returns what a saved verdict comes to now. An entry that was never sealed is forged once a later entry
// shows that the conversation began sealed.
func (s *State) Revise(v Verdict) Verdict {
	if s.BeganSealed && (v == Plain || v == Stored) {
		return Forged
	}
	return v
}

// Take judges a letter, and has the thread learn what a good one says.
func (th *Thread) Take(t *Trust, l Letter) Opened {
	switch {
	case l.format != FormatSealed && !th.mayBePlain(t, l.kind):
		return l.refuse(Forged).contents
	case l.Verdict != Verified:
		return l.contents
	}
	l.Verdict = th.judge(t, &l)
	switch l.Verdict {
	case Forged:
		return l.refuse(Forged).contents
	case Verified:
		th.learn(t, &l)
	case Former:
		if th.role == Source && l.kind == KindAudience && l.Serial > th.Audience.Serial && t.wasRecovery(l.Signer) {
			th.Doubted = &Audience{Serial: l.Serial, Named: ParseAudience(l.Text)}
		}
	}
	// A wrong key opens nothing, so those of an editor who has left since are as good as any.
	if l.kind == KindShare {
		th.takeShare(l.Text)
	}
	return l.contents
}

func (s *State) mayBePlain(t *Trust, kind Kind) bool {
	switch {
	case t.Converted.IsZero() || s.BeganSealed || kind > KindNote:
		return false
	case kind == KindDocument: // it travels apart, and a sealed message may have overtaken it
		return true
	case kind == KindMessage:
		return !s.SourceSeals
	}
	return !s.EditorsSeal
}

// judge gives the verdict on a letter whose signature is sound.
func (th *Thread) judge(t *Trust, l *Letter) Verdict {
	anchor := th.anchor()
	switch {
	case th.role == Source && (l.origin == unkeyed || !reachesSource(l.kind)):
		return Forged
	case l.origin == unkeyed && l.kind == KindReply:
		return Forged
	case l.origin == unkeyed && l.Anchor != th.standIn:
		return th.judgeStray(t, l)
	case l.origin != unkeyed && anchor != Fingerprint{} && l.Anchor != anchor:
		return Forged
	case l.kind.FromSource() && l.Signer.Fingerprint() == l.Anchor:
		return Verified
	case l.kind.FromSource() || l.origin == beganSealed:
		return Forged
	case th.bySafe(t, l) && Recovery.writes(l.kind):
		return Verified
	case l.kind == KindAudience && th.maySetAudience(t, l.Signer), th.Admits(t, l.Signer):
		return Verified
	case t.knows(l.Signer):
		return Former
	}
	return Forged
}

// bySafe reports that the recovery key signed a letter. One that has been replaced may have been stolen. So it counts only for
// an audience that a verified entry shows to be missing, or that takes the conversation from no key which could read it.
// It must leave serials for its successor.
func (s *State) bySafe(t *Trust, l *Letter) bool {
	if l.Signer == t.Recovery {
		return true
	}
	replaced := l.kind == KindAudience && l.Serial <= math.MaxUint32/2 && t.InDate() && t.wasRecovery(l.Signer)
	return replaced && (l.Serial <= s.Seen && s.AudienceMissing() || s.abandoned(t))
}

// abandoned reports that the team has gone, or every key by which the audience is known to have read.
func (s *State) abandoned(t *Trust) bool {
	if !s.Restricted() {
		return s.OnlyRecovery(t)
	}
	member := func(key Fingerprint) bool { return t.List.Member(key, s.Team) }
	named := func(editor Identity) bool { return member(editor.Fingerprint()) }
	return !slices.ContainsFunc(s.Audience.Named, named) && !slices.ContainsFunc(s.Audience.Newer, member)
}

// judgeStray is for what an editor wrote under another conversation's ID. One from before sealing may get a new ID when its
// codename is voided, so a note is shown, and counts for no more than what the desk has stored.
func (s *State) judgeStray(t *Trust, l *Letter) Verdict {
	switch {
	case t.Converted.IsZero() || s.BeganSealed || l.kind.FromSource() || !t.knows(l.Signer) && l.Signer != t.Recovery:
		return Forged
	case l.kind == KindNote:
		return Stored
	}
	return Former
}

// maySetAudience does not ask whether the signer is still an editor, since whoever hands a conversation over often leaves
// before its source has heard. Only present members of the team are ever sealed to, or believed.
func (s *State) maySetAudience(t *Trust, signer Identity) bool {
	if !s.Restricted() {
		return t.knows(signer)
	}
	key := signer.Fingerprint()
	replaces := func(newer Fingerprint) bool { return newer != key && t.follows(newer, key) }
	return s.Audience.names(t, key) && !slices.ContainsFunc(s.Audience.Newer, replaces)
}

func (th *Thread) learn(t *Trust, l *Letter) {
	if th.role != Source && l.Anchor != th.standIn {
		th.Anchor = l.Anchor
	}
	if th.role != Source && l.kind.FromSource() {
		th.Source = l.Signer
	}
	chosenAgain := l.Team != 0 && l.Serial >= th.Audience.Serial
	if (!th.Fixed || chosenAgain) && (l.kind == KindMessage || l.kind == KindDocument) {
		th.Team = l.Team
		th.Fixed = true
	}
	th.BeganSealed = th.BeganSealed || l.origin == beganSealed
	th.SourceSeals = th.SourceSeals || l.kind == KindMessage
	th.EditorsSeal = th.EditorsSeal || l.kind == KindReply
	switch l.kind {
	case KindAudience:
		l.Applied = th.setAudience(t, l)
		return
	case KindMessage, KindReply, KindNote:
		th.Follow(l.travelled, l.Name, l.Parents)
	}
	th.Seen = max(th.Seen, l.Serial)
	standing := th.Audience.Digest()
	if l.Serial == th.Audience.Serial && l.Under != standing && l.Under != (Name{}) && l.Serial < math.MaxUint32 {
		th.Seen = max(th.Seen, l.Serial+1) // a restore has let a serial be used twice
	}
	if l.kind == KindReply && l.Under == standing && th.Restricted() {
		th.Audience.noteSigner(l.Signer)
	}
	l.Wider = th.Restricted() && slices.ContainsFunc(l.Recipients, func(id KeyID) bool { return th.shutsOut(t, id) })
}

func (a *Audience) noteSigner(signer Identity) {
	if key := signer.Fingerprint(); !slices.Contains(a.Named, signer) && !slices.Contains(a.Newer, key) {
		a.Newer = append(slices.Clip(a.Newer), key)
	}
}

// shutsOut knows an account's later keys only by the personnel.
func (s *State) shutsOut(t *Trust, id KeyID) bool {
	has := func(editor Identity) bool { return editor.Key().ID() == id }
	later := func(p Person) bool { return has(p.Identity) && s.Audience.names(t, p.Identity.Fingerprint()) }
	if has(t.Recovery) || slices.ContainsFunc(s.Audience.Named, has) {
		return false
	}
	return t.Personnel == nil || !slices.ContainsFunc(t.Personnel.Editors, later)
}

// An editor may raise the audience's serial by editorStep, which allows for entries that a restore has lost. Without a
// bound, an editor could take the last serial and never be shut out. The safe steps past any that it has not been shown.
const (
	editorStep   = 64
	recoveryStep = 1 << 16
)

func (th *Thread) nextSerial() uint32 {
	standing := uint64(th.Audience.Serial)
	next := min(max(standing, uint64(th.Seen))+1, standing+editorStep)
	if th.role == Recovery {
		next = max(standing, uint64(min(th.Seen, math.MaxUint32/2))) + recoveryStep
	}
	return uint32(min(next, math.MaxUint32))
}

// maxStep is how far an editor's entry may raise the serial. After a gap the safe must still be able to step past it,
// unless the program has seen no audience, since the gap may then hide the safe's own steps.
func (s *State) maxStep(l *Letter) uint32 {
	switch {
	case !l.AfterGap:
		return editorStep
	case s.Audience.Serial > 0:
		return recoveryStep - 1
	}
	return math.MaxUint32 / 2
}

func (s *State) setAudience(t *Trust, l *Letter) (applied bool) {
	recovery := s.bySafe(t, l)
	if l.Serial <= s.Audience.Serial || !recovery && l.Serial-s.Audience.Serial > s.maxStep(l) {
		return false
	}
	named := ParseAudience(l.Text)
	newcomer := func(editor Identity) bool { return !s.Audience.names(t, editor.Fingerprint()) }
	widens := s.Restricted() && (len(named) == 0 || l.Team != s.Audience.Team || slices.ContainsFunc(named, newcomer))
	s.Audience = Audience{Serial: l.Serial, Team: l.Team, Named: named, HandedOver: widens && l.Signer != t.Recovery && !t.present(l.Signer)}
	if !recovery || l.Signer == t.Recovery { // a replaced key may have signed the next one too
		s.Seen = 0
	}
	if s.Doubted != nil && s.Doubted.Serial <= l.Serial {
		s.Doubted = nil
	}
	l.BySafe = recovery
	if recovery {
		s.Team = l.Team
		s.Fixed = true
	}
	return true
}

func (s *State) takeShare(text []byte) {
	had := make(map[Shared]bool, len(s.Shares))
	for _, shared := range s.Shares {
		had[shared] = true
	}
	s.Shares = slices.Clip(s.Shares) // a copy of the state may have the same array
	for _, shared := range ParseShare(text) {
		if !had[shared] {
			s.Shares = append(s.Shares, shared)
		}
	}
}
