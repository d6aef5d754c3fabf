package deploy

import (
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
)

func TestTheDesksUnitMayWriteWhereItsFoldersAre(t *testing.T) {
	unit := string(must.Get(deskUnit("/srv/tips 100%/", nil, "/var/lib/wick/documents", "/etc/wick/documents", "documents"))(t))
	for _, want := range []string{`ReadWritePaths=/var/lib/wick /etc/wick/public "/srv/tips 100%%"`, `RequiresMountsFor=/var/lib/wick "/srv/tips 100%%"`} {
		if !strings.Contains(unit, want+"\n") {
			t.Errorf("there is no line %s in:\n%s", want, unit)
		}
	}
}
