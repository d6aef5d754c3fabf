package tipline

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"filippo.io/age"
	"filippo.io/age/plugin"
	"filippo.io/age/tag"
)

// Errors never repeat a recipient, since it may be a secret key that was given by mistake.
var (
	errNoRecipient = errors.New("is not an age public key: give the line that `age-keygen -y` prints, which starts with age1")
	errPlugin      = errors.New("needs a plug-in program, which a source does not have: " +
		"for a hardware key, give the form that starts with age1tag1, which newer plug-ins print")
	errSSH   = errors.New("is an SSH key, to which sources do not seal: make a key with age-keygen")
	errMixed = errors.New("age cannot seal to post-quantum keys and others together, since the others would undo them: give only one sort")
)

// parseRecipient takes the kinds to which age's library encrypts by itself.
func parseRecipient(text string) (r age.Recipient, err error) {
	switch kind := recipientKind(text); {
	case kind == "age":
		r, err = age.ParseX25519Recipient(text)
	case kind == "age1pq":
		r, err = age.ParseHybridRecipient(text)
	case kind == "age1tag" || kind == "age1tagpq":
		r, err = tag.ParseRecipient(text)
	case strings.HasPrefix(text, "ssh-"), strings.HasPrefix(text, "sk-"), strings.HasPrefix(text, "ecdsa-"):
		return nil, errSSH
	default:
		if _, _, err := plugin.ParseRecipient(text); err == nil {
			return nil, errPlugin
		}
	}
	if r == nil || err != nil {
		return nil, errNoRecipient
	}
	return r, nil
}

// recipientKind returns what comes before the last 1, which in Bech32 says what the rest is.
func recipientKind(text string) string { return text[:max(strings.LastIndex(text, "1"), 0)] }

// AgeRecipients returns the Recipients as keys.
func (m Masthead) AgeRecipients() (all []age.Recipient, err error) {
	if len(m.Recipients) > MaxRecipients {
		return nil, fmt.Errorf("a masthead takes up to %d recipients: remove some", MaxRecipients)
	}
	quantum := 0
	for i, text := range m.Recipients {
		r, err := parseRecipient(text)
		if err != nil {
			return nil, fmt.Errorf("recipient %d %w", i+1, err)
		}
		if strings.HasSuffix(recipientKind(text), "pq") {
			quantum++
		}
		all = append(all, r)
	}
	if quantum > 0 && quantum < len(all) {
		return nil, errMixed
	}
	return all, nil
}

// NeedsNewPrograms reports whether the masthead has something that the programs of its first version do not know.
func (m Masthead) NeedsNewPrograms() bool { return m.version() > 1 }

// SealedSize returns how many bytes [Masthead.Seal] makes of so many.
func (m Masthead) SealedSize(plain int64) (int64, error) {
	const chunk = 64 << 10
	const tagSize = 16 // of each chunk; an empty file has one
	sealed, err := m.Seal(strings.NewReader(""))
	if err != nil {
		return 0, err
	}
	empty, err := io.Copy(io.Discard, sealed)
	return empty + plain + max(plain-1, 0)/chunk*tagSize, err
}
