package source

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// Stretching a codename takes seconds, in which another copy may reconnect, or erase.
func TestUnlockingGoesByTheFolderAsItIsOnceTheCodenameIsStretched(t *testing.T) {
	virtual.Test(t, testUnlockingGoesByTheFolderAsItIsOnceTheCodenameIsStretched)
}

func testUnlockingGoesByTheFolderAsItIsOnceTheCodenameIsStretched(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	p := newPerson(t, r.Network, r.Address)
	dir := filepath.Join(t.TempDir(), "folder")
	first := p.enter(dir, Entrance{})
	failSession(t, first)
	second := p.start(dir)
	must.Succeed(t, second.unlock(ctx, false, func(settingsSalt) lanternpost.Secret {
		must.Succeed(t, first.Reconnect(ctx))
		r.Stop(0)
		must.Succeed(t, first.Send(ctx, "", "the tip"))
		first.Lock()
		r.Restart(0)
		return p.secret
	}))
	if got := p.sees(second); got != "the tip" {
		t.Errorf("the source sees %q", got)
	}

	second.Lock()
	err := second.unlock(ctx, true, func(settingsSalt) lanternpost.Secret {
		must.Succeed(t, first.Erase())
		return p.secret
	})
	if left, _ := os.ReadDir(dir); err == nil || len(left) > 0 {
		t.Errorf("after erasing, unlocking gives %v, and the folder has %v", err, left)
	}
}

func TestASecondCopyThatOpensDuringAReconnectionCarriesItOn(t *testing.T) {
	virtual.Test(t, testASecondCopyThatOpensDuringAReconnectionCarriesItOn)
}

func testASecondCopyThatOpensDuringAReconnectionCarriesItOn(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	dir := t.TempDir()
	c := p.enter(dir, Entrance{})
	strand(t, r, c)
	r.Stop(0)
	result := reconnecting(t.Context(), t, c)
	second := p.unlock(dir)
	r.Restart(0)
	if result() == nil {
		t.Error("both copies have the folder")
	}
	must.Succeed(t, second.current().conversation.WaitSent(t.Context()))
	if err := second.CheckSent(); err != nil || p.sees(second) != "proof" {
		t.Errorf("the source sees %q, and is told %v", p.sees(second), err)
	}
}

func TestOnlyOneOfTwoCopiesBeginsInAFolder(t *testing.T) {
	virtual.Test(t, testOnlyOneOfTwoCopiesBeginsInAFolder)
}

func testOnlyOneOfTwoCopiesBeginsInAFolder(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	dir := filepath.Join(t.TempDir(), "folder")
	entered := make(chan error)
	for range 2 {
		p := newPerson(t, r.Network, r.Address)
		c := p.start(dir)
		var salt settingsSalt
		rand.Read(salt[:])
		c.prepared = preparation{address: p.address, await: func() (lanternpost.Secret, settingsKey) { return p.secret, salt.key(p.secret) }}
		go func() { entered <- c.Enter(t.Context(), Entrance{Address: p.address}) }()
	}
	first := <-entered
	second := <-entered
	if err := errors.Join(first, second); (first == nil) == (second == nil) || !errors.Is(err, ErrOccupied) && !errors.Is(err, errInUse) {
		t.Errorf("they give %v and %v", first, second)
	}
}

// Erasing waits for no other copy, so it can come between that one's last look and its saving.
func TestSettingsThatAreSavedTooLateDoNotOutliveErasing(t *testing.T) {
	c := New(t.TempDir(), nil)
	var salt settingsSalt
	err := c.commit(&opened{settings: settings{Folder: folderPrefix + rand.Text()}, key: salt.key(lanternpost.Secret{})})
	if !errors.Is(err, ErrLocked) || c.Stored() {
		t.Errorf("got %v", err)
	}
}

func TestAReconnectionThatIsGivenUpLeavesTheLinkToItsFolder(t *testing.T) {
	virtual.Test(t, testAReconnectionThatIsGivenUpLeavesTheLinkToItsFolder)
}

func testAReconnectionThatIsGivenUpLeavesTheLinkToItsFolder(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	link := filepath.Join(t.TempDir(), "link")
	must.Succeed(t, os.Symlink(t.TempDir(), link))
	c := newPerson(t, r.Network, r.Address).enter(link, Entrance{})
	strand(t, r, c)
	trying, giveUp := context.WithCancel(t.Context())
	r.Stop(0)
	result := reconnecting(trying, t, c)
	giveUp()
	if err := result(); err == nil || !c.Unlocked() {
		t.Errorf("after %v, the conversation is taken for erased", err)
	}
}

// A codename that was not drawn here first asks whether it has begun. Clearing that question away must not let another copy in.
func TestASecondTryAtBeginningKeepsOtherCopiesOut(t *testing.T) {
	virtual.Test(t, testASecondTryAtBeginningKeepsOtherCopiesOut)
}

func testASecondTryAtBeginningKeepsOtherCopiesOut(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	dir := filepath.Join(t.TempDir(), "folder")
	var copies []*Client
	for range 2 {
		p := newPerson(t, r.Network, r.Address)
		c := p.start(dir)
		var salt settingsSalt
		rand.Read(salt[:])
		c.prepared = preparation{address: p.address, await: func() (lanternpost.Secret, settingsKey) { return p.secret, salt.key(p.secret) }}
		copies = append(copies, c)
	}
	entered := make(chan error)
	stretch := copies[0].prepared.await
	copies[0].prepared.await = func() (lanternpost.Secret, settingsKey) { // by now it has its claim
		go func() { entered <- copies[1].Enter(t.Context(), Entrance{Address: r.Address}) }()
		return stretch()
	}
	first := copies[0].Enter(t.Context(), Entrance{Address: r.Address})
	second := <-entered
	if first != nil || !errors.Is(second, ErrOccupied) && !errors.Is(second, errInUse) {
		t.Errorf("they give %v and %v", first, second)
	}
}

// A claim is on the folder itself, so it would go with that.
func TestErasingLetsNoCopyPastAnothersClaim(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "folder")
	release := must.Get(New(dir, nil).claim(t.Context(), true))(t)
	second := New(dir, nil)
	must.Succeed(t, second.Erase())
	once, cancel := context.WithCancel(t.Context())
	cancel()
	if letGo, err := second.claim(once, true); err == nil {
		t.Error("both copies have the claim")
		letGo()
	}
	release()
	if _, err := os.Stat(dir); err == nil {
		t.Error("the folder is left")
	}
}
