package session

import (
	"iter"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/protocol/supply"
)

// heir returns an owner beside the world's, which has found only the first places of its row. Nothing that it does is saved.
func (w *world) heir(places int) *Intake {
	p := &w.ends[stream.Intake]
	id := w.intake.ID()
	s, err := RestoreIntake(w.Now, &w.config, id, p.entries(), p.rows(id, 0, places), nil)
	w.require(err == nil, "restoring the intake: %v", err)
	return s
}

// passOn gives s a packet, unless that is nil.
func (w *world) passOn(s *Intake, packet []byte) {
	if packet != nil {
		_, _, message, err := Route(packet)
		w.require(err == nil && s.Receive(w.Now, w.View, message) == nil, "the packet was refused")
	}
}

func TestALostRowIsSoughtOnlyWhileItsBlocksMayWork(t *testing.T) {
	c := gentle()
	c.KeyLifetime = 5 * time.Minute
	w := newWorld(t, 1, c).open()
	id := w.chat(false)
	w.run(time.Minute)
	w.Filter = func(bool) bool { return false }
	var sought time.Time
	w.config.Fetch = func(ID) { sought = w.Now }
	w.config.Shelf = func(ID, int, int) iter.Seq[Row] { return slices.Values([]Row{nil}) }
	latest := w.Now.Add(2 * c.KeyLifetime) // if an epoch had just begun
	w.restartIntake(time.Second)
	w.run(2 * time.Second)
	arrived := w.say(stream.Intake, id, 100)
	w.run(2*c.KeyLifetime + time.Minute)
	w.require(sought.After(latest.Add(-2*unloaded(w.View))), "it gave up %v early", latest.Sub(sought))

	sought = time.Time{}
	w.run(time.Minute)
	w.require(sought.IsZero(), "it looks for blocks that have expired")
	w.crashIntake(time.Second)
	w.run(time.Minute)
	w.require(sought.IsZero(), "the next owner looks for them")
	w.Filter = func(bool) bool { return true }
	w.require(w.until(10*time.Minute, arrived), "the reply has not come")
}

func TestAnOwnerThatFoundFewBlocksCostsItsHeirNone(t *testing.T) {
	w := newWorld(t, 1, gentle().losing(0)).open()
	w.run(time.Minute)
	heir := w.heir(w.config.Capacity)
	had := heir.Stock()
	w.passOn(heir, w.heir(3).ForHeir())
	w.require(heir.Stock() == had, "%d blocks of %d are left", heir.Stock(), had)
}

func TestAnHeirIsNotSentBlocksThatAreOnTheShelf(t *testing.T) {
	w := newWorld(t, 1, gentle().losing(0)).open()
	w.run(time.Minute)
	w.require(w.intake.Stock() > 0 && !w.intake.HasUnsavedSupply(), "the stock is not saved")
	w.require(w.intake.ForHeir() == nil, "a packet would cost the heir a commit, and its wait for a late row")
}

// The copy is of a supply whose blocks have all been spent. It names one of the row as dead.
func TestASupplyThatBringsNothingDoesNotEndTheWaitForARow(t *testing.T) {
	w := newWorld(t, 1, gentle().losing(0)).open()
	id := w.chat(false)
	w.say(stream.Intake, id, 5000)
	w.run(time.Minute)
	whole := w.heir(w.config.Capacity)
	had := whole.Stock()
	dead := whole.stock.Pick()
	old := &supply.Supply{Kind: supply.Patient, Expiry: w.View.Expiry()}
	old.Blocks = append(old.Blocks, dead.Block)
	old.Dead.Add(dead.Number, dead.Number+1)
	w.require(dead.Number > 0, "the first block is unspent")

	heir := w.heir(0)
	heir.hear(w.Now, w.View, &body{life: heir.life, supply: old, replies: gentleReplies})
	heir.look(w.ends[stream.Intake].rows(heir.id, 0, w.config.Capacity))
	w.require(heir.Stock() == had-1, "the late row brought %d blocks of %d", heir.Stock(), had-1)
}

// An heir counts its blocks as made in the oldest recent view, which does not list the relays that have restarted since.
func TestALateRowIsJudgedByThePresentView(t *testing.T) {
	w := newWorld(t, 1, gentle().losing(0)).open()
	id := w.chat(false)
	w.Crash(0, w.Rand.Perm(w.Relays)[:w.Relays/2], 0, time.Second)
	w.run(20 * time.Second)
	w.say(stream.Intake, id, 20_000)
	w.run(time.Minute)
	w.Filter = func(bool) bool { return false }
	w.say(stream.Intake, id, 100)
	w.run(100 * time.Millisecond)

	gained := func(s *Intake) (blocks int) {
		for _, e := range s.Flush(w.Now.Add(2*firstLookGap), w.View).Events {
			blocks += len(e.Blocks) * map[EventKind]int{Stocked: 1, Discarded: -1}[e.Kind]
		}
		return blocks
	}
	prompt := gained(w.heir(w.config.Capacity))
	late := gained(w.heir(0))
	w.require(prompt > 0 && late == prompt, "the row brought %d blocks when late, and %d when not", late, prompt)
}
