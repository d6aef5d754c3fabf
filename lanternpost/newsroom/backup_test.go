package newsroom

import (
	"bytes"
	"testing"

	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost"
)

func TestABackupAfterADeletionHasNoReplyThatWasWaiting(t *testing.T) {
	virtual.Test(t, testABackupAfterADeletionHasNoReplyThatWasWaiting)
}

func testABackupAfterADeletionHasNoReplyThatWasWaiting(t *testing.T) {
	r := startLoneRoom(t)
	spool := must.Get(spoolconfig.Of(r.service.Configs[0]))(t)
	admin := must.Get(replica.NewAdmin(spool))(t)
	defer admin.Close()
	c := r.tip(lanternpost.Secret{})
	id := c.ID()
	c.Close()
	text := []byte("meet me at the harbour")
	must.Get(r.Send(r.ctx, id, Message{Text: text}))(t)
	must.Succeed(t, r.Delete(r.ctx, id))

	var backup bytes.Buffer
	must.Succeed(t, admin.Backup(r.ctx, &backup))
	must.Succeed(t, replica.ReadBackup(spool, &backup, func(e replica.Entry) error {
		if bytes.Contains(e.Value, text) {
			t.Errorf("the backup has the deleted reply, in %q", e.Key)
		}
		return nil
	}))
}
