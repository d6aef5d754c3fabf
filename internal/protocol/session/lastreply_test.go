package session

import (
	"maps"
	"testing"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/sim"
)

func TestALastReplyTellsOfAGoodEndAndHidesNoLoss(t *testing.T) {
	for restored, want := range map[bool]Cause{false: Closed, true: Unknown} {
		w := newWorld(t, 1, gentle().losing(0)).open()
		id := w.chat(false)
		w.run(time.Minute)
		backup := maps.Clone(w.ends[stream.Intake].disk)
		w.require(w.until(eventually, w.say(stream.Source, id, 100)), "it never arrived")
		w.run(time.Minute)
		intake := w.intake
		if restored {
			intake = must.Get((&party{disk: backup}).restoreIntake(w.Now, &w.config, w.source.ID()))(t)
		}
		w.require(intake.LastReplies() == nil, "a running session has a last reply")
		intake.Close()
		intake.Flush(w.Now, w.View) // and its replies are lost

		later := w.Now.Add(2 * limits.FarewellFor)
		knock := must.Get(ParseHello(sim.ServiceKEM, w.source.hello(later)))(t)
		last := intake.LastReplies()[0]
		must.Succeed(t, w.source.Take(later, last.Answer(knock)[0].Message))
		if got := w.source.Cause(); got != want || !w.source.Agreed() {
			t.Errorf("it ended as %q, and not %q", got, want)
		}
		knock.life--
		w.require(last.Answer(knock) == nil, "an earlier life is answered")
	}
}

// The last reply is sealed under the intake's present keys, so the source must not move on from those.
func TestASessionThatIsOverKeepsTheKeysOfItsLastReply(t *testing.T) {
	w := newWorld(t, 1, gentle().losing(0)).open()
	w.run(time.Minute)
	w.intake.Close()
	w.intake.Flush(w.Now, w.View) // and its replies are lost

	w.source.rekey.dueAt = w.Now
	if reply, _ := w.answerTo(w.knock()); reply != nil {
		must.Succeed(t, w.hand(reply))
	}

	later := w.Now.Add(2 * limits.FarewellFor)
	knock := must.Get(ParseHello(sim.ServiceKEM, w.source.hello(later)))(t)
	replies := w.intake.LastReplies()[0].Answer(knock)
	w.require(replies != nil, "the last reply does not answer its source")
	must.Succeed(t, w.source.Take(later, replies[0].Message))
	w.require(w.source.Cause() == Closed, "it ended as %q", w.source.Cause())
}

func TestALastReplyAnswersASourceThatTookKeysAndNeverShowedThem(t *testing.T) {
	w := newWorld(t, 1, gentle().losing(0)).open()
	w.run(time.Minute)
	w.source.rekey.dueAt = w.Now
	reply, _ := w.answerTo(w.knock())
	must.Succeed(t, w.hand(reply))
	w.intake.Close()
	w.intake.Flush(w.Now, w.View) // and its replies are lost

	later := w.Now.Add(2 * limits.FarewellFor)
	knock := must.Get(ParseHello(sim.ServiceKEM, w.source.hello(later)))(t)
	var replies []Reply
	for _, last := range w.intake.LastReplies() {
		replies = append(replies, last.Answer(knock)...)
	}
	w.require(replies != nil, "no last reply answers its source")
	must.Succeed(t, w.source.Take(later, replies[0].Message))
	w.require(w.source.Cause() == Closed, "it ended as %q", w.source.Cause())
}
