package screens

// A file for a source is searched for hidden details, as a source's document is, and goes only once its editor has been told
// what that found. Until then it is only ever in memory.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/invisible"
	"example.org/wick/lanternpost/metadata"
	"example.org/wick/lanternpost/tipline"
)

var (
	errNoFile   = BadInput("Nothing was sent: the file is empty, or did not arrive whole. Choose it again.")
	errFileName = BadInput("Give the file a name of 1 to 255 bytes, in UTF-8.")
	errNoReview = Problem{http.StatusConflict, "That file no longer waits here. Look in the conversation, and if it is neither there nor on its way, choose it again."}
	errFileGone = Problem{http.StatusConflict, "It is too late to hold that file back: it has been offered to the source. An administrator can delete it from the conversation."}
	errFileGoes = Problem{http.StatusConflict, "It is too late to hold that file back: it is on its way, and goes by itself. Once it is in the conversation, an administrator can delete it."}
	errMayHave  = Problem{http.StatusConflict, "That file is not tried again, but an earlier try may have reached the source. Look in the conversation."}
	errNoMemory = Problem{http.StatusServiceUnavailable, "Nothing was sent: other files are being checked just now. Try again in a few minutes."}
)

// ErrFileKept is the editors' program's answer for a file that no desk has confirmed yet.
var ErrFileKept = Problem{http.StatusServiceUnavailable, "No desk has confirmed the file yet. It is kept on this computer, and goes by itself, so do not choose it again. Your inbox says when it has gone."}

// A review is a file that has been searched.
type review struct {
	ID, Name string
	Size     int64
	Target   Target
	metadata.Result

	content []byte
	free    func() // gives its memory back

	// One press decides at a time, and each later one is told what the earlier have done.
	deciding when.Mutex
	stage    reviewStage
}

// A reviewStage says what has become of a file. From inOutbox on, its review has no content.
type reviewStage int

const (
	undecided reviewStage = iota
	perhapsSent
	inOutbox
	sent
	discarded
)

// search reads a file, given the most that it can hold, or -1.
func (s *Screens) search(v *visit, r io.Reader, most int64) (*review, error) {
	if most < 0 || most > tipline.MaxAttachment {
		most = tipline.MaxAttachment
	}
	if !s.memory.TryAcquire(most) {
		return nil, errNoMemory
	}
	free := sync.OnceFunc(func() { s.memory.Release(most) })
	content := bytes.NewBuffer(make([]byte, 0, most+bytes.MinRead+1))
	size, err := content.ReadFrom(io.LimitReader(r, most+1))
	switch {
	case size > tipline.MaxAttachment:
		free()
		return nil, ErrFileSize
	case err != nil || size == 0:
		free()
		return nil, errNoFile
	}
	found := metadata.Inspect(bytes.NewReader(content.Bytes()), size)
	return &review{ID: rand.Text(), Size: size, Target: v.Target, Result: found, content: content.Bytes(), free: free}, nil
}

// sendFile returns the position of the file's entry. Invisible marks are taken out of its name.
func (s *Screens) sendFile(v *visit, r *review, id, name string, plain bool) (int, error) {
	if utf8.ValidString(name) {
		name = strings.TrimSpace(invisible.Remove(name))
	}
	if name == "" || len(name) > tipline.MaxName || !utf8.ValidString(name) {
		return 0, errFileName
	}
	return s.offer(v, filing.Message{ID: id, Text: []byte(name)}, plain, func() io.Reader { return bytes.NewReader(r.content) })
}

func (s *Screens) offer(v *visit, m filing.Message, plain bool, content func() io.Reader) (int, error) {
	if err := s.check(m); err != nil {
		return 0, err
	}
	positions, err := s.store.Submit(v.unhurried, Submission{Target: v.Target, Messages: []filing.Message{m}, Plain: plain, Content: content})
	if err != nil {
		return 0, err
	}
	return positions[0], nil
}

// reviewForm takes the place of any file that its editor has left undecided.
func (s *Screens) reviewForm(v *visit) error {
	defer io.Copy(io.Discard, v.r.Body) // a browser shows no answer until it has sent everything
	s.dropReview(v.editor.ID, nil)
	file, err := v.chosenFile()
	if err != nil {
		return err
	}
	r, err := s.search(v, file, v.r.ContentLength)
	if err != nil {
		return err
	}
	r.Name = invisible.Remove(file.FileName())
	editor := v.editor.ID
	id := r.ID // the timer must not keep the bytes
	if earlier, had := s.reviews.Swap(editor, r); had {
		earlier.(*review).free()
	}
	time.AfterFunc(reviewTime, func() { s.dropReview(editor, &id) })
	return v.redirect("/c/" + v.ID.String() + "/attach?review=" + r.ID)
}

// chosenFile returns the form's file, and holds the visit to the version that comes before it.
func (v *visit) chosenFile() (*multipart.Part, error) {
	form, err := v.r.MultipartReader()
	for err == nil {
		var part *multipart.Part
		part, err = form.NextPart()
		if err == nil && part.FormName() == "file" {
			return part, v.readVersion()
		}
		if err == nil && part.FormName() == "version" {
			version, _ := io.ReadAll(io.LimitReader(part, StrangersBody)) // the next part meets any error too
			v.r.PostForm.Set("version", string(version))
		}
	}
	return nil, errNoFile
}

