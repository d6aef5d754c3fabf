package authority

// A service's own nodes may be the ones that hold a charter back. So the operator can put one in a folder.

import (
	"io"
	"os"
	"path/filepath"

	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
)

// handedIn has what was last logged of each file in that folder.
type handedIn map[string]string

// takeHandedIn takes each file in the folder "charters", beside the network file.
func (a *authority) takeHandedIn(logged handedIn) handedIn {
	folder := filepath.Join(filepath.Dir(a.Config.Network), "charters")
	files, _ := os.ReadDir(folder) // as a rule there is none
	outcomes := handedIn{}
	for _, file := range files {
		path := filepath.Join(folder, file.Name())
		outcomes[path] = a.takeCharterFile(path)
		if outcomes[path] != logged[path] {
			a.Log.Info("read a charter that was handed in", "file", path, "outcome", outcomes[path])
		}
	}
	return outcomes
}

func (a *authority) takeCharterFile(path string) (outcome string) {
	offered, err := readCharter(path)
	if err != nil {
		return "refused: " + err.Error()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.core.takeCharter(offered)
	switch f := a.core.charters[offered.Address]; {
	case !a.core.wants(offered):
		return "refused: no service on the roster has or names the key that signed it"
	case charter.Compare(f.latest, offered) > 0:
		return "a later one is published, so remove the file"
	}
	return "published"
}

func readCharter(path string) (*charter.Charter, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	signed, err := io.ReadAll(io.LimitReader(file, charter.MaxSize+1))
	if err != nil {
		return nil, err
	}
	return directory.ParseCharter(signed)
}
