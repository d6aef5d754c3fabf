package session

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/sim"
)

// revoke restarts the service with new keys. The source hears of it with the view, after a lag.
func (w *world) revoke(outage, lag time.Duration) {
	stolen := w.steal()
	w.lostKeys = append(w.lostKeys, stolen.keys)
	if next := stolen.rekey.next; next != nil {
		w.lostKeys = append(w.lostKeys, next.keys)
	}
	w.config.Revocations++
	w.restartIntake(outage)
	w.After(outage+lag, func() {
		if w.source != nil { // it is about to drop those that were lapsing, too
			for _, previous := range w.source.rekey.previous {
				w.lostKeys = append(w.lostKeys, keys{reply: *previous.key})
			}
		}
		w.Revocations = w.config.Revocations
		w.Publish()
	})
}

// loseKeys excuses the intake for being unable to open what is under the source's present keys.
func (w *world) loseKeys() {
	if w.source != nil {
		w.lostKeys = append(w.lostKeys, w.source.keys)
	}
}

func (w *world) underLostKeys(message []byte) bool {
	kind, _, sealed, _ := unwrap(message)
	return slices.ContainsFunc(w.lostKeys, func(k keys) bool {
		return k.forward.open(kind, sealed).Err() == nil || k.reply.open(kind, sealed).Err() == nil
	})
}

// underRevokedKey reports whether a hello is a true one, for a handshake key that has been revoked.
func (w *world) underRevokedKey(message []byte) bool {
	for revocations := range w.config.Revocations {
		_, handshake := sim.KeyAfter(revocations)
		_, err := ParseHello(handshake, message)
		if err == nil {
			return true
		}
	}
	return false
}

// holds reports whether either end has one of these keys, on its disk or in its memory.
func (w *world) holds(k keys) bool {
	inMemory := []*key{&w.source.keys.forward, &w.source.keys.reply, &w.intake.keys.forward, &w.intake.keys.reply, w.intake.rekey.previous.key}
	for _, previous := range w.source.rekey.previous {
		inMemory = append(inMemory, previous.key)
	}
	for _, half := range []key{k.forward, k.reply} {
		for _, p := range w.ends {
			if bytes.Contains(p.disk[keySecrets], half[:]) {
				return true
			}
		}
		if slices.ContainsFunc(inMemory, func(held *key) bool { return held != nil && *held == half }) {
			return true
		}
	}
	return false
}

func (w *world) converse(id stream.ID) {
	for side := range stream.Side(2) {
		w.require(w.until(eventually, w.say(side, id, 100)), "what end %d said never arrived", side)
	}
}

func TestALongSessionChangesItsKeysAndErasesTheOldOnes(t *testing.T) {
	w := newWorld(t, 1, lossy()).open()
	w.keepsReplyKeys = true
	id := w.chat(false)
	for range 4 {
		old := w.source.keys
		w.require(w.until(limits.RekeyEvery+5*time.Minute, func() bool { return w.intake.keys != old }), "the keys never changed")
		w.converse(id)
		w.run(2 * limits.LongestWay)
		w.require(!w.holds(old), "an old key is still there")
	}
}

func TestAnUploadThatLeavesNoSlotFreeStillChangesItsKeys(t *testing.T) {
	c := lossy()
	c.constant = true
	w := newWorld(t, 1, c).open()
	done := w.upload(w.chat(true), 20<<20)
	old := w.source.keys
	w.source.rekey.dueAt = w.Now.Add(time.Minute)
	w.require(w.until(rekeyGrace+5*time.Minute, func() bool { return w.intake.keys != old }), "the keys never changed")
	w.require(!done(), "the upload was over by then")
}

func TestAChangeOfKeysTakesOnlySlotsThatWouldBeCover(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, lossy()).open()
		w.run(5 * time.Minute)
		old := w.source.keys
		w.source.rekey.dueAt = w.Now
		spent := w.tally.spent
		changed := w.until(10*time.Minute, func() bool {
			w.require(w.source.Pacer.Level() == quiet, "the source's pace changed")
			return w.intake.keys != old
		})
		w.require(changed && w.tally.spent == spent, "changed: %v; the stock's spending went from %v to %v", changed, spent, w.tally.spent)
	}
}

// TestChangingKeysInAStorm is TestSimulation with changes of keys as often as they can safely come,
// and in every other run with revocations.
func TestChangingKeysInAStorm(t *testing.T) {
	const groups = 4
	for group := range uint64(groups) {
		t.Run(fmt.Sprint(group), func(t *testing.T) {
			t.Parallel()
			for seed := 1 + group; seed <= *seeds/10; seed += groups {
				stormOfKeys(t, seed)
			}
		})
	}
}

