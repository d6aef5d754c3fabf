package desk

import (
	"bytes"
	"context"
	"crypto/hmac"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/newsroom"
)

const (
	// An operator has no account, and signs each request with the desk's key instead. The signature
	// covers the time, and is good for operatorSkew either side of it.
	operatorPrefix = "operator."
	operatorSkew   = 5 * time.Minute
	// operatorName is the operator's in the audit log. No account can have it.
	operatorName = "(operator)"
	// operatorSilence is how long an operator waits for a desk that answers nothing at all.
	operatorSilence = time.Minute
)

func (k Key) operatorToken(unixTime int64) string {
	stamp := strconv.FormatInt(unixTime, 10)
	return fmt.Sprintf("%s%s.%x", operatorPrefix, stamp, k.sign("operator", []byte(stamp)))
}

// identifyOperator lets in whoever has the desk's key, or an editor's token.
func (d *Desk) identifyOperator(v *visit) (*account, error) {
	rest, signed := strings.CutPrefix(v.caller.Token, operatorPrefix)
	if !signed {
		return d.identify(v)
	}
	if d.node.Revoked() {
		return nil, errRevoked
	}
	stamp, _, _ := strings.Cut(rest, ".")
	unixTime, _ := strconv.ParseInt(stamp, 10, 64) // if it is no number, the signature is wrong
	authentic := hmac.Equal([]byte(v.caller.Token), []byte(d.cfg.Key.operatorToken(unixTime)))
	if !authentic || d.now().Sub(time.Unix(unixTime, 0)).Abs() > operatorSkew {
		return nil, screens.Refusal(http.StatusUnauthorized, "The signature is wrong. Use the same service key as the desk, and check this machine's clock.")
	}
	return &account{Name: operatorName, Admin: true}, nil
}

// An Operator calls a running desk with its key.
type Operator struct {
	URL    string
	Key    Key
	Client *http.Client
}

// Survey counts what opened in a window, slice by slice.
func (o Operator) Survey(ctx context.Context, w Window) ([]Leavings, error) {
	var answer struct{ Slices []Leavings }
	err := o.call(ctx, "/api/survey", w, &answer)
	return answer.Slices, err
}

// Purge returns once all is deleted.
func (o Operator) Purge(ctx context.Context, p Purge) (purged Purged, err error) {
	err = o.call(ctx, "/api/purge/2", p, &purged)
	return purged, err
}

// SealStored returns once all that was stored plain is sealed, and the audit log has lost the words of its searches.
func (o Operator) SealStored(ctx context.Context) (stored newsroom.Stored, err error) {
	err = o.call(ctx, "/api/seal-stored", none{}, &stored)
	return stored, err
}

func (o Operator) call(ctx context.Context, path string, question, answer any) error {
	err := when.WhileAnswering(ctx, operatorSilence, o.ping, func(ctx context.Context) error { return o.post(ctx, path, question, answer) })
	if errors.Is(err, when.ErrSilent) {
		return fmt.Errorf("the desk was asked, and %w: it is safe to try again, on any desk", err)
	}
	return err
}

// ping takes any answer, since a desk that is in trouble may need a purge all the more.
func (o Operator) ping(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, o.URL+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := o.Client.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (o Operator) post(ctx context.Context, path string, question, answer any) error {
	body, _ := json.Marshal(question) // plain structs always encode
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, o.URL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+o.Key.operatorToken(time.Now().Unix()))
	response, err := o.Client.Do(request)
	if err != nil {
		return fmt.Errorf("%w: the desk must be running", err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return json.NewDecoder(response.Body).Decode(answer)
	}
	if response.StatusCode == http.StatusNotFound {
		return errors.New("nothing was done, since the desk runs an earlier release: upgrade it first")
	}
	refusal := struct{ Error string }{response.Status}
	json.NewDecoder(response.Body).Decode(&refusal) // if it is not the desk's JSON, the status must do
	return errors.New(refusal.Error)
}
