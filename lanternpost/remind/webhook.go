package remind

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
)

// A Webhook posts {"text": …}, which is what Slack, Mattermost and their like take.
// Its address is a secret, so no error repeats more of it than the host.
type Webhook struct{ address *url.URL }

// NewWebhook insists on HTTPS, unless the receiver is on this machine.
func NewWebhook(address string) (Webhook, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || !private(u) {
		return Webhook{}, errors.New("set webhook to an address that starts with https://")
	}
	return Webhook{u}, nil
}

// private reports whether nobody on a network can read what is sent to u.
func private(u *url.URL) bool {
	local := net.ParseIP(u.Hostname()).IsLoopback()
	return u.Scheme == "https" || u.Scheme == "http" && local
}

// Name implements Channel.
func (Webhook) Name() string { return "webhook" }

// Send implements Channel.
func (w Webhook) Send(ctx context.Context, r Reminder) (sent bool, err error) {
	body, _ := json.Marshal(map[string]string{"text": r.text()}) // strings always encode
	header := http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {r.id()}}
	status, err := w.call(ctx, http.MethodPost, header, body)
	if err != nil {
		return false, err
	}
	if status/100 != 2 {
		return false, fmt.Errorf("the webhook at %s answered %d %s: check its address, or make a new one", w.address.Host, status, http.StatusText(status))
	}
	return true, nil
}

// Check implements Channel. Any answer will do, since receivers differ in what they say to a HEAD.
func (w Webhook) Check(ctx context.Context) error {
	_, err := w.call(ctx, http.MethodHead, http.Header{}, nil)
	return err
}

func (w Webhook) call(ctx context.Context, method string, header http.Header, body []byte) (status int, err error) {
	request, err := http.NewRequestWithContext(ctx, method, w.address.String(), bytes.NewReader(body))
	if err != nil {
		return 0, errors.New("the webhook's address is malformed: copy it again")
	}
	request.Header = header
	request.Close = true // the next one is hours away
	// A redirection would turn the POST into a GET, whose success means nothing.
	client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(request)
	if err != nil {
		cause := errors.Unwrap(err) // without the address
		return 0, fmt.Errorf("the webhook at %s cannot be reached (%w): check its address, and that this machine may connect to it", w.address.Host, cause)
	}
	response.Body.Close()
	return response.StatusCode, nil
}
