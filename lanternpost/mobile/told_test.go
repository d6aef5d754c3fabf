package mobile_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/mobile"
	"example.org/wick/lanternpost/newsroom"
)

// A phone is an app with one conversation.
type phone struct {
	*mobile.Conversation
	*screen
	reader *mobile.Reader
	dir    string
}

func newPhone(t *testing.T, r *rig.Rig, dir string) *phone {
	config := &mobile.Config{Network: string(must.Get(os.ReadFile(r.NetworkFile()))(t)), Address: r.Address.String(), DeviceKey: bytes.Repeat([]byte{1}, 32)}
	p := &phone{reader: must.Get(mobile.OpenReader(config))(t), dir: dir}
	t.Cleanup(func() { p.reader.Close() })
	return p
}

func (p *phone) resume(t *testing.T, codename string) *phone {
	t.Helper()
	p.screen = newScreen()
	p.Conversation = must.Get(p.reader.Resume(codename, p.dir, p.screen))(t)
	return p
}

// begin returns the codename.
func (p *phone) begin(t *testing.T) string {
	codename := mobile.NewCodename()
	p.screen = newScreen()
	p.Conversation = must.Get(p.reader.Begin(codename, p.dir, p.screen))(t)
	p.await(t, mobile.Connected)
	return codename
}

func TestAFormerEditorsReplyCanBeRead(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{})
		office := r.SealMessages(false)
		ann := office.Editor("ann")
		office.Editor("ben")
		office.Publish(map[uint16][]string{0: {"ann", "ben"}})
		p := newPhone(t, r, t.TempDir())
		codename := p.begin(t)
		must.Get(p.Send("", "a tip"))(t)
		p.await(t, mobile.Connected, "saved a tip")
		must.Succeed(t, p.Close())
		ann.Write(r.Find(lanternpost.Codename(codename)), lanternpost.FromEditor, "meet me")
		office.Publish(map[uint16][]string{0: {"ben"}})
		newPhone(t, r, t.TempDir()).resume(t, codename).await(t, mobile.Connected, "saved a tip", "withheld (meet me)")
	})
}

// overtake has a phone write a message, just after another device has taken its session to write one.
func (p *phone) overtake(t *testing.T, r *rig.Rig, codename, there, here string) (position int) {
	must.Succeed(t, p.Close())
	other := newPhone(t, r, t.TempDir()).resume(t, codename)
	must.Get(other.Send("", there))(t)
	other.await(t, mobile.Connected, "saved "+there)
	r.Stop(0)
	position = must.Get(p.resume(t, codename).Send("", here))(t)
	r.Restart(0)
	p.await(t, mobile.Over, "sending "+here)
	must.Succeed(t, p.Reconnect())
	return position
}

func TestAPhoneFollowsTheNewsroomsOrder(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{})
		p := newPhone(t, r, t.TempDir())
		p.overtake(t, r, p.begin(t), "first", "second")
		p.await(t, mobile.Connected, "saved first", "saved second")
	})
}

func TestAHeldMessageCanBeSentAgainOrGivenUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{})
		for sendings, decide := range []func(*mobile.Conversation, int) error{(*mobile.Conversation).Cancel, (*mobile.Conversation).Resend} {
			p := newPhone(t, r, t.TempDir())
			position := p.overtake(t, r, p.begin(t), "yes", "yes")
			p.await(t, mobile.Connected, "saved yes", "missing yes")
			must.Succeed(t, decide(p.Conversation, position))
			p.await(t, mobile.Connected, slices.Repeat([]string{"saved yes"}, 1+sendings)...)
		}
	})
}

func TestAPhoneCanAlwaysNameItsReaders(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{})
		r.SealMessages(false).Publish(map[uint16][]string{0: {"ann", "ben"}, 1: {"ben"}})
		codename := newPhone(t, r, t.TempDir()).begin(t)
		p := newPhone(t, r, t.TempDir()).resume(t, codename)
		must.Get(p.Send("", "to all"))(t)
		p.await(t, mobile.Connected, "saved to all")

		codename = mobile.NewCodename()
		s := r.Open(lanternpost.Config{Secret: lanternpost.Codename(codename).Secret(r.Address.String()), Fresh: true})
		must.Succeed(t, s.WaitReady(t.Context()))
		must.Succeed(t, s.ChooseTeam(t.Context(), 1))
		s.Say("to ben")
		must.Succeed(t, s.WaitSent(t.Context()))
		must.Succeed(t, s.BeginWithholding(t.Context()))
		p = newPhone(t, r, t.TempDir()).resume(t, codename)
		if _, err := p.Send("", "more"); !errors.Is(err, lanternpost.ErrChooseTeam) {
			t.Fatalf("with no history, and no choice, a message gave %v", err)
		}
		must.Succeed(t, p.ChooseTeam(p.Readers().Choice(1).Number))
		must.Get(p.Send("", "more"))(t)
		p.await(t, mobile.Connected, "saved more")
	})
}

