package mobile_test

import (
	"bytes"
	"os"
	"testing"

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
