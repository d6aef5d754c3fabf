package desk

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/porch"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/tipline"
)

// A newsroom that turns sealing on can seal what it has stored. What the desk itself has of that is the words of
// searches, and its sketches, which each node overwrites within a minute of sealing.

var forgetWordsMethod = intake.Method[fanout.None, int]("desk.forget-words/2")

var errNotOperator = screens.Refusal(http.StatusForbidden, "This is for the operator: see “lanternpost-desk seal-stored”.")

// serveSealStored goes on for as long as its caller waits. If it is cut short, it can be asked for again.
func (d *Desk) serveSealStored(w http.ResponseWriter, r *http.Request) {
	var body any
	body, err := answer(r.Context(), d, operators, func(v *visit, _ none) (newsroom.Stored, error) {
		porch.LetIn(r)
		http.NewResponseController(w).SetWriteDeadline(time.Time{})
		return d.sealStored(v)
	}, none{})
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		w.WriteHeader(d.explain(err).Status)
		body = map[string]string{"error": err.Error()}
	}
	json.NewEncoder(w).Encode(body) // it fails only if the client has gone
}

func (d *Desk) sealStored(v *visit) (stored newsroom.Stored, err error) {
	if v.editor.Name != operatorName {
		return stored, errNotOperator
	}
	if !d.room.Sealed() {
		return stored, screens.Refusal(http.StatusConflict, "This desk's masthead does not seal messages. Sign one that does, and restart the desks with it.")
	}
	err = v.briefly(func() error { return d.record(v, "sealed what was stored", "") })
	if err != nil {
		return stored, err
	}
	stored, err = d.room.SealStored(newsroom.As(v.ctx, ""))
	if err != nil { // an operator can be told the very cause
		return stored, screens.Refusal(http.StatusServiceUnavailable, "Not all is sealed: "+err.Error())
	}
	lost, silent := fanout.Gather(v.ctx, d.cells.Insisting(), d.cells.All(), forgetWordsMethod, fanout.None{}, longestPurge)
	if len(silent) > 0 {
		return stored, silent
	}
	for _, count := range lost {
		stored.LostBundles += count
	}
	return stored, nil
}

// forgetWordsHere takes the words of every search out of this cell's log. A line that is folded meanwhile is then in a bundle.
// It counts the bundles that are lost.
func (d *Desk) forgetWordsHere(ctx context.Context, _ fanout.None) (lost int, err error) {
	r := &redactor{Desk: d, expired: auditKey(time.Unix(0, 0)), gone: map[tipline.ID]bool{}, wordless: true}
	if err := d.inBatches(ctx, "", r.redactLines); err != nil {
		return 0, err
	}
	d.bundler.Lock()
	defer d.bundler.Unlock()
	defer d.foldedFindings.Clear()
	bundles, err := d.bundles(ctx)
	for _, b := range bundles {
		if err == nil {
			err = d.redactBundle(ctx, b, r)
		}
		if d.bundler.unread[b.entry.Key] {
			lost++
		}
	}
	return lost, err
}