// In this storm the intake hears nothing between two changes, and a paused relay holds a reply
// under the key from before both.
func TestAReplyOutlivesTwoChangesOfKeys(t *testing.T) {
	t.Parallel()
	stormOfKeys(t, 1012)
}

func stormOfKeys(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 2))
	w := newWorld(t, seed, conditions{sim.Conditions{
		Relays: oneOf(r, 1, 3, 10), Gateways: oneOf(r, 2, 3),
		Hold: oneOf(r, 50*time.Millisecond, 450*time.Millisecond), KeyLifetime: time.Hour,
		Duplicate: oneOf(r, 0, 0.3), Dawdle: oneOf(r, 0, 0.05),
	}, settings{
		constant: r.IntN(20) == 0,
		config:   IntakeConfig{Capacity: oneOf(r, 4, 16, 64)},
	}}.losing(oneOf(r, 0, 0.1, 0.25))).open()
	w.keepsReplyKeys = true

	const (
		rounds = 3
		round  = 3 * limits.LongestWay
		burst  = 20 * time.Second
	)
	seen := map[keys]bool{}
	for range rounds {
		w.require(w.until(eventually, func() bool { return w.source != nil && w.source.hasKeys() }), "the source has no keys")
		before := w.source.keys
		seen[before] = true
		w.source.rekey.dueAt = w.Now
		w.source.rekey.madeAt = w.Now.Add(-limits.RekeyEvery)
		w.source.saveSecrets()
		w.FlushSource()
		for range r.IntN(12) {
			w.After(w.Uniform(0, burst), w.act)
		}
		for range r.IntN(5) {
			w.After(w.Uniform(0, burst), w.misfortune)
		}
		w.After(w.Uniform(0, burst), func() { w.crashIntake(time.Second) })
		w.run(burst)
		if seed%2 == 0 && r.IntN(2) == 0 {
			w.until(eventually, func() bool { return w.source != nil && !w.intakeDown })
			w.lostKeys = append(w.lostKeys, before)
			w.revoke(w.Uniform(0, 5*time.Second), w.Uniform(0, 5*time.Second))
			w.After(w.Uniform(0, burst), w.misfortune)
		}
		w.until(time.Hour, func() bool { return w.source != nil && !seen[w.source.keys] && w.source.hasKeys() })
		w.run(round)
	}
	w.require(len(seen) == rounds, "the keys changed only %d times", len(seen)-1)

	w.Loss = 0
	w.Dawdle = 0
	w.require(w.until(time.Hour, w.idle), "bytes were never delivered")
	w.checkComplete()
	w.require(w.until(time.Hour, w.closeStreams), "streams never finished")
	w.converse(w.chat(false))
}

func TestABackupWithEarlierKeysCarriesOn(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, lossy()).open()
		id := w.chat(false)
		restore := w.backup(stream.Intake)
		old := w.source.keys
		w.run(3 * limits.RekeyEvery)
		w.require(!w.holds(old), "the keys never changed")
		restore()
		w.require(w.until(5*time.Minute, w.say(stream.Intake, id, 100)), "the reply stalled")
	}
}

func TestAnOldFolderWithEarlierKeysIsSuperseded(t *testing.T) {
	w := newWorld(t, 1, lossy()).open()
	restore := w.backup(stream.Source)
	w.loseKeys()
	for range 2 {
		w.crashSource(time.Second)
		w.run(limits.RekeyEvery)
	}
	restore()
	w.require(w.until(2*time.Minute, w.source.Finished) && w.source.Cause() == Superseded, "the old folder ended as %v", w.source.Cause())
	w.require(w.intake.Cause() == Running, "it took the session with it")
}

// steal returns the session as a thief has it, who has copied the intake's disk.
func (w *world) steal() *Intake {
	config := w.config
	thief, err := w.ends[stream.Intake].restoreIntake(w.Now, &config, w.intake.ID())
	w.require(err == nil, "stealing: %v", err)
	return thief
}

