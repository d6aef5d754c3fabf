package cells

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"example.org/wick/internal/directory"
	"example.org/wick/internal/store"
)

// The methods that every node serves. A service's own may not begin with "wick.".
const (
	Reserved = "wick."

	MethodList  = "wick.list"  // nothing, for the node's List; it is served even while the node waits to start
	MethodEra   = "wick.era"   // nothing, for the ID of the node's cluster
	MethodCall  = "wick.call"  // a call for a session, as it goes between the nodes of one cell
	MethodRange = "wick.range" // a page of records
	MethodAdmit = "wick.admit" // a directory.Admission, which the cell is to take on
	MethodState = "wick.state" // nothing, for the cell's State
)

// A State is what a cell itself says, and the view may not show yet.
type State struct {
	Admission directory.Admission
	Sessions  int
}

// Envelop returns a request: its method, a zero byte, and its body.
func Envelop(method string, body []byte) []byte {
	return slices.Concat([]byte(method), []byte{0}, body)
}

// Unwrap is the reverse of Envelop.
func Unwrap(request []byte) (method string, body []byte, err error) {
	name, body, found := bytes.Cut(request, []byte{0})
	if !found {
		return "", nil, errors.New("the request names no method: check that all nodes run the same version")
	}
	return string(name), body, nil
}

// A Send takes a request to a node, and returns its answer.
type Send func(ctx context.Context, request []byte) ([]byte, error)

// To returns the Send to the first of some nodes that answers.
func To(remote *store.Remote, addresses []string) Send {
	return func(ctx context.Context, request []byte) ([]byte, error) { return remote.Ask(ctx, addresses, request) }
}

// Ask makes a request whose body and answer are JSON.
func Ask[Out any](ctx context.Context, send Send, method string, in any) (out Out, err error) {
	body, err := json.Marshal(in)
	if err != nil {
		return out, err
	}
	answer, err := send(ctx, Envelop(method, body))
	if err != nil {
		return out, err
	}
	err = json.Unmarshal(answer, &out)
	return out, err
}
