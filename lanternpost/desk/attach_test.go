package desk

import (
	"archive/zip"
	"bytes"
	"io"
	"io/fs"
	"mime/multipart"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

// choose gives a conversation's page a file, as a browser with no script does, and returns the page that follows.
func (c *client) choose(page, name, content string) string {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	io.WriteString(must.Get(form.CreateFormFile("file", name))(c.t), content)
	form.Close()
	answer := must.Get(c.http.Post(c.urls[0]+page+"/files", form.FormDataContentType(), &body))(c.t)
	defer answer.Body.Close()
	return string(must.Get(io.ReadAll(answer.Body))(c.t))
}

func TestAFileGoesOnlyAfterItsReviewAndIsExported(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		o := open(t)
		ada := o.editor("ada", true)
		bo := o.editor("bo", false)
		s := o.Begin()
		page := "/c/" + s.ID.String()
		decide := func(c *client, status int, review string, form url.Values) {
			t.Helper()
			c.turn = 1 // the desk that has it
			form.Set("review", regexp.MustCompile(`name="review" value="(\w+)"`).FindStringSubmatch(review)[1])
			c.want(status, "POST", page+"/attach", form)
		}
		const content = "%PDF-1.4\n1 0 obj\n<< /Author (<b>Ada</b>) >>\nendobj\n"
		review := ada.choose(page, "form.pdf", content)
		if !strings.Contains(review, "&lt;b&gt;Ada") {
			t.Fatalf("the review is %s", review)
		}
		decide(bo, 409, review, url.Values{"name": {"form.pdf"}})
		decide(ada, 200, review, url.Values{"discard": {"1"}})
		decide(ada, 409, review, url.Values{"name": {"form.pdf"}})
		ada.lack(page, "form.pdf")

		review = ada.choose(page, "form.pdf", content)
		decide(ada, 400, review, url.Values{"name": {" "}})
		decide(ada, 200, review, url.Values{"name": {"to sign.pdf"}})
		bo.want(200, "GET", page, nil, "to sign.pdf", "has not fetched")
		ada.want(200, "GET", "/audit", nil, "a file")

		var export bytes.Buffer
		must.Succeed(t, o.desks[0].pack(t.Context(), &export, must.Get(o.Rooms[0].Look(t.Context(), s.ID))(t), "ada"))
		files := must.Get(zip.NewReader(bytes.NewReader(export.Bytes()), int64(export.Len())))(t)
		transcript := string(must.Get(fs.ReadFile(files, "conversation.txt"))(t))
		if string(must.Get(fs.ReadFile(files, "documents/0-to sign.pdf"))(t)) != content || !strings.Contains(transcript, "ada, a document") {
			t.Errorf("the export has another file, or says %s", transcript)
		}
		ada.want(200, "POST", page+"/documents/0/delete", url.Values{"version": {ada.find(page, `name="version" value="([^"]+)"`)}})
		bo.lack(page, "to sign")
		bo.await("/", "to sign", false)
	})
}
