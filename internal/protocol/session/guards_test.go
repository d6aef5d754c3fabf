package session

import (
	"maps"
	"testing"
	"time"

	"example.org/wick/internal/protocol/cloak"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/must"
)

func TestMessagesOfTheWrongShapeAreRefused(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	forward := w.source.forward(w.Now, agenda{}, false)
	body := (&body{life: w.source.life, number: 1 << 20}).appendHeader(nil, false)
	for name, message := range map[string][]byte{
		"cut short":       forward[:len(forward)-1],
		"of a wrong kind": append([]byte{kindReply}, w.source.keys.forward.seal(kindForward, w.source.id, nil, body)[1:]...),
	} {
		_, _, _, err := Route(message)
		w.require(err == ErrForged && w.intake.Receive(w.Now, w.View, message) == ErrForged, "a message %s was taken", name)
	}
}

func TestSavedStateThatIsCutShortIsDamaged(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	for _, key := range []string{keyState, keySecrets} {
		var ends [2]party
		for side := range ends {
			ends[side].disk = maps.Clone(w.ends[side].disk)
			ends[side].disk[key] = ends[side].disk[key][:len(ends[side].disk[key])-1]
		}
		_, sourceErr := restoreSource(w.Now, ends[stream.Source].entries())
		_, intakeErr := ends[stream.Intake].restoreIntake(w.Now, &w.config, w.source.ID())
		w.require(sourceErr == ErrDamaged && intakeErr == ErrDamaged, "with %q cut short: %v, and %v", key, sourceErr, intakeErr)
	}
}

func TestASourceWithNoViewOrNoGatewaySendsNothing(t *testing.T) {
	w := newWorld(t, 1, lossy())
	s := must.Get(newCloaked(w.Now, cloak.Config{}, nil))(t)
	s.Flush(w.Now)
	w.require(s.Slot(w.Now) == nil && s.Stretch(time.Second) == time.Second, "it acts with no view")
	s.SetNetwork(w.Now, w.View, nil)
	w.require(s.hello(w.Now) == nil, "it says hello with no blocks for the answer")
}

func TestAWelcomeDoesNotReviveAnOpeningThatIsOver(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0))
	w.until(time.Minute, func() bool { return w.intake != nil })
	w.source.Abort()
	w.FlushSource()
	w.run(10 * time.Second)
	w.require(!w.source.Welcomed(), "it took the keys")
}

func TestDrawingTheCellThatItHasKeepsASourcesName(t *testing.T) {
	w := newWorld(t, 1, lossy())
	id := w.source.ID()
	w.source.SetCells([]Vacancy{{Cell: 0}})
	w.require(w.source.ID() == id, "the opening began again")
}
