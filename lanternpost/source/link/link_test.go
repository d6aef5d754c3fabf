package link

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
)

func someAddress(rng *rand.Rand) (a wick.Address) {
	for i := range a {
		a[i] = byte(rng.Uint32())
	}
	return a
}

func TestWhatASiteAddsToALinkIsLeftOut(t *testing.T) {
	a := wick.Address{9}
	whole := "https://tips.example/#" + strings.Join(Parts(a), "-")
	for _, typed := range []string{
		whole + "?utm_source=x", whole + "/?utm_source=a%2Fb&utm_medium=c", whole + "&fbclid=Iw1", a.String() + "?s=20",
		"https://tips.example/?utm_source=x#" + a.String(), "https://out.example/l?u=" + url.QueryEscape(whole) + "&h=AT0",
	} {
		if got, err := Read(typed); got != a {
			t.Errorf("%s: %v", typed, err)
		}
	}
}

func TestALinkSurvivesPrint(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 50 {
		a := someAddress(rng)
		link := must.Get(Make("https://wickline.example/tips/", a))(t)
		_, parts, _ := strings.Cut(link, "#")
		for name, typed := range map[string]string{
			"as it is":         link,
			"the address":      a.String(),
			"capitals":         strings.ToUpper(link),
			"spaces and lines": " " + strings.ReplaceAll(link, "-", " \r\n"),
			"other dashes":     strings.ReplaceAll(link, "-", "\u2011\u00ad\u200e"),
			"in a sentence":    "<" + link + ">.",
			"from a browser":   strings.ReplaceAll(parts, "-", "%20"),
			"a slash for #":    strings.Replace(link, "#", "/", 1) + "/",
			"wickl":            strings.Replace(parts, "wick1", "WICKl", 1),
			"digits":           strings.NewReplacer("o", "0", "l", "1", "b", "8").Replace(parts),
			"Arabic digits":    strings.NewReplacer("1", "١", "2", "٢", "7", "٧").Replace(parts),
		} {
			if got, err := Read(typed); got != a {
				t.Errorf("%s, %q: %v", name, typed, err)
			}
		}
	}
}

func TestOneSlipIsPointedAt(t *testing.T) {
	a := someAddress(rand.New(rand.NewPCG(2, 2)))
	text := strings.TrimPrefix(a.String(), prefix)
	for i := 1; i < length-1; i++ {
		if text[i] == text[i-1] || text[i] == text[i+1] || strings.Contains(text[i-1:i+2], "x") {
			continue // such a slip could have been made in either of two places, or is none
		}
		for name, typed := range map[string]string{
			"wrong":    text[:i] + "x" + text[i+1:],
			"foreign":  text[:i] + "ж" + text[i+1:],
			"left out": text[:i] + text[i+1:],
			"extra":    text[:i] + "x" + text[i:],
			"swapped":  text[:i] + text[i+1:i+2] + text[i:i+1] + text[i+2:],
		} {
			got, err := Read(prefix + typed)
			if got != (wick.Address{}) || !strings.Contains(fmt.Sprint(err), fmt.Sprintf("part %d ", i/partSize+1)) {
				t.Errorf("%s at %d: %v", name, i, err)
			}
		}
	}
}

func TestWhatIsPastMendingIsRefused(t *testing.T) {
	address := wick.Address{}.String()
	for typed, want := range map[string]string{
		"https://tips.example/":                 "no address",
		address[:30]:                            "this has 25",
		address + strings.Repeat("1", 1<<20):    "56 letters",
		address[:9] + "xax" + address[12:]:      "more than one",
		prefix + strings.Repeat("1", length):    "more than one",
		prefix + strings.Repeat("g1", length/2): "more than one",
	} {
		if _, err := Read(typed); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%.70s: %v", typed, err)
		}
	}
}

func TestThePageMustComeOverTLS(t *testing.T) {
	for _, page := range []string{"http://tips.example/", "tips.example", "javascript:alert(1)", "https://tips.example/?who=1", "https://a:b@tips.example/"} {
		if link, err := Make(page, wick.Address{}); err == nil {
			t.Errorf("made %s", link)
		}
	}
}
