package intake_test

import (
	"errors"
	"io"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/must"
	"example.org/wick/internal/testnet"
	"example.org/wick/internal/testservice"
)

// restartInMidRequest has a source send two requests, and restarts the node when the service has
// read half of the first and has not yet accepted the second. It returns the source's end of the first.
func restartInMidRequest(t *testing.T, cfg intake.Config) (*intake.Node, *wick.Stream) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, cfg)
	session := must.Get(s.Dial(s.Source()))(t)
	var requests []*wick.Stream
	for _, text := range []string{"header, body", "untouched"} {
		stream := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
		must.Get(stream.Write([]byte(text)))(t)
		must.Succeed(t, stream.WaitSaved(ctx))
		requests = append(requests, stream)
	}
	served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
	expect(t, served, "header, ")
	must.Succeed(t, served.Session().Update(ctx, func(*wick.Tx) error { return nil })) // which saves the reading
	s.Stop(0)
	s.Start()
	return s.Nodes[0], requests[0]
}

func TestAHalfReadStreamIsResetAndAnUntouchedOneIsServed(t *testing.T) {
	t.Parallel()
	node, first := restartInMidRequest(t, intake.Config{})
	expect(t, must.Get(node.Accept())(t), "untouched")
	if _, err := io.ReadAll(first); !errors.Is(err, wick.ErrReset) {
		t.Errorf("the source's wait for an answer ended with %v", err)
	}
}

func TestAServiceCanAskToResumeItsStreams(t *testing.T) {
	t.Parallel()
	node, _ := restartInMidRequest(t, intake.Config{ResumeStreams: true})
	for _, want := range []string{"body", "untouched"} {
		stream := must.Get(node.Accept())(t).(*wick.Stream)
		if stream.Resumed() != (want == "body") {
			t.Errorf("%q: Resumed is %v", want, stream.Resumed())
		}
		expect(t, stream, want)
	}
}
