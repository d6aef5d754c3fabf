package page

import (
	"mime/multipart"
	"net/url"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

func TestABrowsersEscapesInNamesAreUndone(t *testing.T) {
	t.Parallel()
	for _, sent := range []string{"papers/the %22final%22 draft.txt", "papers/Icon%0D"} {
		form := "--b\r\nContent-Disposition: form-data; name=\"folder\"; filename=\"" + sent + "\"\r\n\r\ntext\r\n--b--\r\n"
		part := must.Get(multipart.NewReader(strings.NewReader(form), "b").NextPart())(t)
		if got := pathOf(part); got != must.Get(url.PathUnescape(sent))(t) {
			t.Errorf("the name keeps the browser's escape: %q", got)
		}
	}
}
