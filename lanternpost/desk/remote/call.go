package remote

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/desk/screens"
)

// slack is how much longer than a desk's own limit the client waits, so that the desk can say what was wrong.
const slack = 2 * time.Second

// A Client is the [screens.Accounts], [screens.Conversations] and [filing.Vault] of a newsroom's desks.
// It keeps to one desk until that fails, or is not ready while another is. Each of its errors is a [screens.Problem].
type Client struct {
	http      *http.Client
	downloads *http.Client
	desks     []string
	current   atomic.Int64 // among desks
	checking  atomic.Bool  // see checkDesk

	mu     sync.Mutex
	queues map[queueName]*queue // see share.go
}

// NewClient returns a client of one desk or more, each such as "https://desk1.example.org:8443".
func NewClient(transport http.RoundTripper, desks []string) *Client {
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	client := &http.Client{Transport: transport, CheckRedirect: stay}
	return &Client{http: client, downloads: client, desks: desks, queues: map[queueName]*queue{}}
}

// WithDownloads gives documents and files a transport of their own, and returns c. It comes before any call.
func (c *Client) WithDownloads(transport http.RoundTripper) *Client {
	c.downloads = &http.Client{Transport: transport, CheckRedirect: c.http.CheckRedirect}
	return c
}

func (m method[Q, A]) call(ctx context.Context, c *Client, q Q) (A, error) {
	a, rest, err := m.stream(ctx, c, q)
	if err == nil {
		rest.Read(make([]byte, 1)) // a connection is used again only after the body's end
		rest.Close()
	}
	return a, err
}

func (m method[Q, A]) do(ctx context.Context, c *Client, q Q) error {
	_, err := m.call(ctx, c, q)
	return err
}

// stream asks each desk in turn, while that is safe. Unless it fails, it also returns what follows the answer.
func (m method[Q, A]) stream(ctx context.Context, c *Client, q Q) (value A, rest io.ReadCloser, err error) {
	request, err := json.Marshal(q)
	if err != nil {
		return value, nil, errRequest
	}
	body := func() io.Reader {
		if s, _ := any(q).(screens.Submission); s.Content != nil {
			return io.MultiReader(bytes.NewReader(request), s.Content())
		}
		return bytes.NewReader(request)
	}
	return m.atEachDesk(ctx, c, func(desk string) (A, io.ReadCloser, error) { return m.ask(ctx, c, desk, body()) })
}

// A try is one request of one desk.
type try[A any] func(desk string) (value A, rest io.ReadCloser, err error)

func (m method[Q, A]) atEachDesk(ctx context.Context, c *Client, ask try[A]) (value A, rest io.ReadCloser, err error) {
	var unknown error // a desk may have served the call, so no later refusal is the whole truth
	first := c.current.Load()
	count := int64(len(c.desks))
	for i := range count {
		desk := (first + i) % count
		value, rest, err = m.askPatiently(ctx, c.desks[desk], ask)
		problem, answered := errors.AsType[screens.Problem](err)
		otherRelease := answered && problem.Status == http.StatusNotImplemented // it has done nothing, and the next may know the call
		switch {
		case err == nil:
			return value, rest, nil
		case screens.RetryAfter(err) > 0: // any desk would ask the same owner
			return value, nil, cmp.Or(unknown, err)
		case answered && problem.Status != http.StatusServiceUnavailable && unknown != nil && (m.name == submit.name || m.name == attach.name || m.name == changeSigned.name):
			return value, nil, unknown
		case answered && problem.Status != http.StatusServiceUnavailable && !otherRelease:
			return value, nil, problem
		case !answered:
			problem = screens.Refusal(http.StatusServiceUnavailable, fmt.Sprintf("No desk answered (%v). It is safe to try again; if this goes on, tell your operator.", causeOf(err)))
		}
		if ctx.Err() != context.Canceled {
			c.current.CompareAndSwap(desk, (desk+1)%count)
		}
		if !neverSent(err) && !otherRelease {
			unknown = problem
		}
		err = problem
		if ctx.Err() != nil || unknown != nil && !m.repeatable {
			break
		}
	}
	return value, nil, err
}

