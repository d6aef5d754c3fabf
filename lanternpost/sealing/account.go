package sealing

// An audience names accounts, each by a key that it has had. The list says which key came after which, so a new laptop
// changes no audience, and the list shows nobody an account's name.

import "slices"

// line returns the listed key that has a fingerprint, and then those that its account has had since.
func (l *List) line(f Fingerprint) (keys []Listed) {
	for range l.Editors { // which ends even a circle
		key, listed := l.Editor(f)
		if !listed {
			break
		}
		keys = append(keys, key)
		if key.Next == (Fingerprint{}) {
			break
		}
		f = key.Next
	}
	return keys
}

// follows reports that a key is another, or is a later one of the same account.
func (t *Trust) follows(later, earlier Fingerprint) bool {
	isLater := func(key Listed) bool { return key.Fingerprint == later }
	return later == earlier || t.List != nil && slices.ContainsFunc(t.List.line(earlier), isLater)
}

// keyNow returns the key by which a named editor's account reads now, if that is in a team.
func (l *List) keyNow(named Identity, team uint16) (key PublicKey, member bool) {
	line := l.line(named.Fingerprint())
	switch {
	case len(line) == 0 || !slices.Contains(line[len(line)-1].Teams, team):
		return key, false
	case len(line) == 1:
		return named.Key(), true
	}
	return line[len(line)-1].Key, true
}

// names reports that the audience has the account of a key, which is no earlier than the one that it gives.
func (a *Audience) names(t *Trust, key Fingerprint) bool {
	return slices.ContainsFunc(a.Named, func(named Identity) bool { return t.follows(key, named.Fingerprint()) })
}

// Digest tells the audience from any other, even of the same serial. That of no audience entry is zero.
func (a *Audience) Digest() Name {
	if a.Serial == 0 {
		return Name{}
	}
	return Name(hash("audience", order.AppendUint16(order.AppendUint32(nil, a.Serial), a.Team), AudienceText(a.Named)))
}

// appendLinks encodes which of some sorted editors came after which.
func appendLinks(b []byte, editors []Listed) (_ []byte, ok bool) {
	count := len(b)
	b = append(b, 0)
	for former, e := range editors {
		if e.Next == (Fingerprint{}) {
			continue
		}
		next := slices.IndexFunc(editors, func(later Listed) bool { return later.Fingerprint == e.Next })
		if next < 0 {
			return nil, false
		}
		b[count]++
		b = append(b, byte(former), byte(next))
		if len(editors[next].Teams) > 0 {
			b = append(b, editors[next].Key[:]...)
		}
	}
	return b, true
}

func readLinks(r reader, editors []Listed) {
	last := -1
	followed := map[int]bool{}
	for range r.count(0, len(editors)) {
		former := r.count(last+1, len(editors)-1)
		next := r.count(0, len(editors)-1)
		r.Require(len(editors[former].Teams) == 0 && next != former && !followed[next])
		editors[former].Next = editors[next].Fingerprint
		r.Require(editors[former].Next != Fingerprint{})
		if len(editors[next].Teams) > 0 {
			r.Fill(editors[next].Key[:])
		}
		last = former
		followed[next] = true
	}
}
