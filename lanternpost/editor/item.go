package editor

import (
	"bytes"
	"crypto/sha256"
	"strings"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/sealing"
)

// An item is what the program keeps of the entry at one position. It has no time: a desk says that when someone looks,
// and so this disk never has one that the newsroom has blurred.
type item struct {
	Kind   lanternpost.Kind    `json:",omitempty"`
	ID     lanternpost.EntryID `json:",omitempty"`
	Format lanternpost.Format  `json:",omitempty"`
	// File is a document's size and hash, or an attachment's. Once that is deleted it is nil, or for an attachment empty.
	File *sealing.File `json:",omitempty"`

	Verdict    sealing.Verdict     `json:",omitempty"`
	Text       []byte              `json:",omitempty"`
	Signer     sealing.Fingerprint `json:",omitzero"` // if that is not the source
	Name       sealing.Name        `json:",omitzero"`
	Parents    []sealing.Name      `json:",omitempty"`
	Wider      bool                `json:",omitempty"`
	Recipients []sealing.KeyID     `json:",omitempty"`
	sealing.Shared
	// These are as in [sealing.Opened].
	Serial uint32       `json:",omitempty"`
	Under  sealing.Name `json:",omitzero"`
	Team   uint16       `json:",omitempty"`

	// Sealed is the entry itself, while its verdict is bad.
	Sealed *sealing.Entry `json:",omitempty"`
}

// with returns the item as it is once its entry has been opened so.
func (it *item) with(o sealing.Opened) item {
	opened := item{Kind: it.Kind, ID: it.ID, Format: it.Format, File: it.File, Verdict: o.Verdict, Text: o.Text, Name: o.Name,
		Parents: o.Parents, Wider: o.Wider, Recipients: o.Recipients, Shared: o.Shared, Serial: o.Serial, Under: o.Under, Team: o.Team}
	if o.Signer != (sealing.Identity{}) && !it.Kind.Sealed().FromSource() {
		opened.Signer = o.Signer.Fingerprint()
	}
	return opened
}

// signed reports that the source or an editor signed the entry for this conversation.
func (it *item) signed() bool { return it.Verdict == sealing.Verified || it.Verdict == sealing.Former }

func standsIn(kind lanternpost.Kind) bool {
	return kind == lanternpost.Lost || kind == lanternpost.Unavailable
}

func unshown(kind lanternpost.Kind) bool {
	return kind == lanternpost.Audience || kind == lanternpost.Share
}

func deleted(e lanternpost.Entry) bool {
	if e.Document == nil {
		return e.Kind == lanternpost.Upload
	}
	return e.Document.Deleted && (e.Kind == lanternpost.Upload || e.Kind == lanternpost.FromEditor)
}

func (it *item) deleted() bool { return it.Kind == lanternpost.Upload && it.File == nil || it.erased() }

// attached reports that the item is an editor's file, which has not been deleted.
func (it *item) attached() bool {
	return it.Kind == lanternpost.FromEditor && it.File != nil && !it.erased()
}

func (it *item) erased() bool {
	return it.Kind == lanternpost.FromEditor && it.File != nil && *it.File == sealing.File{}
}

// erase leaves of a document or an attachment only what says that it is deleted.
func (it *item) erase() {
	*it = item{Kind: it.Kind, ID: it.ID}
	if it.Kind == lanternpost.FromEditor {
		it.File = new(sealing.File)
	}
}

// words returns the item's text, or an attachment's name.
func (it *item) words() []byte {
	if it.attached() {
		return []byte(sealing.ParseAttachment(*it.File, it.Text).Name)
	}
	return it.Text
}

// is reports whether the item can stand for an entry that a desk gives at its position.
func (it *item) is(e lanternpost.Entry) bool {
	if standsIn(e.Kind) {
		return it.Kind != lanternpost.Unavailable || e.Kind == it.Kind
	}
	return it.resembles(e) && (deleted(e) || it.Sealed == nil || bytes.Equal(signedPart(*it.Sealed), signedPart(e.Travelled())))
}

// resembles compares all but the text. A document may have been deleted since, but only a restore brings one back.
func (it *item) resembles(e lanternpost.Entry) bool {
	sameSort := it.Kind != lanternpost.FromEditor || (it.File != nil) == (e.Document != nil)
	return it.Kind == e.Kind && sameSort && (deleted(e) || !it.deleted() && it.ID == e.EntryID && it.Format == e.Format)
}

// signedPart leaves out the source's wrap, which a desk erases at the source's wish.
func signedPart(e sealing.Entry) []byte {
	if e.Format == sealing.FormatPlain || len(e.Body) == 0 {
		return e.Body
	}
	return e.Body[min(1+int(e.Body[0]), len(e.Body)):]
}

// digest stands for a verified entry's writer, kind, ID and text.
func (it *item) digest() lanternpost.Hash { return sha256.Sum256(append(it.Name[:], it.Text...)) }

// deskNote reports that an entry claims to be one of the notes that Lanternpost itself writes.
func deskNote(e lanternpost.Entry) bool {
	return e.Kind == lanternpost.Note && e.Format == lanternpost.Plain && e.Author == "Lanternpost"
}

// reworded returns the program's own words for what a desk has written, so that a desk cannot put words in a conversation.
func reworded(e lanternpost.Entry) []byte {
	says := func(words string) bool { return strings.Contains(string(e.Text), words) }
	text := "The desk says that no codename leads to this conversation."
	switch {
	case e.Kind == lanternpost.Lost:
		return []byte("Some entries are lost: the desk says that their record is missing or damaged.")
	case e.Kind == lanternpost.Unavailable:
		return []byte("Older entries are unavailable, because the archive does not answer. Try again later.")
	case says("may not be your source"):
		text = "The desk says that it was restored, and cannot tell whether this codename had been voided. It brings back no history, and whoever has returned with it may not be your source."
	case says("Replies that were waiting"):
		text = "The desk says that it was restored, and has not sent the replies that were waiting at its backup. Unless the source has answered them, write them again."
	case says("never fetched"):
		text = "The desk says that the source has returned with no history, on a device that may lack a file which was offered here and never fetched. If it still matters, send it again."
	case says("An editor deleted"):
		text = "The desk says that this conversation, or a document in it, was deleted before a restore, and is kept because it may hold what no editor had seen."
	case says("restricted it again"):
		text = "The desk says that its upgrade has restricted this conversation again, since the notes from before its source chose a team were not meant for that team. Whoever you add to its readers will see them."
	case says("kept it to that team"):
		text = "The desk says that its upgrade has kept this conversation to the team that its source chose."
	case says("two holders"):
		text = "The desk says that its upgrade has taken a name off this conversation, since an earlier holder of that name may have been meant."
	case says("voided"):
		text = "The desk says that the source has voided their codename."
	case says("answer there"):
		text = "The desk says that this source has another conversation under the same codename: answer there. This one may have been deleted, and have come back from a backup."
	case says("disk"):
		text = "The desk says that the newsroom's disk was damaged. Entries, changes or whole conversations may be lost."
	}
	if says("othing written here") {
		text += " Nothing written here can reach the source."
	}
	return []byte(text)
}
