package migrate

// A source is told that something is saved once its bytes are acknowledged. The newsroom filed most in that same commit.
// The rest is still in the session's streams: what came while it was busy, and documents that waited for the archive.

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"strings"

	"example.org/wick"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

// The frames that a source sent, in versions 1 and 2 of the tip line. Each is a kind, a length and a body.
const (
	kindHello       = 1
	kindText        = 2
	kindOffer       = 3
	kindSealedOffer = 8
	kindChoice      = 9

	headerSize = 1 + 2
	helloSize  = 1 + 1 + 32 // the version, whether it returns, and the proof; then perhaps a count of revocations
	offerSize  = 4 + 4 + 32 // the number, the size and the hash; then the name
	maxText    = 40_000
	maxUploads = 4
	// A conversation's documents took no more than maxStored, each counted as at least minStored.
	maxStored = 16 << 30
	minStored = 1 << 20
)

// cutFrame returns the kind zero unless b begins with a whole frame.
func cutFrame(b []byte) (kind byte, body, rest []byte) {
	if len(b) < headerSize {
		return 0, nil, b
	}
	end := headerSize + int(binary.BigEndian.Uint16(b[1:]))
	if len(b) < end {
		return 0, nil, b
	}
	return b[0], b[headerSize:end], b[end:]
}

func (s *session) stream(id wick.StreamID) *rewrite.Stream {
	if i := slices.IndexFunc(s.Streams, func(st rewrite.Stream) bool { return wick.StreamID(st.ID) == id }); i >= 0 {
		return &s.Streams[i]
	}
	return new(rewrite.Stream)
}

// greet makes the head of a beginning whose hello was never read. A return had sent nothing else.
func (s *session) greet() {
	i := slices.IndexFunc(s.Streams, func(st rewrite.Stream) bool { return !st.Bulk })
	if i < 0 || s.Streams[i].Released > 0 {
		return
	}
	chat := &s.Streams[i]
	kind, hello, rest := cutFrame(chat.Unread)
	if kind != kindHello || len(hello) < helloSize || hello[1] != 0 {
		return
	}
	revocations := 0
	if len(hello) == helloSize+2 {
		revocations = int(binary.BigEndian.Uint16(hello[helloSize:]))
	}
	if revocations > s.revocations {
		return
	}
	chat.Unread = rest
	s.head = head{Stage: live}
	s.head.ID = format.Proof(hello[2:]).Earlier(revocations).ID()
	s.head.Opened = s.now
	s.head.Active = s.now
	s.head.Chat = wick.StreamID(chat.ID)
	s.stamp(s.now)
	if revocations < s.revocations { // a thief may have copied that proof
		s.setApart(noteRevoked)
	}
}

const noteRevoked = "This conversation began just before the newsroom revoked its keys. No codename leads to it, so nothing written here can reach its source."

// fileStreams notes which replies the source had saved, and files all that it had sent whole.
func (s *session) fileStreams() error {
	h := &s.head
	chat := s.stream(h.Chat)
	h.Out.Land(chat.Saved)
	if h.Welcome > 0 && chat.Saved >= h.Welcome { // a history's replies counted only then
		h.Out.Saved = max(h.Out.Saved, h.Replayed)
	}
	if h.Stage != frozen {
		filed := min(max(h.Taken-chat.Released, 0), int64(len(chat.Unread))) // if a salvage has put the stream back
		s.fileChat(chat.Unread[filed:])
		s.fileOffers()
	}
	for _, u := range h.Uploads {
		if err := s.judge(u); err != nil {
			return err
		}
	}
	return nil
}

// fileChat stops at the first frame that is not whole, or that would have failed the session.
func (s *session) fileChat(unread []byte) {
	for {
		kind, body, rest := cutFrame(unread)
		unread = rest
		switch {
		case kind == kindText && len(body) > 0 && len(body) <= maxText:
			s.file(conversation.Run{Kind: lanternpost.FromSource, Texts: [][]byte{body}})
		case kind == kindChoice && string(body) == "\x01":
			s.head.NoHistory = true
		case kind == kindChoice && string(body) == "\x02":
			s.head.Voiding = !s.head.Void
		default:
			return
		}
	}
}

