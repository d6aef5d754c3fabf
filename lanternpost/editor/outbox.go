package editor

// A file for a source is in the folder from before its first byte leaves until a desk has filed or refused it. After a kill of
// this program or of a desk it goes again by itself, from its start. It keeps its id, so a desk files it once however often it is tried.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/editor/internal/folder"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

const (
	// maxOutgoing bounds the outbox at 2 GB.
	maxOutgoing = 20
	// outgoingLasts is how long a file is tried. After that its editor may no longer mean it.
	outgoingLasts = 7 * 24 * time.Hour
	// longestFilePause is between two tries, each of which seals the whole file again.
	longestFilePause = 16 * time.Second
)

var errManyFiles = conflict("Nothing was sent: 20 files are still on their way to the desks. Wait until those have gone.")

// An outgoing file is all of a [screens.Submission] but its bytes.
type outgoing struct {
	Conversation lanternpost.ID
	Fingerprint  lanternpost.ID `json:",omitzero"`
	Seen         filing.Seen    `json:",omitzero"`
	ID, Name     string
	Plain        bool `json:",omitempty"`
	Hash         lanternpost.Hash
	Began        time.Time
	// Key is that of its copy.
	Key sealing.Seed
}

func (o outgoing) repeats(other outgoing) bool {
	return o.Conversation == other.Conversation && o.ID == other.ID && o.Name == other.Name && o.Hash == other.Hash
}

// outbox knows which files are being tried, and wakes the loop that tries the others.
type outbox struct {
	trying sync.Map // by Key
	due    signal
}

// submitFile gives [screens.ErrFileKept] if the file is still to go.
func (p *Program) submitFile(ctx context.Context, s screens.Submission) ([]int, error) {
	if len(s.Messages) != 1 {
		return nil, screens.BadInput("A file goes with one message, which is its name.")
	}
	if _, err := p.reader(ctx); err != nil {
		return nil, err
	}
	var content bytes.Buffer
	if _, err := io.Copy(&content, s.Content()); err != nil {
		return nil, err
	}
	o := outgoing{
		Conversation: s.ID, Fingerprint: s.Fingerprint, Seen: s.Seen, ID: s.Messages[0].ID, Name: string(s.Messages[0].Text),
		Plain: s.Plain, Hash: sha256.Sum256(content.Bytes()), Began: time.Now(), Key: sealing.NewSeed(),
	}
	p.outbox.trying.Store(o.Key, true)
	defer p.outbox.due.raise()
	defer p.outbox.trying.Delete(o.Key)
	if err := p.keepFile(o, content.Bytes()); err != nil {
		return nil, err
	}
	positions, err := p.sendFile(ctx, o, content.Bytes())
	if p.willPass(err) {
		return nil, screens.ErrFileKept
	}
	p.dropFile(o, "") // if this fails, another try finds the same
	return positions, err
}

// keepFile puts a file in the outbox, in the place of an earlier try at it.
func (p *Program) keepFile(o outgoing, content []byte) error {
	if err := p.folder.disk.PutCopy(o.Key, content); err != nil {
		return local(fmt.Errorf("nothing was sent, since this computer could not keep a copy of the file: %w", err))
	}
	var refusal error
	freed := []outgoing{o}
	err := p.folder.update(func(s *secrets) {
		others := slices.DeleteFunc(slices.Clone(s.Outgoing), o.repeats)
		if len(others) >= maxOutgoing {
			refusal = errManyFiles
			return
		}
		freed = slices.DeleteFunc(slices.Clone(s.Outgoing), func(other outgoing) bool { return !o.repeats(other) })
		s.Outgoing = append(others, o)
	})
	if err != nil {
		return local(err) // the next start frees whichever copy the file of keys lacks
	}
	for _, gone := range freed {
		p.folder.disk.RemoveCopy(gone.Key)
	}
	return refusal
}

func (p *Program) sendFile(ctx context.Context, o outgoing, content []byte) ([]int, error) {
	ctx, cancel := context.WithTimeout(ctx, screens.FileTime)
	defer cancel()
	return p.submit(ctx, screens.Submission{
		Target:   screens.Target{ID: o.Conversation, Seen: o.Seen, Fingerprint: o.Fingerprint},
		Messages: []filing.Message{{ID: o.ID, Text: []byte(o.Name)}}, Plain: o.Plain,
		Content: func() io.Reader { return bytes.NewReader(content) },
	}, false) // only a desk can tell a repeat, since that goes by the bytes too
}

