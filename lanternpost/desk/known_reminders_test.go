package desk

import (
	"crypto/x509"
	"net/mail"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testmail"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/remind"
)

func TestARecipientWhomTheMailServerPutsOffIsTriedAgain(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1106", `the reminder has reached ["ada@example.org"]`) {
		return
	}
	c := startCells(t, 1, 1, newsroom.Config{})
	d := c.all[0]
	server := testmail.Start(t)
	channel := remind.Mail{Server: server.Address, User: testmail.User, Password: testmail.Password, Roots: x509.NewCertPool()}
	channel.From = &mail.Address{Address: "desk@example.org"}
	channel.To = []*mail.Address{{Address: "ada@example.org"}, {Address: "later@example.org"}}
	channel.Roots.AppendCertsFromPEM(server.CA)
	schedule := must.Get(remind.ParseSchedule([]string{"08:00"}, ""))(t)
	d.cfg.Reminders.Schedule = schedule
	c.clock.Store(schedule.Latest(c.now()).Add(24 * time.Hour).UnixNano())
	testnet.Eventually(t, "the first try", func() bool {
		d.remind(t.Context(), channel)
		return len(server.Reached()) > 0
	})
	for range 10 {
		c.pass(reminderTurn)
		d.remind(t.Context(), channel)
	}
	if got := server.Reached(); !slices.Equal(got, []string{"ada@example.org", "later@example.org"}) {
		t.Errorf("the reminder has reached %q", got)
	}
}
