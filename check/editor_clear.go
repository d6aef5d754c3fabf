package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"slices"
	"time"

	"github.com/pquerna/otp/totp"
)

// A deletion is a request for the DELETE method.
type deletion struct{}

// clearFlood waits to be told, and then does what the manual says of a full spool: an editor signs in,
// reads the flood's conversations, and deletes them. Each step must succeed however full the spool is.
func (c *editorCmd) clearFlood(ctx context.Context) {
	if !c.record.await(ctx, clearFile) {
		return
	}
	// A person waits longer than the editors who provoke repeats.
	person := &editorCmd{plan: c.plan, client: &http.Client{Transport: c.client.Transport, Timeout: 30 * time.Second}}
	var token string
	insist := func(what, path string, body func() any) (answer []byte) {
		status := 0
		done := await(ctx, stallLimit, func() bool {
			request := body()
			status, answer = person.try(ctx, anyDesk, path, token, request)
			gone := request == (deletion{}) && status == http.StatusNotFound // by an earlier try
			return status/100 == 2 || gone || !sleep(ctx, 2*time.Second)
		})
		if !done {
			c.record.write(line{Kind: stuck, Text: fmt.Sprintf("with the spool full, an editor could not %s within %v: %d %.200s", what, stallLimit, status, answer)})
		}
		return answer
	}
	var login struct{ Token string }
	json.Unmarshal(insist("sign in", "/api/login", c.credentials), &login)
	token = login.Token
	if token == "" {
		token = c.token.Load().(string)
	}
	for flood := c.flooders(ctx); len(flood) > 0; flood = c.flooders(ctx) {
		for _, id := range flood {
			insist("read", "/api/conversations/"+id, func() any { return nil })
			insist("delete", "/api/conversations/"+id, func() any { return deletion{} })
		}
		sleep(ctx, 3*time.Second) // lists follow the cluster a moment behind
	}
	if err := c.record.answer(cleared); err != nil {
		log.Print(err)
	}
}

func (c *editorCmd) flooders(ctx context.Context) []string {
	return slices.DeleteFunc(c.conversations(ctx, anyDesk), func(id string) bool { return roleOf(id) != flooder })
}

// An account is what an editor needs to sign in again.
type account struct{ name, secret string }

func (c *editorCmd) credentials() any {
	a := c.account.Load()
	code, _ := totp.GenerateCode(a.secret, time.Now())
	return loginRequest{a.name, passphrase, code}
}

type loginRequest struct {
	Name       string `json:"name"`
	Passphrase string `json:"passphrase"`
	Code       string `json:"code"`
}
