package remote

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

const usualTime = 400 * time.Millisecond

// A slowDesk files a message at the position that its text has. Its id may name a trouble.
type slowDesk struct {
	screens.Store
	url      string
	client   *Client
	requests atomic.Int64
	serving  atomic.Int64
	served   sync.Map // the token of each text
	forged   atomic.Pointer[string]
}

func startSlowDesk(t *testing.T) *slowDesk {
	d := new(slowDesk)
	handler := Handler(d, struct{ filing.Vault }{})
	server := virtual.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		d.requests.Add(1)
		if forged := d.forged.Load(); forged != nil && r.URL.Path == Path+edition+submitEach {
			fmt.Fprint(w, *forged)
			return
		}
		handler.ServeHTTP(w, r.WithContext(screens.WithCaller(r.Context(), screens.Caller{Token: r.Header.Get("Authorization")})))
	}))
	t.Cleanup(server.Close)
	d.url = server.URL
	d.client = NewClient(http.DefaultTransport, nil)
	for range 2 * meanOver {
		d.submit(t.Context(), "", -1)
	}
	return d
}

func (d *slowDesk) Who(context.Context) (screens.Person, error) { return screens.Person{}, nil }

func (d *slowDesk) Submit(ctx context.Context, s screens.Submission) ([]int, error) {
	d.serving.Add(1)
	defer d.serving.Add(-1)
	m := s.Messages[0]
	if _, twice := d.served.Swap(string(m.Text), screens.CallerOf(ctx).Token); twice && string(m.Text) != "-1" {
		return nil, screens.ErrIDTaken
	}
	position, _ := strconv.Atoi(string(m.Text))
	when.Sleep(ctx, usualTime-time.Duration(position%7)*time.Millisecond)
	switch m.ID {
	case "gone":
		return nil, screens.ErrNoPage
	case "busy":
		return nil, screens.Explain(filing.Busy{RetryAfter: 3 * time.Second}, nil)
	case "hung":
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return []int{position}, nil
}

func (d *slowDesk) submit(ctx context.Context, id string, position int) ([]int, error) {
	return d.client.SubmitTo(ctx, d.url, screens.Submission{Messages: []filing.Message{{ID: id, Text: fmt.Append(nil, position)}}})
}

func TestSubmissionsThatShareARequestEachHaveTheirOwnOutcomeAndCaller(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const count = 600
		d := startSlowDesk(t)
		random := rand.New(rand.NewPCG(1, 2))
		var all sync.WaitGroup
		for i := range count {
			trouble := []string{"", "", "", "gone", "busy", "hung"}[random.IntN(6)]
			token := []string{"ada", "bo"}[random.IntN(2)]
			all.Go(func() {
				began := time.Now()
				positions, err := d.submit(screens.WithCaller(t.Context(), screens.Caller{Token: token}), trouble, i)
				right := map[string]bool{
					"": err == nil && slices.Equal(positions, []int{i}), "gone": err == screens.ErrNoPage,
					"busy": screens.RetryAfter(err) == 3*time.Second, "hung": status(err) == http.StatusServiceUnavailable,
				}
				as, _ := d.served.Load(fmt.Sprint(i))
				if took := time.Since(began); !right[trouble] || as != "Bearer "+token || trouble != "hung" && took > usualTime+2*longestGap {
					t.Errorf("%s's %d, %q, was served as %v, and gave %v, %v after %v", token, i, trouble, as, positions, err, took)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		all.Wait()
		if d.requests.Load() > count/2 {
			t.Errorf("%d submissions took %d requests", count, d.requests.Load())
		}
		time.Sleep(2 * forgetAfter)
		d.client.mu.Lock()
		defer d.client.mu.Unlock()
		if len(d.client.queues) > 0 {
			t.Error("a sign-in is kept for ever")
		}
	})
}

// together makes some submissions that share a request, behind one that leaves at once.
func (d *slowDesk) together(ctx context.Context, id string, first, count int) (errs []error) {
	var all sync.WaitGroup
	all.Go(func() { d.submit(ctx, "", -1) })
	time.Sleep(time.Millisecond)
	errs = make([]error, count)
	for i := range errs {
		all.Go(func() { _, errs[i] = d.submit(ctx, id, first+i) })
		time.Sleep(time.Microsecond)
	}
	all.Wait()
	return errs
}

func TestSubmissionsThatAreGivenUpAreDropped(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		d := startSlowDesk(t)
		for i, patience := range []time.Duration{5 * time.Millisecond, time.Second} {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			d.together(ctx, "hung", 10*i, 3)
			cancel()
			time.Sleep(time.Second)
			if _, sent := d.served.Load(fmt.Sprint(10 * i)); sent != (patience == time.Second) || d.serving.Load() > 0 {
				t.Errorf("after %v: sent is %t, and %d are still being served", patience, sent, d.serving.Load())
			}
		}
	})
}

func TestASharedSubmissionSucceedsOnlyByAnAnswerOfItsOwn(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		d := startSlowDesk(t)
		for answer, want := range map[string][2]bool{
			`{"Number":2}{"Number":1}`: {true, true}, `{"Number":2}`: {false, true}, `{"Number":1}{"Number":1}`: {true, false},
			``: {}, `{}{}`: {}, `{"Number":3}`: {}, `{"Number":-1}`: {}, `{"Problem":{"Status":202}}`: {}, `{"Problem":{"Status":501}}`: {},
		} {
			d.forged.Store(&answer)
			time.Sleep(time.Second)
			for i, err := range d.together(t.Context(), "", 0, 2) {
				if done := err == nil || screens.Untold(err); done != want[i] {
					t.Errorf("%s gave submission %d %v", answer, i+1, err)
				}
			}
		}
	})
}