// willPass reports that a try has failed, and that a later one may not.
func (p *Program) willPass(err error) bool {
	return err != nil && !screens.Untold(err) && err != screens.ErrChanged && !p.isFinal(err)
}

// dropFile takes a file out of the outbox, and tells its editor some news of it, unless another try has done so.
func (p *Program) dropFile(o outgoing, news string) error {
	file := p.describeFile(o)
	err := p.folder.update(func(s *secrets) {
		others := slices.DeleteFunc(slices.Clone(s.Outgoing), func(other outgoing) bool { return other.Key == o.Key })
		if len(others) < len(s.Outgoing) && news != "" {
			s.News = slices.Clip(s.News)
			s.tell(file + " " + news)
		}
		s.Outgoing = others
	})
	if err == nil {
		p.folder.disk.RemoveCopy(o.Key)
	}
	return err
}

// keepSendingFiles tries those that no caller is trying, whenever the editor is signed in. It fails only if the disk does.
func (p *Program) keepSendingFiles(ctx context.Context) error {
	for pause := retryAfter; ctx.Err() == nil; {
		tried := false
		for _, o := range p.folder.secrets().Outgoing {
			if _, busy := p.outbox.trying.Load(o.Key); busy || p.logins.latest.Load() == nil || p.keyring.Load().checkReader(p.me.Identity()) != nil {
				continue
			}
			tried = true
			if err := p.resumeFile(ctx, o); err != nil {
				return err
			}
		}
		switch {
		case len(p.folder.secrets().Outgoing) == 0:
			pause = retryAfter
			p.outbox.due.await(ctx, time.Hour)
		case tried:
			p.outbox.due.await(ctx, pause)
			pause = min(2*pause, longestFilePause)
		default:
			p.outbox.due.await(ctx, retryAfter)
		}
	}
	return nil
}

func (p *Program) resumeFile(ctx context.Context, o outgoing) error {
	const look = " Look in the conversation, and if it is not there, send it again."
	if time.Since(o.Began) > outgoingLasts {
		return p.dropFile(o, "was given up after a week."+look)
	}
	content, err := p.folder.disk.Copy(o.Key)
	if errors.Is(err, folder.ErrNoCopy) {
		return p.dropFile(o, "was given up: "+err.Error()+"."+look)
	}
	if err == nil {
		err = p.asEditor(ctx, func(ctx context.Context) error {
			_, err := p.sendFile(ctx, o, content)
			return err
		})
	}
	switch {
	case p.willPass(err):
		return nil
	case err != nil && !screens.Untold(err): // an earlier try may have been filed
		return p.dropFile(o, "was refused. "+screens.Explain(err, p.cfg.Log).Text+look)
	}
	return p.dropFile(o, "was held up, and has now reached the desks.")
}

// filesOnTheirWay says which files are in the outbox: all, or only those for some conversations.
func (p *Program) filesOnTheirWay(only ...lanternpost.ID) (notices []string) {
	for _, o := range p.folder.secrets().Outgoing {
		if only != nil && !slices.Contains(only, o.Conversation) {
			continue
		}
		notices = append(notices, p.describeFile(o)+" is still on its way to the desks. It goes by itself while this program runs, and you are signed in.")
	}
	return notices
}

// describeFile begins a sentence.
func (p *Program) describeFile(o outgoing) string {
	source := screens.Recipient{ID: o.Conversation, Fingerprint: o.Fingerprint}
	if row := p.index.Row(o.Conversation); row != nil {
		source.Fingerprint = row.Anchor
	}
	return fmt.Sprintf("For %s, your file %q", source.Row().Nickname(), o.Name)
}

// sweepOutbox removes the copies that a crash has left with no key.
func (f *Folder) sweepOutbox() {
	var kept [][32]byte
	for _, o := range f.secrets().Outgoing {
		kept = append(kept, o.Key)
	}
	f.disk.SweepCopies(kept)
}