func TestAfterARevocationAThiefCannotPoseAsTheService(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		w := newWorld(t, 1, lossy().losing(0)).open()
		id := w.chat(false)
		w.run(time.Minute)
		thief := w.steal()
		w.crashIntake(time.Hour) // so the source is told by the view alone, and gets no new keys
		if revoked {
			w.Revocations++
			w.Publish()
		}
		thief.Streams.Stream(id).Write([]byte("meet me"))
		replies := thief.Flush(w.Now, w.View).Replies
		w.require(len(replies) > 0, "the thief sent nothing")
		for _, reply := range replies {
			spec := w.specOf(reply)
			w.source.Receive(w.Now, spec.Label, append(spec.Seed[:], reply.Message...))
		}
		heard := w.source.Streams.Stream(id).Status().Received > 0
		w.require(heard != revoked, "revoked: %v; the source heard the thief: %v", revoked, heard)
	}
}

func TestASourceNeverGoesBackOnARevocation(t *testing.T) {
	w := newWorld(t, 1, lossy()).open()
	id := w.chat(false)
	stolen := w.source.keys
	w.crashIntake(time.Hour)
	w.Revocations++
	w.Publish()

	w.Revocations--
	w.crashSource(time.Second)
	w.onPacket = func([]byte) { w.require(false, "the source sent something by a view that has gone back") }
	w.run(2 * time.Second)
	w.say(stream.Source, id, 100)
	w.run(5 * time.Minute)
	w.require(w.source.keys != stolen, "the stolen keys came back")
}

func TestAfterARevocationAThiefCannotPoseAsTheSource(t *testing.T) {
	w := newWorld(t, 1, lossy()).open()
	id := w.chat(false)
	w.run(time.Minute)
	thief := w.steal()
	// Before the revocation it can, and claims a life that the source will never reach.
	const lastLife = 1<<32 - 1
	forged := thief.keys.forward.seal(kindForward, thief.id, nil, (&body{life: lastLife, number: 1}).appendHeader(nil, false))
	w.Isolate(30 * time.Second)
	w.run(10 * time.Second)
	w.require(w.intake.Receive(w.Now, w.View, forged) == nil && w.intake.life == lastLife, "the control failed")
	w.flushIntake()
	w.run(time.Second)

	w.revoke(time.Second, 0)
	w.run(2 * time.Second)
	w.require(w.intake.Receive(w.Now, w.View, forged) != nil, "the stolen keys still work")

	// The thief has all that the intake had, and so all but the source's signing key.
	impostor := newWorld(t, 2, lossy()).open().source
	impostor.id = thief.id
	impostor.bond = thief.bond
	impostor.rekey.revocations = 1
	knock, err := ParseHello(sim.ServiceKEM, impostor.hello(w.Now))
	w.require(err == nil, "knocking: %v", err)
	w.intake.Hello(w.Now, w.View, knock)
	w.require(len(w.intake.replies) == 0 && w.intake.rekey.next == nil, "the thief was given new keys")

	w.converse(id)
	w.require(!w.holds(thief.keys), "the stolen keys are still there")
}

// knock returns a knock for new keys, as the intake reads it.
func (w *world) knock() *Hello {
	w.source.rekey.dueAt = w.Now
	_, handshake := sim.KeyAfter(w.Revocations)
	return must.Get(ParseHello(handshake, w.source.hello(w.Now)))(w.tb)
}

// answerTo returns the intake's first reply to a knock, or nil, and whether that waits for its keys to be saved.
func (w *world) answerTo(knock *Hello) (reply *Reply, saved bool) {
	w.intake.Hello(w.Now, w.View, knock)
	b := w.intake.Flush(w.Now, w.View)
	if len(b.Replies) == 0 {
		return nil, false
	}
	return &b.Replies[0], lookup(b.Changes, keySecrets) != nil
}

func (w *world) hand(reply *Reply) error {
	spec := w.specOf(*reply)
	return w.source.Receive(w.Now, spec.Label, sim.Payload(spec, reply.Message))
}

func TestTheStepsOfAChangeOfKeys(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	w.run(time.Minute)
	first := w.knock()
	answer, saved := w.answerTo(first)
	w.require(answer != nil && saved, "new keys were not saved before they were offered")
	offered := w.intake.rekey.next.keys
	again, _ := w.answerTo(w.knock())
	w.require(again != nil && w.intake.rekey.next.keys == offered, "the same offer did not get the same keys")
	w.require(w.hand(answer) == nil && w.hand(again) == ErrForged && w.source.keys == offered, "the source did not take them just once")

	// A knock that asks for nothing is all that the intake hears under those keys.
	answer, _ = w.answerTo(must.Get(ParseHello(sim.ServiceKEM, w.source.hello(w.Now)))(t))
	w.require(answer == nil && w.intake.keys == offered, "the intake did not just move to the keys of a knock")

	answer, _ = w.answerTo(w.knock())
	offered = w.intake.rekey.next.keys
	replayed, _ := w.answerTo(first)
	w.require(replayed == nil && w.intake.rekey.next.keys == offered, "an old knock displaced the newest keys")
	w.require(w.hand(answer) == nil && !w.source.rekey.previous[0].until.IsZero(), "the keys before last are kept for good")
}

