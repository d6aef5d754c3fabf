package deploy

import (
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/internal/rigs/must"
)

func TestTheDesksUnitMayWriteWhereItsFoldersAre(t *testing.T) {
	unit := string(must.Get(deskUnit("/srv/tips 100%/", nil, "/var/lib/wick/documents"))(t))
	for _, want := range []string{`ReadWritePaths=/var/lib/wick /etc/wick/public "/srv/tips 100%%"`, `RequiresMountsFor=/var/lib/wick "/srv/tips 100%%"`} {
		if !strings.Contains(unit, want+"\n") {
			t.Errorf("there is no line %s in:\n%s", want, unit)
		}
	}
}

func TestAFolderThatTheUnitHidesIsRefused(t *testing.T) {
	for _, folder := range []string{"documents", "~/documents", "/etc/wick/documents", "/home/wick/tips", "/root", "/tmp/tips", "/srv/../var/tmp/tips"} {
		if _, err := deskUnit(folder); err == nil || !strings.Contains(err.Error(), folder) {
			t.Errorf("%s gives %v", folder, err)
		}
	}
	must.Get(deskUnit("/homes/tips", "../spool"))(t)
}

func TestADeskMayWriteInItsMirrorsFolder(t *testing.T) {
	var desk map[string]any
	must.Succeed(t, toml.Unmarshal([]byte("documents = '/srv/a'\n[[mirror]]\nurl = 'b'\n[[mirror]]\ndocuments = '/mnt/c'"), &desk))
	if unit := string(must.Get(deskUnit(archiveFolders(desk)...))(t)); !strings.Contains(unit, ` "/srv/a" "/mnt/c"`) {
		t.Errorf("the unit is\n%s", unit)
	}
}
