package screens

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"mime"
	"strconv"
	"strings"
	"time"

	"example.org/wick/lanternpost/bundle"
	"example.org/wick/lanternpost/tipline"
)

// ownName is a name that no other document has, or a command meant for one would open another. It is safe
// to save under, and to paste into a shell between quotes.
func ownName(id tipline.ID, position int, name string) string {
	return fmt.Sprintf("%x-%d-%s", id[:8], position, fitName(fileName(name)))
}

// isBundle goes by the source's word. Only opening a document shows what it is.
func isBundle(name string) bool { return strings.HasSuffix(name, bundle.Suffix) }

// sealedName adds to the name of a document that is sealed.
func sealedName(name string, sealed bool) string {
	if sealed {
		return name + ".age"
	}
	return name
}

// attach has the browser save the response, and never show or run it.
func (v *visit) attach(name string) {
	h := v.w.Header()
	h.Set("Content-Type", "application/octet-stream")
	h.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
	h.Set("Content-Security-Policy", "default-src 'none'; sandbox")
}

// whileMoving returns a context that ends once nothing has been offered to the writer that it returns for so long.
// The time that w itself takes does not count.
func whileMoving(ctx context.Context, w io.Writer, limit time.Duration) (_ context.Context, _ io.Writer, stop func()) {
	ctx, stop = context.WithCancel(ctx)
	watched := watchedWriter{w, time.AfterFunc(limit, stop), limit}
	return context.WithValue(ctx, stallKey{}, watched), watched, stop
}

type stallKey struct{}

// Moving is for a [Store] that reads a whole document before it gives any. The reader that it returns keeps the
// context's download or export from counting as stalled, for as long as bytes come.
func Moving(ctx context.Context, r io.Reader) io.Reader {
	watched, is := ctx.Value(stallKey{}).(watchedWriter)
	if !is {
		return r
	}
	watched.w = io.Discard
	return io.TeeReader(r, watched)
}

type watchedWriter struct {
	w     io.Writer
	stall *time.Timer
	limit time.Duration
}

func (w watchedWriter) Write(p []byte) (int, error) {
	w.stall.Stop()
	defer w.stall.Reset(w.limit)
	return w.w.Write(p)
}

func (s *Screens) download(v *visit) error {
	ctx, w, stop := whileMoving(v.unhurried, v.w, longestStall) // a large one takes longer than patience
	defer stop()
	doc, content, err := s.store.Document(ctx, v.Part)
	if err != nil {
		return err
	}
	defer content.Close()
	v.attach(sealedName(ownName(v.ID, v.Position, doc.Name), doc.Sealed))
	h := v.w.Header()
	h.Set("Content-Length", strconv.FormatInt(doc.Size, 10))
	h.Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(doc.Hash[:])+":")
	// A damaged document stops short of its length, which every client reports as a failed download.
	if _, err := io.Copy(w, content); err != nil {
		s.cfg.Log.Warn("a download stopped short", "err", err)
	}
	return nil
}

// deleteDocumentPage asks first.
func (s *Screens) deleteDocumentPage(v *visit) error {
	t, err := s.look(v, Looking{From: v.Position})
	if err != nil {
		return err
	}
	if len(t.Items) == 0 || t.Items[0].Document == nil || t.Items[0].Document.Deleted {
		return ErrNoPage
	}
	return s.render(v, "delete-document", page{Title: "Delete a document", Data: t})
}

func (s *Screens) deleteDocument(v *visit) error {
	return v.finish(s.store.DeleteDocument(v.ctx, v.Part), "")
}
