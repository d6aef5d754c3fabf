package desk

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/fanout"
)

func TestALateCopyOfABequestBringsNoRedactedLineBack(t *testing.T) {
	virtual.Test(t, testALateCopyOfABequestBringsNoRedactedLineBack)
}

func testALateCopyOfABequestBringsNoRedactedLineBack(t *testing.T) {
	c := openCells(t, 2, 1)
	ctx := t.Context()
	heir := c.all[0]
	var copied atomic.Pointer[[]intake.Entry]
	fillMethod.Serve(heir.node, func(ctx context.Context, lines []intake.Entry) (fanout.None, error) {
		copied.Store(&lines)
		return heir.fill(ctx, lines)
	})
	line := heir.auditLine(event{Action: "labelled", Detail: "the minister", Conversations: []lanternpost.ID{{1}}}) // which is gone
	isHere := func(key string) bool { return must.Get(heir.node.Get(ctx, key))(t).Value != nil }
	for range 2 { // as after a handing over that was cut short
		testnet.Eventually(t, "the bequest", func() bool { return c.all[1].bequeath(ctx, []intake.Entry{line}) == nil })
		if !isHere(line.Key) {
			t.Fatal("the heir lacks the line")
		}
	}
	testnet.Eventually(t, "its redaction", func() bool { return heir.redactAudit(ctx, c.now()) == nil && !isHere(line.Key) })

	must.Get(heir.expect(ctx, []string{line.Key}))(t)
	if _, err := heir.fill(ctx, *copied.Load()); err == nil || isHere(line.Key) {
		t.Errorf("the late copy gives %v, and the line is back: %t", err, isHere(line.Key))
	}
	must.Succeed(t, heir.expirePlaces(ctx, c.now().Add(time.Hour)))
	if isHere(placePrefix + line.Key) {
		t.Error("its place stays")
	}
}
