package device

// An editor's file is a reply that has a File. Its bytes come only once the person has said yes, one file at a time, and
// go on in any later session from what the folder has.

import (
	"errors"
	"slices"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

// ErrNoFile is package lanternpost's, and is described there.
var ErrNoFile = errors.New("that file is not here, or the newsroom no longer offers it")

// Attachment returns the file that the entry at a position offers, unless it cannot be trusted or was deleted before it came.
func (d *Device) Attachment(position int) (_ sealing.Attachment, ok bool) {
	if position < 0 || position >= d.Entries {
		return sealing.Attachment{}, false
	}
	e := d.Entry(position)
	if e.File == nil || e.File.Size == 0 || len(d.Text(e)) == 0 {
		return sealing.Attachment{}, false
	}
	return sealing.ParseAttachment(*e.File.travelled(), d.Text(e)), true
}

// travelled returns what an entry's signature covers of its file. It is nil for nil.
func (doc *Document) travelled() *format.File {
	if doc == nil {
		return nil
	}
	return &format.File{Size: doc.Size, Hash: doc.Hash, Sealed: doc.Sealed}
}

// DownloadAt returns the download of the file at a position, or nil.
func (d *Device) DownloadAt(position int) *Download {
	return d.firstDownload(func(dl Download) bool { return dl.Position == position })
}

// NextDownload returns the one whose turn it is, or nil.
func (d *Device) NextDownload() *Download {
	return d.firstDownload(func(dl Download) bool { return !dl.Whole() })
}

func (d *Device) firstDownload(wanted func(Download) bool) *Download {
	if i := slices.IndexFunc(d.Downloads, wanted); i >= 0 {
		return &d.Downloads[i]
	}
	return nil
}

// Whole reports that the copy has all the bytes, and that they had the right hash.
func (dl Download) Whole() bool { return dl.Saved == dl.Size }

// Accept is the person's yes to the file at a position, which is to be kept in c. Saying it twice is harmless.
func (d *Device) Accept(position int, c Copy) error {
	a, offered := d.Attachment(position)
	switch {
	case d.DownloadAt(position) != nil:
		return nil
	case !offered || d.Entry(position).File.Fate.Deleted || d.Denied():
		return ErrNoFile
	case d.Choices[format.Void].Wanted:
		return ErrVoid
	}
	d.judgeFile(position, format.Verified)
	c.Size = a.Size
	d.Downloads = append(d.Downloads, Download{Position: position, Copy: c})
	return nil
}

// Request returns the frame that opens a download's stream in this session. No more may come on it than dl.Size-dl.Saved.
func (d *Device) Request(dl *Download, stream uint32) format.State {
	dl.Asked = true
	dl.Stream = stream
	return format.State{Span: format.Span{First: d.Entry(dl.Position).ID, Count: 1}, Fate: format.Fate{Offset: dl.Saved}}
}

// Discard stops the download at a position, if there is one, and gives up its copy.
func (d *Device) Discard(position int) {
	dl := d.DownloadAt(position)
	if dl == nil {
		return
	}
	d.Freed = append(d.Freed, dl.Copy)
	if dl.Asked {
		d.Abandoned = append(d.Abandoned, dl.Stream)
	}
	d.Downloads = slices.DeleteFunc(d.Downloads, func(other Download) bool { return other.Position == position })
}

// stopDownloads gives up those that are not whole.
func (d *Device) stopDownloads() {
	for dl := d.NextDownload(); dl != nil; dl = d.NextDownload() {
		d.Discard(dl.Position)
	}
}

// FailDownload is Discard, for one that was cut short or has other bytes than were offered.
func (d *Device) FailDownload(position int) {
	d.Discard(position)
	d.judgeFile(position, format.Damaged)
}

func (d *Device) judgeFile(position int, verdict format.Verdict) {
	e := d.Entry(position)
	if e.File != nil { // if its record is damaged, this step is dropped
		e.File.Fate.Verdict = verdict
		d.put(e)
	}
}

// noteDeletion takes the newsroom's word on whether editors have deleted a file. A copy that is whole stays.
func (d *Device) noteDeletion(e Entry, deleted bool) {
	if e.File == nil || e.File.Fate.Deleted == deleted {
		return
	}
	e.File.Fate.Deleted = deleted
	d.put(e)
	if dl := d.DownloadAt(e.Position); deleted && dl != nil && !dl.Whole() {
		d.Discard(e.Position)
	}
}
