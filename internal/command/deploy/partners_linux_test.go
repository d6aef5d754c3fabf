package deploy_test

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/child"
)

// serverVariable has the test's program be the web server on the service's machine.
const serverVariable = "WICK_GUIDE_SERVER"

// TestTheGuideForThreePartners follows docs/network.md, from nothing to curl.
func TestTheGuideForThreePartners(t *testing.T) {
	if os.Getenv(serverVariable) != "" {
		t.Fatal(http.ListenAndServe("127.0.0.1:8080", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprintln(w, "the page of", r.Host)
		})))
	}
	checkout := os.Getenv(checkoutVariable)
	if checkout == "" {
		t.Parallel()
		requireNamespaces(t)
		checkout = t.TempDir()
		shell(t, "../../..", "go build -o "+checkout+"/dist/linux-amd64/ ./cmd/wick ./cmd/wick-node ./cmd/wick-convert ./cmd/wick-connect\nln -s linux-amd64 "+checkout+"/dist/linux-arm64")
		followApart(t, checkout)
		return
	}
	steps := readCommands(t, "../../../docs/network.md").steps
	makeInternet(t, "one", "two", "three", "app")
	t.Setenv("XDG_CONFIG_HOME", "")
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(shell(t, "/run/machines", "tail -n 8 */log"))
		}
	})
	shell(t, checkout, renamed(fmt.Sprintf("cp %s /run/server\nssh root@app.example.org '%s=1 /run/server -test.run=^%s$ </dev/null >/dev/null 2>&1 &'", child.Self(), serverVariable, t.Name())))
	said := shell(t, checkout, "unset no_proxy NO_PROXY\n"+steps)
	t.Log(said)
	for _, want := range []string{"which costs anonymity", "the page of " + shell(t, home, "cat app/address")} {
		if !strings.Contains(said, want) {
			t.Errorf("nothing said %q", want)
		}
	}

	t.Log(shell(t, home, "cd app && dist/linux-amd64/wick network expiries | grep '89 *ok *the certificate of app'"))
	again := shell(t, home, "cd two && sh install.sh && cd ../app && sh install.sh")
	if strings.Count(again, "needs no restart") != 2 {
		t.Errorf("installing again gave:\n%s", again)
	}
}
