package deploy

import (
	"path"
	"strconv"
	"strings"

	deployfiles "example.org/wick/docs/deploy"
)

const deskUnitFile = "lanternpost-desk.service"

// deskUnit returns the desk's unit, with leave to write in each of the folders that hosts.toml has put elsewhere.
// Under the unit all else is read-only. That includes /etc/wick, which install.sh overwrites.
func deskUnit(folders ...any) ([]byte, error) {
	shipped, err := deployfiles.Files.ReadFile(deskUnitFile)
	more := ""
	for _, setting := range folders {
		folder, _ := setting.(string)
		folder = path.Clean(folder)
		if path.IsAbs(folder) && !strings.HasPrefix(folder+"/", "/var/lib/wick/") && !strings.HasPrefix(folder+"/", "/etc/wick/") {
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
