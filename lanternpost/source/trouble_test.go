package source

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/words"
)

func TestEachKindOfTroubleHasItsOwnWords(t *testing.T) {
	titles := map[string]bool{connection(words.English, wick.Status{}, nil).Title: true}
	for _, trouble := range []error{
		wick.ErrProxy, wick.ErrProxyBlocked, wick.ErrUnreachable, wick.ErrPortRefused, wick.ErrNetworkFile, wick.ErrCertificate, wick.ErrCertificateDate,
		wick.ErrClock, wick.ErrNetworkDown, wick.ErrUnknownService, wick.ErrServiceDown, wick.ErrBusy,
		wick.ErrOutdated, wick.ErrServiceOutdated, wick.ErrGatewaysGone,
	} {
		c := connection(words.English, wick.Status{Trouble: trouble}, nil)
		if titles[c.Title] || troubles[trouble].advice == nil {
			t.Errorf("%q is told as %+v", trouble, c)
		}
		titles[c.Title] = true
	}
}

// An error that is added below, and not here, would reach a source as English details.
func TestEveryErrorThatASourceCanMeetHasWords(t *testing.T) {
	read := func(path string) string { return string(must.Get(os.ReadFile(path))(t)) }
	declared := regexp.MustCompile(`(?m)^\t(Err\w+) +=`)
	for below, here := range map[string]string{"../../trouble.go": "trouble.go", "../errors.go": "explain.go"} {
		for _, match := range declared.FindAllStringSubmatch(read(below), -1) {
			if match[1] != "ErrUnsealed" && !strings.Contains(read(here), "."+match[1]) { // only a desk's operator meets that
				t.Errorf("%s has no words for %s", here, match[1])
			}
		}
	}
}

// A gateway's clock may be the wrong one, and a disk that reports a failure may have kept what it was given.
func TestWhatIsInDoubtIsNotToldAsCertain(t *testing.T) {
	for err, doubt := range map[error]string{wick.ErrClock: "If they are right", wick.ErrNotSaved: "may still go"} {
		if said := ExplainIn(words.English, err); !strings.Contains(said, doubt) {
			t.Errorf("%q is told as %q", err, said)
		}
	}
}