func TestNewKeysRestOnTheBond(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	answer, _ := w.answerTo(w.knock())
	w.source.bond[0]++
	w.require(w.hand(answer) == ErrForged, "they were made without it")
}

// Neither end may go on counting a stock that a knock shows to be useless.
func TestAKnockCanEndAStock(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	w.intake.keys = randomKeys()
	answer, _ := w.answerTo(w.knock())
	w.require(w.hand(answer) == nil && w.source.Stock() == 0, "the keys differed, and the source still counts its blocks")
	w.source.nextLife()
	w.answerTo(w.knock())
	w.require(w.intake.Stock() == 0, "the intake keeps the blocks of an earlier life")
}

func TestARevocationLeavesTheSourceNothingThatAThiefHas(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	old := w.source.keys
	answer, _ := w.answerTo(w.knock())
	must.Succeed(t, w.hand(answer))
	secret := w.source.secret
	w.source.SetServiceKey(w.Now, 1, nil)
	kept := slices.ContainsFunc(w.source.rekey.previous, func(l lapsingKey) bool { return *l.key == old.reply })
	w.require(!kept && w.source.secret != secret, "an earlier key, or the secret of its knocks, is still in use")
	w.require(w.source.hello(w.Now) == nil, "it knocks under the revoked handshake key")

	w.FlushSource()
	restarted := must.Get(restoreSource(w.Now, w.ends[stream.Source].entries()))(t)
	w.require(!restarted.rekey.dueAt.After(w.Now), "after a restart it is in no hurry for new keys")
}

func TestAKnockIsSignedWhole(t *testing.T) {
	for name, forge := range map[string]func(*world, *Hello){
		"its offer":  func(w *world, h *Hello) { h.offer = (&sourceKeys{}).offerKey().PublicKey().Bytes() },
		"its secret": func(_ *world, h *Hello) { h.secret[0]++ },
		"its check":  func(_ *world, h *Hello) { h.check[0]++ },
		"its life":   func(_ *world, h *Hello) { h.life++ },
		"its serial": func(_ *world, h *Hello) { h.serial++ },
		"its wish": func(w *world, h *Hello) {
			h.rekey = false
			h.check[0]++
			h.signature = ed25519.Sign(ed25519.NewKeyFromSeed(w.source.rekey.signer[:]), h.signed(&w.source.bond, 0))
			h.rekey = true
		},
		"the bond":        func(w *world, _ *Hello) { w.intake.bond[0]++ },
		"the revocations": func(w *world, _ *Hello) { w.intake.rekey.revocations++ },
	} {
		w := newWorld(t, 1, lossy().losing(0)).open()
		knock := w.knock()
		forge(w, knock)
		answer, _ := w.answerTo(knock)
		w.require(answer == nil, "a knock was answered, though %s differed", name)
	}
}

// A thief who has the keys can send a reply whose number no true one would pass.
func TestARevocationUndoesAThiefsNumbers(t *testing.T) {
	w := newWorld(t, 1, lossy().losing(0)).open()
	w.source.newest = maxPacketNumber
	w.revoke(time.Second, 0)
	w.run(2 * time.Minute)
	w.require(w.source.newest < maxPacketNumber && w.source.Stock() > 0, "the source takes no snapshot")
}

// Whoever stole the handshake key can read the hellos so far, and answer them.
func TestARevocationStartsAnOpeningAgain(t *testing.T) {
	w := newWorld(t, 1, lossy())
	stolen := w.source.secret
	w.Revocations++
	w.Publish()
	w.require(w.source.secret != stolen && !w.source.rekey.revoked, "the opening goes on with its old secret")
}

func TestARestartDoesNotPutOffAChangeOfKeys(t *testing.T) {
	for _, clock := range []time.Duration{-24 * time.Hour, limits.RekeyEvery} { // set back, or merely later
		w := newWorld(t, 1, lossy()).open()
		now := w.Now.Add(clock)
		source := must.Get(restoreSource(now, w.ends[stream.Source].entries()))(t)
		w.require(source.rekeyDue(now, 0), "with the clock at %v, no change is due", clock)
	}
}