func (s *session) owe(name string, chore conversation.Chore) {
	s.Put(conversation.ChoreTable+name, []byte(chore))
}

// fileOffers files those that were never read. One that would have been declined had no receipt, and so is still its source's.
func (s *session) fileOffers() {
	h := &s.head
	for i := range s.Streams {
		st := &s.Streams[i]
		kind, offer, rest := cutFrame(st.Unread)
		isOffer := (kind == kindOffer || kind == kindSealedOffer) && len(offer) >= offerSize
		if !st.Bulk || st.Released > 0 || st.Reset || !isOffer {
			continue
		}
		size := int64(binary.BigEndian.Uint32(offer[4:]))
		name := offer[offerSize:]
		withdrawal := size == 0 && len(name) == 0
		if withdrawal || h.Spam || h.Stored+max(size, minStored) > maxStored || len(h.Uploads) == 2*maxUploads {
			continue
		}
		st.Unread = rest
		var d conversation.Document
		d.Kind = lanternpost.Upload
		d.Seq = int(binary.BigEndian.Uint32(offer))
		d.Document = &lanternpost.Document{Name: string(name), Size: size, Hash: lanternpost.Hash(offer[8:]), Sealed: kind == kindSealedOffer}
		d.Parts = &conversation.Parts{Name: rand.Text(), Key: format.NewDocumentKey(), Archived: s.hasArchive}
		d.Position = s.file(conversation.Run{Kind: lanternpost.Upload, Seq: d.Seq, Texts: [][]byte{nil}})
		s.Put(conversation.DocumentKey(d.Position), d.Encode())
		h.Preview = name[:min(len(name), previewSize)]
		h.Stored += max(size, minStored)
		h.Uploads = append(h.Uploads, conversation.Upload{Stream: wick.StreamID(st.ID), Position: d.Position, Size: size, Left: size})
	}
}

// judge gives a document that was arriving its verdict. If all of it had, the rest becomes records, for the archive to take.
func (s *session) judge(u conversation.Upload) error {
	d, err := conversation.DecodeDocument(s.Get(conversation.DocumentKey(u.Position)))
	if err != nil || d.Parts == nil || d.Document.Verdict != lanternpost.Unfinished { // a salvage has lost it, or set the head back
		return nil
	}
	st := s.stream(u.Stream)
	d.Document.Verdict = lanternpost.Damaged
	switch {
	case st.Reset:
		s.cancel(&d)
	case int64(len(st.Unread)) >= u.Left && d.Document.Saved == u.Size-u.Left:
		if err := s.spool(&d, st.Unread[:u.Left]); err != nil {
			return err
		}
		d.Document.Verdict = d.Judge()
		d.Parts.Hashing = nil
		s.touch()
	default:
		d.Parts.Hashing = nil
		s.head.Stored = max(s.head.Stored-max(u.Size, minStored), 0) + max(d.Document.Saved, minStored) // its source sends it again
	}
	s.Put(conversation.DocumentKey(u.Position), d.Encode())
	return nil
}

func (s *session) spool(d *conversation.Document, rest []byte) error {
	for len(rest) > 0 {
		size := min(len(rest), format.PartSize)
		if d.Parts.Archived {
			size = d.ArchivedSize(d.Document.Saved)
			s.owe(d.Parts.Name, conversation.ChoreMove)
		}
		part, err := d.Seal(rest[:size])
		if err != nil {
			return err
		}
		s.Put(conversation.PartKey(d.Parts.Name, part.From), part.Bytes)
		d.Parts.Spool = s.ID
		rest = rest[size:]
	}
	return nil
}

// cancel keeps nothing of a document whose source had stopped it.
func (s *session) cancel(d *conversation.Document) {
	h := &s.head
	s.owe(d.Parts.Name, conversation.Sweep(d.Parts.Spool))
	if h.Last == lanternpost.Upload && strings.HasPrefix(d.Document.Name, string(h.Preview)) {
		h.Preview = nil
	}
	h.Stored = max(h.Stored-max(d.Document.Size, minStored), 0) + minStored
	h.Shredded++
	d.Parts = nil
	d.Document = &lanternpost.Document{Verdict: lanternpost.Damaged, Cancelled: true, Deleted: true}
}
