package screens

// An export is a whole conversation in one zip file, sealed to the keys in the newsroom's masthead
// as a source's documents are. It is made as it is sent, so it takes little memory and no disk.

import (
	"archive/zip"
	"compress/flate"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.org/wick/lanternpost/bundle"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/tipline"
)

var errNoExport = Problem{http.StatusConflict, "An export is always sealed, and this newsroom has no key to seal to. Ask your operator to add one with “lanternpost-desk masthead”."}

func (s *Screens) export(v *visit) error {
	err := s.store.Export(v.unhurried, v.Target, func(ctx context.Context) error { return s.sendExport(ctx, v) })
	if err != nil && v.w.Header().Get("Content-Disposition") != "" {
		panic(http.ErrAbortHandler) // with no length given, only a broken connection tells the client
	}
	return err
}

func (s *Screens) sendExport(ctx context.Context, v *visit) error {
	masthead, err := s.store.Masthead(v.ctx)
	if err != nil {
		return err
	}
	if masthead.Sealing != nil && !s.cfg.Program {
		return ErrSealed
	}
	view, err := s.tryReading(ctx, v.Target)
	if err != nil {
		return err
	}
	masthead = masthead.ForTeam(view.TeamNumber)
	if !masthead.Seals() {
		return errNoExport
	}
	plain, w := io.Pipe()
	defer plain.Close()
	ctx, watched, stop := whileMoving(ctx, w, longestStall) // it may take longer than patience
	defer stop()
	go func() {
		err := s.Pack(ctx, watched, view, v.editor.ID)
		if err != nil {
			err = errors.New(err.Error()) // age would take a kind of EOF for the end, and seal a part as the whole
		}
		w.CloseWithError(err)
	}()
	sealed, err := masthead.Seal(plain)
	if err != nil {
		return err
	}
	v.attach(exportName(&view.Row) + ".age")
	if _, err := io.Copy(v.w, sealed); err != nil {
		s.cfg.Log.Warn("an export stopped short", "err", err)
		return ErrStoppedShort
	}
	return nil
}

// entries yields all that a conversation had when its first stretch was read. It fails at one that is unavailable.
func (s *Screens) entries(ctx context.Context, first *Conversation) iter.Seq2[tipline.Entry, error] {
	return func(yield func(tipline.Entry, error) bool) {
		items := first.Items
		for position := range first.Entries {
			var err error
			if len(items) == 0 {
				items, err = s.stretchAt(ctx, first.target(), position)
			}
			if err == nil && items[0].Kind == tipline.Unavailable {
				err = ErrArchive
			}
			if err != nil {
				yield(tipline.Entry{}, err)
				return
			}
			if !yield(items[0], nil) {
				return
			}
			items = items[1:]
		}
	}
}

// stretchAt returns at least one entry.
func (s *Screens) stretchAt(ctx context.Context, t Target, position int) ([]tipline.Entry, error) {
	c, err := s.store.Look(ctx, Looking{Target: t, From: position, Long: true})
	if err != nil {
		return nil, err
	}
	if len(c.Items) == 0 {
		return nil, ErrChanged
	}
	return c.Items, nil
}

func (r *Row) target() Target { return Target{r.ID, r.AllSeen(), r.Fingerprint} }

// tryReading returns a conversation's first stretch. It fails if the start of the conversation or of its documents cannot
// be read, while that can still be put into words. It spends little time on one that is large.
func (s *Screens) tryReading(ctx context.Context, t Target) (*Conversation, error) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	deadline := time.Now().Add(trialTime)
	first, err := s.store.Look(ctx, Looking{Target: t, Long: true})
	if err != nil {
		return nil, err
	}
	for e, err := range s.entries(ctx, first) {
		if err == nil && e.Document != nil && s.entryOf(e).downloadable() {
			err = s.withDocument(ctx, Part{Target: first.target(), Position: e.Position, Trial: true}, func(io.Reader) error { return nil })
		}
		if err != nil || time.Now().After(deadline) {
			return first, err
		}
	}
	return first, nil
}

func (s *Screens) withDocument(ctx context.Context, p Part, use func(io.Reader) error) error {
	_, content, err := s.store.Document(ctx, p)
	if err != nil {
		return err
	}
	defer content.Close()
	return use(content)
}

func exportName(r *Row) string {
	return strings.ToLower(strings.ReplaceAll(r.Nickname(), " ", "-")) + ".zip"
}

