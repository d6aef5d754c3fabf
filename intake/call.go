package intake

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.org/wick"
	"example.org/wick/internal/driver"
	"example.org/wick/internal/store"
)

// A call between nodes is a verb, a session's ID, and a request. Its answer is an outcome, and
// then the answer proper or an error's text.
const (
	verbAnswer = iota
	verbStatus
)

const (
	answered = iota
	noSession
	failed
)

// Call runs [Config.Answer] on the node that owns the session, in any cell, and returns its answer once its
// Update is saved. It works on an ended session too, as long as that has records.
//
// Call tries again across failovers until ctx ends, so Answer may see one request more than once.
// To act on it once, give the request an ID, and have Answer note that in a record. An error of
// Answer's own comes back as its text alone, and is not retried.
func (n *Node) Call(ctx context.Context, id wick.SessionID, request []byte) ([]byte, error) {
	return n.call(ctx, verbAnswer, id, request)
}

// Status returns a session's status, from the node that owns it.
func (n *Node) Status(ctx context.Context, id wick.SessionID) (status wick.Status, err error) {
	answer, err := n.call(ctx, verbStatus, id, nil)
	if err == nil {
		err = json.Unmarshal(answer, &status)
	}
	return status, err
}

func (n *Node) call(ctx context.Context, verb byte, id wick.SessionID, request []byte) ([]byte, error) {
	answer, err := n.callOwner(ctx, id, slices.Concat([]byte{verb}, id[:], request))
	switch {
	case err != nil:
		return nil, err
	case len(answer) == 0:
		return nil, errors.New("the session's owner gave no answer: check that all nodes run the same version")
	case answer[0] == answered:
		return answer[1:], nil
	case answer[0] == noSession:
		return nil, ErrNoSession
	}
	return nil, errors.New(string(answer[1:]))
}

// answer serves a call at the owner. Every outcome waits for the fence, since a former owner's
// "no" may be as wrong as its "yes".
func (n *Node) answer(ctx context.Context, owned *store.Shard, call []byte) ([]byte, error) {
	const header = 1 + len(wick.SessionID{})
	if len(call) < header {
		return nil, errors.New("the call is cut short")
	}
	sh := n.shard(owned)
	if sh == nil {
		return nil, store.ErrLost
	}
	answer, err := sh.update(ctx, wick.SessionID(call[1:]), call[0], call[header:])
	switch {
	case err == nil:
		return append([]byte{answered}, answer...), nil
	case errors.Is(err, driver.ErrRetired) || errors.Is(err, store.ErrLost) || sh.lost():
		return nil, store.ErrLost // which has the caller try again
	case ctx.Err() != nil:
		return nil, ctx.Err()
	}
	if err := sh.commit(ctx, nil); err != nil {
		return nil, err
	}
	if errors.Is(err, ErrNoSession) {
		return []byte{noSession}, nil
	}
	return fmt.Append([]byte{failed}, err), nil
}

// update answers a request in one step of its session, and waits until that is saved.
func (sh *shard) update(ctx context.Context, id wick.SessionID, verb byte, request []byte) (answer []byte, err error) {
	r, err := sh.load(id)
	if err != nil {
		return nil, err
	}
	err = r.driver.Update(ctx, func(tx *driver.Tx) (err error) {
		if tx.Status().Opening {
			return ErrNoSession
		}
		answer, err = sh.node.respond((*wick.Tx)(tx), verb, request)
		return err
	})
	return answer, err
}

func (n *Node) respond(tx *wick.Tx, verb byte, request []byte) ([]byte, error) {
	switch {
	case verb == verbStatus:
		return json.Marshal(tx.Status())
	case n.cfg.Answer == nil:
		return nil, errors.New("the service takes no calls: set Config.Answer on every node")
	}
	return n.cfg.Answer(tx, request)
}
