package desk

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestASignInIsTheSameFromAnyKeyboard(t *testing.T) {
	virtual.Test(t, testASignInIsTheSameFromAnyKeyboard)
}

func testASignInIsTheSameFromAnyKeyboard(t *testing.T) {
	const composed = "caf\u00e9 cr\u00e8me br\u00fbl\u00e9e 42"
	const decomposed = "cafe\u0301 cre\u0300me bru\u0302le\u0301e 42"
	o := open(t)
	c := o.stranger()
	codeFrom := func(zero rune, between string) string {
		o.pass(time.Minute)
		digits := []rune(strings.Map(func(r rune) rune { return r - '0' + zero }, o.code()))
		return string(digits[:3]) + between + string(digits[3:])
	}
	path := must.Get(Key{1}.Invite("ada", true, o.now()))(t)
	c.want(200, "POST", path, url.Values{"passphrase": {decomposed}, "secret": {secret}, "code": {codeFrom('۰', "")}}, "Inbox")
	c.login(200, "ada", composed, codeFrom('٠', " "))
	c.login(200, "\u200eＡｄａ ", "caf\u00e9\u00a0cr\u00e8me\u3000br\u00fbl\u00e9e ４２ ", codeFrom('０', "\u00a0"))
	c.login(200, "ada", decomposed, codeFrom('0', "-"))
	c.login(401, "ada", "cafe creme brulee 42", codeFrom('0', ""))
	c.login(401, "ada", composed, codeFrom('0', "7"))

	// Earlier releases hashed the bytes as they came.
	a, e, err := o.desks[0].account(t.Context(), "ada")
	must.Succeed(t, err)
	a.Hash = must.Get(o.desks[0].stretch(t.Context(), decomposed, a.Salt, true))(t)
	e.Value = encoded(a)
	must.Succeed(t, o.desks[0].node.Swap(t.Context(), e))
	c.login(200, "ada", decomposed, codeFrom('0', ""))
	c.login(200, "ada", composed, codeFrom('0', ""))
}

func TestABodyIsTakenWholeOrRefusedByName(t *testing.T) {
	virtual.Test(t, testABodyIsTakenWholeOrRefusedByName)
}

func testABodyIsTakenWholeOrRefusedByName(t *testing.T) {
	o := open(t)
	conversation := "/api/conversations/" + o.Begin().ID.String()
	ada := o.editor("ada", true)
	o.pass(time.Minute)
	ada.login(200, "ada", passphrase, o.code())
	for body, want := range map[string]string{
		"\ufeff" + `{"id":"1","text":"Señor Peña"}` + "\r\n":              `"position"`,
		`{"id":"2","text":"Se` + "\xf1" + `or"}`:                          "not UTF-8",
		"\xff\xfe{\x00}\x00":                                              "not UTF-8",
		`{"id":"3","text":"first"}` + "\n" + `{"id":"4","text":"second"}`: "more after",
	} {
		request := must.Get(http.NewRequest("POST", o.urls[0]+conversation+"/messages", strings.NewReader(body)))(t)
		request.Header.Set("Authorization", "Bearer "+ada.token)
		response := must.Get(ada.http.Do(request))(t)
		answer := must.Get(io.ReadAll(response.Body))(t)
		response.Body.Close()
		if !strings.Contains(string(answer), want) {
			t.Errorf("%q is answered with %s", body, answer)
		}
	}
	ada.want(200, "GET", conversation, nil, `"length":1,`, "Señor Peña")
}

func TestALabelIsWhatCanBeSeenOfIt(t *testing.T) {
	virtual.Test(t, testALabelIsWhatCanBeSeenOfIt)
}

func testALabelIsWhatCanBeSeenOfIt(t *testing.T) {
	o := open(t)
	conversation := "/api/conversations/" + o.Begin().ID.String()
	ada := o.editor("ada", true)
	o.pass(time.Minute)
	ada.login(200, "ada", passphrase, o.code())
	ada.want(400, "PATCH", conversation, map[string]string{"label": "\u200b \u2060"}, "empty")
	for _, label := range []string{"har\u200b\u200cbour\u00a0deal", "harbour  deal", "Harbour\tdeal\u200e"} {
		ada.want(204, "PATCH", conversation, map[string]string{"label": label})
	}
	ada.want(200, "GET", conversation, nil, `"labels":["harbour deal"]`)
	ada.want(200, "GET", "/?label=airport", nil, "Nothing here has that label.")
}
