package desk

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
)

// signInFrom tries to sign in at the first desk, as if from an address, and returns the status.
func (o *office) signInFrom(address, name, passphrase, code string) int {
	body := fmt.Sprintf(`{"name":%q,"passphrase":%q,"code":%q}`, name, passphrase, code)
	request := httptest.NewRequest("POST", o.urls[0]+"/api/login", strings.NewReader(body))
	request.RemoteAddr = address + ":1"
	response := httptest.NewRecorder()
	o.desks[0].ServeHTTP(response, request)
	return response.Code
}

func TestAFloodOfGuessesLocksNoEditorOut(t *testing.T) {
	virtual.Test(t, testAFloodOfGuessesLocksNoEditorOut)
}

func testAFloodOfGuessesLocksNoEditorOut(t *testing.T) {
	o := open(t)
	o.editor("ada", true) // from 127.0.0.1
	for _, flood := range []struct {
		what   string
		guess  func(i int) (address, name string)
		editor string // her address
	}{
		{"at other names, from her address", func(i int) (string, string) { return "192.0.2.1", fmt.Sprint("name", i) }, "192.0.2.1"},
		{"at her name, from one address", func(int) (string, string) { return "192.0.2.2", "ada" }, "192.0.2.3"},
		{"at her name, from one subscriber", func(i int) (string, string) { return fmt.Sprintf("[2001:db8:1:%x::1]", i), "ada" }, "192.0.2.4"},
		{"at her name, from everywhere", func(i int) (string, string) { return fmt.Sprintf("10.0.%d.%d", i/256, i%256), "ada" }, "127.0.0.1"},
	} {
		o.pass(time.Minute)
		var guesses sync.WaitGroup
		for i := range 300 {
			guesses.Go(func() {
				address, name := flood.guess(i)
				if status := o.signInFrom(address, name, "a guess", "guess"); status != http.StatusUnauthorized {
					t.Errorf("a guess %s: %d", flood.what, status)
				}
			})
		}
		if flood.editor != "127.0.0.1" {
			guesses.Wait() // a new address shares a permit with the guesser's first few
		}
		if status := o.signInFrom(flood.editor, "ada", passphrase, o.code()); status != http.StatusOK {
			t.Errorf("guesses %s, and she gets %d", flood.what, status)
		}
		guesses.Wait()
	}
}

func TestOneAddressHasFewGuessesAtAllAccountsTogether(t *testing.T) {
	virtual.Test(t, testOneAddressHasFewGuessesAtAllAccountsTogether)
}

func testOneAddressHasFewGuessesAtAllAccountsTogether(t *testing.T) {
	o := open(t)
	o.editor("ada", true)
	o.editor("bo", false)
	o.pass(time.Minute)
	var guesses sync.WaitGroup
	for range freeGuesses {
		guesses.Go(func() { o.signInFrom("192.0.2.1", "ada", "a guess", "guess") })
	}
	guesses.Wait()
	if status := o.signInFrom("192.0.2.1", "bo", passphrase, o.code()); status != http.StatusUnauthorized {
		t.Errorf("the address has further tries at another account: %d", status)
	}
	if status := o.signInFrom("192.0.2.2", "bo", passphrase, o.code()); status != http.StatusOK {
		t.Errorf("from another address he gets %d", status)
	}
}

func TestKnowingThePassphraseBuysFewGuessesAtTheCode(t *testing.T) {
	virtual.Test(t, testKnowingThePassphraseBuysFewGuessesAtTheCode)
}

func testKnowingThePassphraseBuysFewGuessesAtTheCode(t *testing.T) {
	o := open(t)
	o.editor("ada", true)
	o.pass(time.Minute)
	for i := range freeAttempts {
		o.signInFrom("127.0.0.1", "ada", passphrase, fmt.Sprint("guess", i))
	}
	if status := o.signInFrom("192.0.2.1", "ada", passphrase, "guess"); status != http.StatusUnauthorized {
		t.Errorf("a locked account tells that the passphrase is right: %d", status)
	}
	if status := o.signInFrom("192.0.2.2", "ada", passphrase, o.code()); status != http.StatusUnauthorized {
		t.Errorf("a locked account tells that a code is right, or takes it: %d", status)
	}
}

func TestTheDeskAnswersOnlyToItsOwnNames(t *testing.T) {
	virtual.Test(t, testTheDeskAnswersOnlyToItsOwnNames)
}

func testTheDeskAnswersOnlyToItsOwnNames(t *testing.T) {
	o := open(t)
	d := New(o.Rooms[0], Config{Hosts: []string{"desk.example"}})
	for host, want := range map[string]int{
		"desk.example:8443": 200, "DESK.example.": 200, "localhost:1": 200, "10.0.0.5:8443": 200, "[::1]": 200,
		"rebound.example:8443": 421, "desk.example.rebound.example": 421, "127.0.0.1.rebound.example": 421, "": 421,
	} {
		request := httptest.NewRequest("GET", "/login", nil)
		response := httptest.NewRecorder()
		request.Host = host
		d.ServeHTTP(response, request)
		if response.Code != want {
			t.Errorf("%q gets %d", host, response.Code)
		}
	}
}

func TestADeviceThatHasSignedInHasItsOwnTries(t *testing.T) {
	virtual.Test(t, testADeviceThatHasSignedInHasItsOwnTries)
}

func testADeviceThatHasSignedInHasItsOwnTries(t *testing.T) {
	o := open(t)
	browser := o.editor("ada", true)
	browser.do("POST", "/logout", url.Values{})
	o.pass(time.Minute)
	signIn := func(name, passphrase, code, device string) (screens.Login, error) {
		shared := screens.WithCaller(t.Context(), screens.Caller{From: "127.0.0.1"})
		return o.desks[0].SignIn(shared, screens.Credentials{Name: name, Passphrase: passphrase, Code: code, Device: device})
	}
	hers := must.Get(signIn("ada", passphrase, o.code(), ""))(t).Device
	guess := func(device string) {
		o.pass(time.Minute)
		for range freeGuesses + 1 {
			signIn("ada", "a guess", "guess", device)
		}
	}

	guess("")
	if _, err := signIn("ada", passphrase, o.code(), hers); err != nil {
		t.Errorf("her program is locked out: %v", err)
	}
	guess("")
	browser.turn = 1 // so at the same desk
	browser.want(200, "POST", "/login", url.Values{"name": {"ada"}, "passphrase": {passphrase}, "code": {o.code()}}, "Inbox")

	for _, other := range []string{"x" + hers, "x.", "."} {
		guess("")
		if _, err := signIn("ada", passphrase, o.code(), other); err == nil {
			t.Errorf("the device %q, which no desk gave out, has further tries", other)
		}
	}
	guess(hers)
	if _, err := signIn("ada", passphrase, o.code(), hers); err == nil {
		t.Error("a stolen device has tries without end")
	}
}