// causeOf leaves out the call's address, which tells an editor nothing.
func causeOf(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the connection was closed")
	}
	if failure, is := errors.AsType[*url.Error](err); is {
		return failure.Err
	}
	return err
}

func neverSent(err error) bool {
	failure, failed := errors.AsType[*net.OpError](err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return untrusted || failed && failure.Op == "dial"
}

// A tail is what follows an answer.
type tail struct {
	io.Reader
	close func()
}

func (t tail) Close() error {
	t.close()
	return nil
}

// askPatiently asks again when a busy desk says, for as long as the answer could come within the method's limit.
func (m method[Q, A]) askPatiently(ctx context.Context, desk string, ask try[A]) (A, io.ReadCloser, error) {
	waiting, cancel := context.WithTimeout(ctx, m.limit)
	defer cancel()
	until, _ := waiting.Deadline()
	for {
		value, rest, err := ask(desk)
		after := screens.RetryAfter(err)
		if after == 0 || m.impatient || time.Until(until) < after+slack {
			return value, rest, err
		}
		when.Sleep(waiting, after)
	}
}

// ask makes one request of one desk.
func (m method[Q, A]) ask(ctx context.Context, c *Client, desk string, request io.Reader) (value A, _ io.ReadCloser, err error) {
	ctx, watchdog, cancel := watched(ctx, m.limit)
	response, err := c.post(ctx, desk, m.name, request)
	if err != nil {
		err = stalledOr(ctx, err)
		cancel()
		return value, nil, err
	}
	rest := tail{close: func() {
		response.Body.Close()
		cancel()
	}}
	watchdog.body = response.Body
	value, rest.Reader, err = readAnswer[A](watchdog)
	if err != nil {
		rest.Close()
	}
	return value, rest, err
}

// stalledOr returns the error of a request, unless that has run out of time.
func stalledOr(ctx context.Context, err error) error {
	if context.Cause(ctx) == errStalled || ctx.Err() == context.DeadlineExceeded {
		return errStalled
	}
	return err
}

// post returns a response only if it has an answer.
func (c *Client) post(ctx context.Context, desk, name string, body io.Reader) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(desk, "/")+Path+edition+name, body)
	if err != nil {
		return nil, err
	}
	if token := screens.CallerOf(ctx).Token; token != "" {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	if ticket := screens.CallerOf(ctx).Ticket; ticket != "" {
		r.Header.Set(ticketHeader, ticket)
	}
	client := c.http
	if name == document.name || name == attach.name {
		client = c.downloads
	}
	response, err := client.Do(r)
	if err == nil && response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("%s gave the status %d", desk, response.StatusCode)
	}
	return response, err
}

func readAnswer[A any](body io.Reader) (value A, rest io.Reader, err error) {
	var a answer[A]
	decoder := json.NewDecoder(io.LimitReader(body, largestAnswer))
	if err := decoder.Decode(&a); err != nil {
		return value, nil, err
	}
	rest = io.MultiReader(decoder.Buffered(), body)
	rest.Read(make([]byte, 1)) // the line's end
	value, err = a.open()
	if err != nil {
		return value, nil, err
	}
	return value, rest, nil
}

func (a answer[A]) open() (value A, err error) {
	switch status := a.Problem.Status; {
	case a.Problem == screens.Problem{}:
		return a.Value, nil
	case status != screens.StatusUntold && (status < 400 || status > 599):
		return value, fmt.Errorf("a desk gave a problem the status %d", status)
	}
	return a.Value, attributed(a.Problem)
}

// attributed marks a desk's own words as such, so that it cannot give orders in the program's voice.
func attributed(p screens.Problem) screens.Problem {
	if screens.RetryAfter(p) > 0 {
		return p
	}
	switch p {
	case screens.ErrNoPage, screens.ErrNotAdmin, screens.ErrChanged, screens.ErrSignedOut, screens.ErrNoNews, screens.ErrArchive, screens.ErrIDTaken, screens.ErrTooSoon:
		return p
	}
	return screens.Refusal(p.Status, fmt.Sprintf("The desk says: %.500q", p.Text))
}