// dropReview forgets an editor's, if it has an ID or that is nil.
func (s *Screens) dropReview(editor string, id *string) {
	held, _ := s.reviews.Load(editor)
	if r, ok := held.(*review); ok && (id == nil || r.ID == *id) && s.reviews.CompareAndDelete(editor, r) {
		r.free()
	}
}

// underReview holds the visit to what its editor was shown when choosing the file.
func (s *Screens) underReview(v *visit) (*review, error) {
	held, _ := s.reviews.Load(v.editor.ID)
	r, ok := held.(*review)
	if !ok || r.ID != v.r.Form.Get("review") || r.Target.ID != v.ID {
		return nil, errNoReview
	}
	v.Target = r.Target
	return r, nil
}

func (s *Screens) reviewPage(v *visit) error {
	r, err := s.underReview(v)
	if err != nil {
		return err
	}
	if !r.waits() {
		return errNoReview
	}
	return s.showReview(v, r, Problem{})
}

func (r *review) waits() bool {
	r.deciding.Lock()
	defer r.deciding.Unlock()
	return r.stage < inOutbox
}

func (s *Screens) showReview(v *visit, r *review, problem Problem) error {
	t, err := s.look(v, Looking{From: -1})
	if err != nil {
		return err
	}
	return s.render(v, "attach", page{Title: "Check this file", Problem: problem, Data: struct {
		thread
		File *review
		Name string
	}{t, r, cmp.Or(v.r.PostForm.Get("name"), r.Name)}})
}

// attachForm keeps the file after a failure, so that the same form can be sent again.
func (s *Screens) attachForm(v *visit) error {
	r, err := s.underReview(v)
	if err != nil {
		return err
	}
	discards := v.r.PostForm.Has("discard")
	was, now, err := s.decide(v, r, discards)
	switch {
	case err != nil && now < inOutbox:
		var cancel context.CancelFunc
		v.ctx, cancel = context.WithTimeout(v.unhurried, Patience) // sending may have used up the first
		defer cancel()
		return s.showReview(v, r, s.explain(err))
	case discards && was == perhapsSent:
		return errMayHave
	case discards && now == inOutbox:
		return errFileGoes
	case discards && now == sent:
		return errFileGone
	case now == inOutbox:
		return ErrFileKept
	case !discards && now == discarded:
		return errNoReview
	}
	return v.finish(nil, "#compose")
}

// decide sends or discards a file, unless an earlier press has done either. It returns the stage before and after.
func (s *Screens) decide(v *visit, r *review, discards bool) (was, now reviewStage, err error) {
	r.deciding.Lock()
	defer r.deciding.Unlock()
	was = r.stage
	if was >= inOutbox {
		return was, was, nil
	}
	if !discards {
		_, err = s.sendFile(v, r, r.ID, v.r.PostForm.Get("name"), v.r.PostForm.Has("plain"))
	}
	switch {
	case discards:
		r.stage = discarded
	case err == nil:
		r.stage = sent
	case err == ErrFileKept:
		r.stage = inOutbox
	case Untold(err) || s.explain(err).Status >= http.StatusInternalServerError:
		r.stage = perhapsSent
	}
	if r.stage >= inOutbox {
		r.content = nil
		r.free()
	}
	return was, r.stage, err
}

type findingJSON struct {
	What  string `json:"what"`
	Value string `json:"value"`
	In    string `json:"in,omitempty"`
}

// apiAttach takes the file as its body. At a desk that may be sealed already, as a message may.
func (s *Screens) apiAttach(v *visit) error {
	query := v.r.URL.Query()
	if v.r.ContentLength > tipline.MaxAttachment {
		return ErrFileSize
	}
	if query.Has("entry") {
		return s.apiAttachSealed(v)
	}
	r, err := s.search(v, v.r.Body, v.r.ContentLength)
	if err != nil {
		return err
	}
	defer r.free()
	findings := []findingJSON{}
	for _, f := range r.Findings {
		findings = append(findings, findingJSON{f.What, f.Value, f.In})
	}
	answer := map[string]any{"findings": findings, "unseen": append([]string{}, r.Unseen...)}
	if len(findings) > 0 && query.Get("as_is") != "true" {
		answer["error"] = "Nothing was sent: this file carries hidden details. Send a clean copy, or add as_is=true."
		return v.json(http.StatusConflict, answer)
	}
	answer["position"], err = s.sendFile(v, r, query.Get("id"), query.Get("name"), query.Get("plain") == "true")
	if err != nil {
		return err
	}
	return v.json(http.StatusOK, answer)
}

func (s *Screens) apiAttachSealed(v *visit) (err error) {
	query := v.r.URL.Query()
	t := textJSON{ID: query.Get("id")}
	t.Sealed, err = base64.URLEncoding.DecodeString(query.Get("sealed"))
	if errors.Join(err, t.Entry.UnmarshalText([]byte(query.Get("entry")))) != nil {
		return filing.ErrBadSeal
	}
	position, err := s.offer(v, t.message(false), false, func() io.Reader { return v.r.Body })
	if err != nil {
		return err
	}
	return v.json(http.StatusOK, map[string]int{"position": position})
}
