package desk_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/lanternpost/desk"
)

// A slowDesk takes half an hour over a purge, and is in trouble meanwhile. From some time on it answers nothing.
type slowDesk struct{ freezes time.Time }

func (d slowDesk) RoundTrip(r *http.Request) (*http.Response, error) {
	status := http.StatusServiceUnavailable
	var takes time.Duration
	if r.Method == http.MethodPost {
		status = http.StatusOK
		takes = 30 * time.Minute
	}
	if time.Until(d.freezes) < takes {
		<-r.Context().Done()
	}
	select {
	case <-time.After(takes):
	case <-r.Context().Done():
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestAnOperatorWaitsForASlowDeskAndNotForAFrozenOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		purge := func(freezesIn, patience time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			client := &http.Client{Transport: slowDesk{time.Now().Add(freezesIn)}}
			_, err := desk.Operator{URL: "http://desk", Client: client}.Purge(ctx, desk.Purge{})
			return err
		}
		if err := purge(time.Hour, time.Hour); err != nil {
			t.Errorf("a slow desk gives %v", err)
		}
		if err := purge(5*time.Minute, 7*time.Minute); !strings.Contains(fmt.Sprint(err), "stopped answering") {
			t.Errorf("a frozen desk gives %v", err)
		}
	})
}
