package desk

import (
	"testing"

	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/service/store/replica"
)

func TestGoldenRecords(t *testing.T) {
	golden.Record[account](t, "account", replica.SpoolFormat)
	golden.Record[login](t, "login", replica.SpoolFormat)
	golden.Record[invitationNote](t, "invitation", replica.SpoolFormat)
	golden.Record[suspension](t, "suspension", replica.SpoolFormat)
	golden.Record[bundle](t, "bundle", replica.SpoolFormat)
	golden.Record[event](t, "audit", replica.SpoolFormat)
	golden.Record[dispatch](t, "dispatch", replica.SpoolFormat)
	golden.Record[listRequest](t, "list-request", replica.SpoolFormat)
	golden.Record[listing](t, "listing", replica.SpoolFormat)
	golden.Record[purgeOrder](t, "purge-order", replica.SpoolFormat)
}
