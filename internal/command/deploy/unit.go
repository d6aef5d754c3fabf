package deploy

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	deployfiles "example.org/wick/docs/deploy"
)

const (
	deskUnitFile    = "lanternpost-desk.service"
	serviceUnitFile = "wick-serve.service"
)

// closedFolders are those that the unit hides from a desk, and the one that install.sh overwrites.
var closedFolders = []string{"/home", "/root", "/run/user", "/tmp", "/var/tmp", "/etc/wick"}

// archiveFolders returns what a desk's settings give for documents, and for each mirror's.
func archiveFolders(desk map[string]any) []any {
	mirrors, several := desk["mirror"].([]any)
	if !several {
		mirrors = []any{desk["mirror"]}
	}
	folders := []any{desk["documents"]}
	for _, mirror := range mirrors {
		table, _ := mirror.(map[string]any)
		folders = append(folders, table["documents"])
	}
	return folders
}

// deskUnit returns the desk's unit, with leave to write in each of the folders that hosts.toml has put elsewhere.
// Under the unit all else is read-only.
func deskUnit(folders ...any) ([]byte, error) { return unitWith(deskUnitFile, folders) }

func unitWith(name string, folders []any) ([]byte, error) {
	shipped, err := deployfiles.Files.ReadFile(name)
	more := ""
	for _, setting := range folders {
		given, _ := setting.(string)
		folder := path.Clean(given)
		if !path.IsAbs(folder) {
			folder = path.Join("/etc/wick", folder) // as the desk reads it
		}
		under := func(top string) bool { return strings.HasPrefix(folder+"/", top+"/") }
		switch {
		case given == "" || under("/var/lib/wick"):
		case slices.ContainsFunc(closedFolders, under):
			return nil, fmt.Errorf("a desk's service could not write in %q: give a whole path, such as one under /var/lib/wick or /srv, and none under %s",
				given, strings.Join(closedFolders, ", "))
		default:
			more += " " + strconv.Quote(strings.ReplaceAll(folder, "%", "%%"))
		}
	}
	lines := strings.Split(string(shipped), "\n")
	for i, line := range lines {
		if strings.HasPrefix(line, "ReadWritePaths=") || strings.HasPrefix(line, "RequiresMountsFor=") {
			lines[i] += more
		}
	}
	return []byte(strings.Join(lines, "\n")), err
}
