package editor

import (
	"testing"
	"time"

	"github.com/pquerna/otp/totp"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
)

func TestAGuesserAtTheSameAddressDoesNotKeepAProgramOut(t *testing.T) {
	virtual.Test(t, testAGuesserAtTheSameAddressDoesNotKeepAProgramOut)
}

func testAGuesserAtTheSameAddressDoesNotKeepAProgramOut(t *testing.T) {
	_, mara := sealed(t)
	mara.stop()
	mara.start()
	time.Sleep(time.Minute)
	for range 20 {
		mara.desks.SignIn(t.Context(), screens.Credentials{Name: "mara", Passphrase: "a guess", Code: "guess"})
	}
	right := screens.Credentials{Name: "mara", Passphrase: accountPassphrase, Code: must.Get(totp.GenerateCode(authenticator, time.Now()))(t)}
	if _, err := mara.desks.SignIn(t.Context(), right); err == nil {
		t.Fatal("the guesser has not used up the address's tries")
	}
	must.Get(mara.program.SignIn(t.Context(), right))(t)
}