func TestAMistypedCodenameNeverHoldsTheFolder(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{})
		codename := newPhone(t, r, t.TempDir()).begin(t)
		p := newPhone(t, r, t.TempDir())
		killed := t.TempDir()
		var trying sync.WaitGroup
		trying.Go(func() { p.reader.Resume(mobile.NewCodename(), p.dir, newScreen()) })
		for len(must.Get(filepath.Glob(p.dir+"/*/session/session"))(t))+len(must.Get(filepath.Glob(p.dir+"/session/session"))(t)) == 0 {
			time.Sleep(time.Millisecond)
		}
		must.Succeed(t, os.CopyFS(killed, os.DirFS(p.dir)))
		must.Succeed(t, p.reader.Close())
		trying.Wait()
		for _, dir := range []string{p.dir, killed} {
			newPhone(t, r, dir).resume(t, codename).await(t, mobile.Connected)
			if files := must.Get(os.ReadDir(dir))(t); len(files) != 1 {
				t.Errorf("the folder has %v", files)
			}
		}
	})
}

func TestAPhoneReconnectsOnceItCanSaveAgain(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{})
		p := newPhone(t, r, filepath.Join(t.TempDir(), "here"))
		p.begin(t)
		must.Succeed(t, os.Rename(p.dir, p.dir+"-away"))
		if _, err := p.Send("1", "a tip"); err == nil {
			t.Fatal("a message was taken with no folder")
		}
		p.await(t, mobile.Over)
		must.Succeed(t, os.Rename(p.dir+"-away", p.dir))
		must.Succeed(t, p.Reconnect())
		must.Get(p.Send("1", "a tip"))(t)
		p.await(t, mobile.Connected, "saved a tip")
	})
}

func TestAPhoneReconnectsAfterAReconnectionThatItCouldNotSave(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r := rig.Start(t, 1, 0, newsroom.Config{})
		p := newPhone(t, r, filepath.Join(t.TempDir(), "here"))
		codename := p.begin(t)
		must.Succeed(t, newPhone(t, r, t.TempDir()).resume(t, codename).Close())
		p.await(t, mobile.Over)
		must.Succeed(t, os.Rename(p.dir, p.dir+"-away"))
		if p.Reconnect() == nil {
			t.Fatal("it has reconnected with no folder")
		}
		must.Succeed(t, os.RemoveAll(p.dir))
		must.Succeed(t, os.Rename(p.dir+"-away", p.dir))
		must.Succeed(t, p.Reconnect())
		p.await(t, mobile.Connected)
	})
}

func TestAPhoneIsToldOfAVoidingAndWhatWasLostStaysMissing(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		ctx := t.Context()
		r := rig.Start(t, 1, 0, newsroom.Config{})
		p := newPhone(t, r, t.TempDir())
		codename := lanternpost.Codename(p.begin(t))
		secret := codename.Secret(r.Address.String())
		must.Get(p.Send("", "lost"))(t)
		p.await(t, mobile.Connected, "saved lost")
		must.Succeed(t, r.Rooms[0].Delete(ctx, r.Find(codename)))
		p.await(t, mobile.Over, "saved lost")
		other := r.Open(lanternpost.Config{Secret: secret, Fresh: true})
		other.Say("kept")
		must.Succeed(t, other.WaitSent(ctx))
		other.Close()
		must.Succeed(t, p.Reconnect())
		p.await(t, mobile.Connected, "missing lost", "saved kept")

		other = r.Open(lanternpost.Config{Secret: secret, Return: true})
		must.Succeed(t, other.WaitReady(ctx))
		must.Succeed(t, other.Void(ctx))
		p.await(t, mobile.Over, "missing lost", "saved kept")
		for range 2 { // a second denial changes nothing
			must.Succeed(t, p.Reconnect())
			time.Sleep(20 * time.Second)
			if _, reason := p.standing(); !strings.HasPrefix(reason, "Your codename is void") {
				t.Errorf("it is told %q", reason)
			}
			if shown := p.shown(); shown[0].State != mobile.Missing || shown[1].State != mobile.Saved {
				t.Errorf("it shows %+v", shown)
			}
		}
	})
}
