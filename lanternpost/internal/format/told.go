package format

// The frames by which a device learns what it could otherwise only guess.

import "crypto/sha256"

// A Poll asks whether replies are waiting. The newsroom sends it back once the source has saved every reply that was
// filed when the poll came. A later poll takes the place of one that is unanswered.
type Poll struct{ Number uint32 }

// Activity comes before a return's [Welcome]. It has the [SessionTag] of the last session that filed a message, of the last
// that saved a reply, and of the last that completed a document. A device that finds a tag which is neither its last session's
// nor the one that it was told before knows that another device has done that since. A first return learns nothing from it.
type Activity [Document]uint64

// Of returns the place of a kind's tag.
func (a *Activity) Of(kind Kind) *uint64 { return &a[kind-Message] }

// ActivityKinds are those that an [Activity] has.
var ActivityKinds = []Kind{Message, Reply, Document}

// SessionTag differs for each kind, so that nobody else can tell whether one session did two things.
func SessionTag(session [16]byte, kind Kind) uint64 {
	sum := sha256.Sum256(append(append([]byte("lanternpost 5 session "), byte(kind)), session[:]...))
	return order.Uint64(sum[:])
}

// Trimmed comes before a return's [Welcome], if the newsroom no longer has the IDs of the source's oldest messages at hand.
// A message that has had no [State] may then be filed all the same.
type Trimmed struct{}

// A Preview is an entry that comes ahead of a long history, which has it too. It is only to be shown meanwhile.
// A return has those of its latest audience entries, and of its newest messages and replies, in their order.
type Preview struct{ Entry }

// A return has at most MaxPreviews, of MaxPreviewSize in all.
const (
	MaxPreviews    = 2 * KeptAudiences
	MaxPreviewSize = 128 << 10
)

func (Preview) FrameKind() byte  { return kindPreview }
func (Trimmed) FrameKind() byte  { return kindTrimmed }
func (Poll) FrameKind() byte     { return kindPoll }
func (Activity) FrameKind() byte { return kindActivity }

func (Trimmed) appendBody(b []byte) []byte   { return b }
func (p Preview) appendBody(b []byte) []byte { return appendEntry(b, p.Entry) }
func (p Poll) appendBody(b []byte) []byte    { return order.AppendUint32(b, p.Number) }

func (a Activity) appendBody(b []byte) []byte {
	for _, tag := range a {
		b = order.AppendUint64(b, tag)
	}
	return b
}