// Pack writes a zip file of a conversation, given its first stretch: for people, then for programs, and then its documents.
func (s *Screens) Pack(ctx context.Context, w io.Writer, view *Conversation, editor string) error {
	z := zip.NewWriter(w)
	// An entry that is merely stored has no end that a reader of a stream could find. Sealed documents do not compress.
	z.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return flate.NewWriter(w, flate.NoCompression) })
	add := func(name string, content io.Reader) error {
		file, err := z.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Now().UTC()})
		if err == nil {
			_, err = io.Copy(file, content)
		}
		return err
	}
	// A chat can be 64 MiB, and six times that as JSON, so it is written an entry at a time.
	addChat := func(name, start, between, end string, show func(entryJSON) string) error {
		file, err := z.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Now().UTC()})
		if err != nil {
			return err
		}
		io.WriteString(file, start) // if this fails, so does the next
		before := ""
		for e, err := range s.entries(ctx, view) {
			if err == nil {
				_, err = io.WriteString(file, before+show(s.entryOf(e)))
				before = between
			}
			if err != nil {
				return err
			}
		}
		_, err = io.WriteString(file, end)
		return err
	}
	// A document may finish between the two readings. The first decides, so that all parts of the export agree.
	documents := map[int]entryJSON{}
	heading := fmt.Sprintf("%s (%s)\n", view.Nickname(), view.ID)
	if view.Guessed {
		heading += "Some dates may be wrong: the newsroom could not check its clock when they were saved.\n"
	}
	if !view.Restored.IsZero() {
		heading += fmt.Sprintf("The newsroom was restored on %s. Anything that was added after the first %d entries, and before the restore, is lost.\n",
			view.Restored.UTC().Format(time.DateOnly), view.RestoredAt)
	}
	err := addChat("conversation.txt", heading, "", "", func(e entryJSON) string {
		if e.Document != nil {
			documents[e.Position] = e
		}
		return e.transcribed()
	})
	if err != nil {
		return err
	}
	summary, _ := json.MarshalIndent(conversationOf(view.Row, editor), "", "  ") // plain structs always encode
	start := strings.TrimSuffix(string(summary), "\n}") + ",\n  \"entries\": ["
	err = addChat("conversation.json", start, ",", "\n  ]\n}", func(e entryJSON) string {
		if first, found := documents[e.Position]; found {
			return first.listed()
		}
		return e.listed()
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(documents, func(_ int, e entryJSON) bool { return !e.downloadable() })
	for _, position := range slices.Sorted(maps.Keys(documents)) {
		e := documents[position]
		err := s.withDocument(ctx, Part{Target: view.target(), Position: e.Position}, func(content io.Reader) error { return add(e.path(), content) })
		if err != nil {
			return err
		}
	}
	return z.Close()
}

func (e entryJSON) downloadable() bool {
	opened := e.Seal != sealing.NoKey.String() && e.Seal != sealing.Forged.String()
	return opened && e.Document != nil && !e.Document.Deleted && e.Document.Verdict == tipline.Verified.String()
}

// path is where a document lies in an export. Its position keeps two of one name apart.
func (e entryJSON) path() string {
	return fmt.Sprintf("documents/%d-%s", e.Position, sealedName(fitName(fileName(e.Document.Name)), e.Document.Sealed))
}

func (e entryJSON) when() string {
	if e.DayOnly {
		return e.Time.Format(time.DateOnly)
	}
	return e.Time.Format(time.RFC3339)
}

// listed returns the entry as a member of a JSON list of all.
func (e entryJSON) listed() string {
	text, _ := json.MarshalIndent(e, "    ", "  ") // plain structs always encode
	return "\n    " + string(text)
}

var indent = strings.NewReplacer("\n", "\n    ", "\u2028", "\n    ", "\u2029", "\n    ")

// transcribed indents every line of a message, so that a source cannot forge an editor's heading.
func (e entryJSON) transcribed() string {
	if e.Kind == tipline.Audience.String() || e.Kind == tipline.Share.String() {
		return ""
	}
	who := "Source"
	text := labelMarks(e.Text + e.Doubted)
	switch {
	case e.Kind == tipline.Lost.String():
		who = "Lanternpost"
	case e.Kind == tipline.Note.String():
		who = "Note by " + e.Author + ", not sent"
	case e.Kind == tipline.FromEditor.String():
		who = e.Author
	}
	if e.Document != nil {
		who += ", a document"
	}
	switch {
	case e.downloadable():
		text = e.path()
		if opened := bundle.OpenedName(text); opened != text && e.Kind != tipline.FromEditor.String() {
			text = opened + ", or until this export is opened, " + text
		}
	case e.Document != nil && e.Document.Verdict == tipline.Verified.String() && !e.Document.Deleted:
		text = "It is not here: it could not be verified."
	case e.Document != nil:
		text = "It is not here: it was deleted, or has not arrived whole."
	}
	return fmt.Sprintf("\n%s, %s\n    %s\n", e.when(), who+e.doubts(), indent.Replace(text))
}

// doubts returns what a transcript adds to the heading of an entry that is not verified, not in order, or not known to be delivered.
func (e entryJSON) doubts() (words string) {
	if e.Seal != "" && e.Seal != sealing.Verified.String() {
		words = " (not verified: " + e.Seal + ")"
	}
	if e.Order != "" {
		words += " (order: " + e.Order + ")"
	}
	if e.Unseen {
		words += " (the source voided the codename before seeing it)"
	} else if e.Delivery != "" && e.Delivery != "saved" && e.Delivery != "handed" {
		words += " (not known to have reached the source: " + e.Delivery + ")"
	}
	return words
}
