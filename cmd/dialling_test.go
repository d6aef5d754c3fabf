package cmd

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

// A node's endpoint refuses the roles that it may not dial. These are the ways round that: to make another endpoint,
// to change its rule, and to act as a source.
var otherDialler = regexp.MustCompile(`link\.Endpoint\{|MayDial\b\s*[:=]|\b(gateways\.Fetch|line\.Dial|port\.NewClient|wick\.(Dial|WatchCard)|lanternpost\.Open)\(`)

func TestNoServerDialsButByItsRolesEndpoint(t *testing.T) {
	allowed := []string{
		"internal/hop/node/node.go", "internal/hop/agent/agent.go", "internal/hop/authority/authority.go", // give the rules
		"internal/hop/line/line.go", "internal/service/gateways/gateways.go", // are among those ways
		"internal/hop/agent/inquiry.go", // dials only the authorities
	}
	servers := regexp.MustCompile(`^(intake|internal/(hop|service)|lanternpost/(desk|newsroom|archive|remind)|cmd/(lanternpost-desk|wick-node))/`)
	root := must.Get(filepath.Abs(".."))(t)
	var found []string
	for _, file := range linked(t, "../...", "linux", `{{range .GoFiles}}{{$.Dir}}/{{.}} {{end}}`) {
		name := strings.TrimPrefix(file, root+"/")
		if servers.MatchString(name) && otherDialler.Match(must.Get(os.ReadFile(file))(t)) {
			found = append(found, name)
		}
	}
	slices.Sort(allowed)
	if !slices.Equal(found, allowed) {
		t.Errorf("%v have their own ways to dial, and only %v may: use the agent's Endpoint", found, allowed)
	}
}
