package deploy_test

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/testnet"
)

// joinProgram sets up the first editor's account in the program that the guide has started.
func joinProgram(t *testing.T) (get func(route string) []byte) {
	said := regexp.MustCompile(`api: (\S+)\nset up your account at: (\S+)`).FindStringSubmatch(do(t, "cat ~/editor.said"))
	onLoopback := func(ctx context.Context, network, address string) (net.Conn, error) {
		_, port, _ := net.SplitHostPort(address)
		return netio.Dial(ctx, network, "127.0.0.1:"+port)
	}
	return join(t, &http.Client{Transport: &http.Transport{DialContext: onLoopback}}, "yourname", said[2], said[1])
}

// awaitReady waits until the program has a key list, and can write.
func awaitReady(t *testing.T, get func(route string) []byte) {
	var keys struct{ Ready bool }
	testnet.Eventually(t, "the editor's program to be ready", func() bool { return json.Unmarshal(get("keys"), &keys) == nil && keys.Ready })
}

// rejoinProgram invites the first editor again, and starts their program on one desk.
func rejoinProgram(t *testing.T, desk string) (get func(route string) []byte) {
	do(t, strings.ReplaceAll(`
		ssh root@DESK cat /etc/wick/desk.crt >desks.pem
		lanternpost-editor run --desk https://DESK:8443 --invitation "$(ssh root@DESK lanternpost-desk invite /etc/wick/desk.toml yourname --admin)"`,
		"DESK", desk+".example.org"))
	return joinProgram(t)
}

// readNames wants each source's document to have its name in the editor's program, with some verdicts, the latest first.
func readNames(t *testing.T, get func(route string) []byte, want string) {
	awaitReady(t, get)
	var inbox struct{ Conversations []struct{ ID string } }
	testnet.Eventually(t, "the program to have every conversation", func() bool {
		return json.Unmarshal(get("conversations"), &inbox) == nil && len(inbox.Conversations) == len(strings.Fields(want))
	})
	for i, seal := range strings.Fields(want) {
		testnet.Eventually(t, "a document's name to be "+seal, func() bool {
			shown := string(get("conversations/" + inbox.Conversations[i].ID))
			return strings.Contains(shown, "minutes.txt") && strings.Contains(shown, `"`+seal+`"`)
		})
	}
}
