package page

import (
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"

	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/source/screens"
	"example.org/wick/lanternpost/words"
)

// maxForm bounds a form without a document. It is far above the longest
// message, so that one which is too long can be handed back to be shortened.
const maxForm = 4 << 20

var errCutShort = words.New("The browser did not hand over all of that. Try again.")

func readPlainForm(w http.ResponseWriter, r *http.Request) screens.Form {
	r.Body = http.MaxBytesReader(w, r.Body, maxForm)
	if err := r.ParseForm(); err != nil {
		return screens.Form{Err: errCutShort}
	}
	return screens.Form{Values: r.Form}
}

// readMessageForm streams the parts, because net/http would spill a file to disk unencrypted.
func (s *Server) readMessageForm(r *http.Request) screens.Form {
	parts, err := r.MultipartReader()
	if err != nil {
		return screens.Form{Err: errCutShort}
	}
	defer io.Copy(io.Discard, r.Body) // or the browser would show a broken connection, and not the reason
	stager := s.client.NewStager()
	defer stager.Close()
	f := screens.Form{Values: url.Values{}}
	for f.Err == nil {
		part, err := parts.NextPart()
		switch {
		case err == io.EOF:
			return f
		case err != nil:
			f.Err = errCutShort
		default:
			f.Err = s.readPart(&f, stager, part)
		}
	}
	return f
}

func (s *Server) readPart(f *screens.Form, stager *source.Stager, part *multipart.Part) error {
	if part.FileName() == "" {
		value, err := io.ReadAll(io.LimitReader(part, maxForm))
		if err != nil {
			return errCutShort
		}
		f.Set(part.FormName(), string(value))
		return nil
	}
	if !s.client.Unlocked() {
		return source.ErrLocked
	}
	if path := pathOf(part); f.Wants(path) {
		document, err := stager.Stage(formEscapes.Replace(part.FileName()), part)
		f.Attach(path, document, err)
	}
	return f.Err
}

// pathOf keeps the folders that FileName drops, if a folder was chosen.
func pathOf(part *multipart.Part) string {
	if part.FormName() != "folder" {
		return formEscapes.Replace(part.FileName())
	}
	_, parameters, _ := mime.ParseMediaType(part.Header.Get("Content-Disposition")) // FormName has read it
	return formEscapes.Replace(parameters["filename"])
}

// formEscapes undoes the three that the HTML standard has a browser make in a file's name.
var formEscapes = strings.NewReplacer("%22", `"`, "%0D", "\r", "%0A", "\n")
