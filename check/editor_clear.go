package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pquerna/otp/totp"
	"golang.org/x/sync/errgroup"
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
			if request == (deletion{}) {
				status, answer = c.tryDeleting(ctx, person, path, token)
			} else {
				status, answer = person.try(ctx, anyDesk, path, token, request)
			}
			gone := request == (deletion{}) && status == http.StatusNotFound // which tryDeleting has judged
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
	return slices.DeleteFunc(c.conversations(ctx, anyDesk), func(id string) bool { return c.roleOf(id) != flooder })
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

// shred deletes passers-by in mid-sentence while it is told to, until the run is drained.
func (c *editorCmd) shred(ctx context.Context) {
	for sleep(ctx, rand.N(time.Second)) && !c.record.told(drainFile) {
		if !c.record.told(shredFile) {
			continue
		}
		passers := slices.DeleteFunc(c.conversations(ctx, anyDesk), func(id string) bool { return c.roleOf(id) != passer })
		if len(passers) > 0 {
			id := passers[rand.IntN(len(passers))]
			c.erase(ctx, id)
			c.erased.Store(id, true)
			c.record.write(line{Kind: erased, Text: id})
		}
	}
}

// tryDeleting has someone look at a listed conversation, and try to delete the version that is shown.
// A desk may say that there is none only once a deletion was sent and not refused. Otherwise it has lost it.
func (c *editorCmd) tryDeleting(ctx context.Context, by *editorCmd, path, token string) (status int, answer []byte) {
	count, _ := c.perhapsErased.LoadOrStore(path, new(atomic.Int32))
	unrefused := count.(*atomic.Int32)
	status, answer = by.try(ctx, anyDesk, path+"?from=999999999", token, nil)
	if status == http.StatusOK {
		var shown struct{ Version string }
		json.Unmarshal(answer, &shown) // with none, the desk refuses
		unrefused.Add(1)               // first, since another may look before this is answered
		status, answer = by.try(ctx, anyDesk, path+"?version="+shown.Version, token, deletion{})
		if status/100 == 4 {
			unrefused.Add(-1)
		}
	}
	if status == http.StatusNotFound && unrefused.Load() == 0 {
		c.record.write(line{Kind: lost, Text: path + " was listed, nobody has deleted it, and a desk says that there is none"})
	}
	return status, answer
}

// erase asks until a desk says that a conversation is deleted, or that there is none.
func (c *editorCmd) erase(ctx context.Context, id string) {
	for ctx.Err() == nil {
		status, answer := c.tryDeleting(ctx, c, "/api/conversations/"+id, c.token.Load().(string))
		if status == http.StatusNoContent || status == http.StatusNotFound {
			return
		}
		log.Printf("deleting %s: %d %.200s", id, status, answer)
		sleep(ctx, 100*time.Millisecond)
	}
}

// purge deletes every conversation. Then the bucket must let go of all their history and documents, whatever
// was cut short on the way there. What has the number 0 stays: it is the audit log, or the archive's mark.
// So does the cell's log.
func (c *editorCmd) purge(ctx context.Context) error {
	var deleting errgroup.Group
	deleting.SetLimit(editors)
	for _, id := range c.conversations(ctx, anyDesk) {
		deleting.Go(func() error {
			c.erase(ctx, id)
			return nil
		})
	}
	deleting.Wait()
	var left []string
	await(ctx, recovery, func() bool {
		left = slices.DeleteFunc(append(c.bucketKeys(bucketName), c.bucketKeys(mirrorName)...), func(key string) bool {
			return partNumber(key) == 0 || strings.Contains("/"+key, "/log/")
		})
		return len(left) == 0
	})
	if len(left) > 0 {
		c.record.write(line{Kind: kept, Text: fmt.Sprintf("%v after every conversation was deleted, the bucket has %d parts, such as %s", recovery, len(left), left[0])})
	}
	return c.record.answer(purged)
}

// worksOn fails unless the editor's sign-in still holds, and a new one is granted.
func (c *editorCmd) worksOn(ctx context.Context) error {
	status, answer := c.try(ctx, anyDesk, "/api/conversations", c.token.Load().(string), nil)
	if status != http.StatusOK {
		return fmt.Errorf("an editor could not list conversations: %d %.200s", status, answer)
	}
	status, answer = c.try(ctx, anyDesk, "/api/login", "", c.credentials())
	if status != http.StatusOK {
		return fmt.Errorf("an editor could not sign in: %d %.200s", status, answer)
	}
	return nil
}
