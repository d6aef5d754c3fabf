package source

// A folder of version 1 to 3 had a subfolder for each session, and kept in its settings what the earlier ones had left.
// It is converted when it is unlocked, in three writes, and a crash between any two is taken up by the next unlocking:
//
//  1. The settings get the new version, so that no earlier release opens the folder.
//  2. The subfolder's records are replaced, all at once, by ones that have the leftovers too.
//  3. The settings lose the leftovers. The other subfolders are swept afterwards.

import (
	"encoding/json"
	"os"
	"path/filepath"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

// leftovers are empty once the folder is converted.
type leftovers struct {
	Unsent  []lanternpost.Entry `json:",omitempty"` // what earlier sessions may have failed to deliver
	Lost    []lanternpost.Entry `json:",omitempty"` // what the newsroom had once, and did not bring back
	Earlier []lanternpost.Entry `json:",omitempty"` // what earlier sessions had, of a history that is withheld or unavailable
}

// convert takes steps 2 and 3, if there is more than the subfolder itself, which opening converts.
func (c *Client) convert(s settings, key settingsKey) (settings, error) {
	// A reconnection's subfolder began with the end of the name of the one that it was to replace.
	const shared = 12
	tries := c.subfolders(folderPrefix + s.Folder[max(len(s.Folder)-shared, 0):])
	if len(tries)+len(s.Unsent)+len(s.Lost)+len(s.Earlier) == 0 {
		return s, nil
	}
	left, _ := json.Marshal(s.leftovers) // which was read from JSON
	if err := lanternpost.Convert(filepath.Join(c.dir, s.Folder), s.Secret, left, c.paths(tries)); err != nil {
		return s, err
	}
	s.leftovers = leftovers{}
	return s, s.save(c.dir, key)
}

func (c *Client) paths(subfolders []string) (paths []string) {
	for _, name := range subfolders {
		paths = append(paths, filepath.Join(c.dir, name))
	}
	return paths
}

// rekeyFirstVersion takes step 1 for a client that NeedsLink, if the settings are of version 1. Those always had a stretch of their own.
func (c *Client) rekeyFirstVersion(address wick.Address, codename lanternpost.Codename) error {
	c.turn.Lock()
	defer c.turn.Unlock()
	if file, _ := os.ReadFile(filepath.Join(c.dir, settingsFile)); !isFirstVersion(file) {
		return nil
	}
	s, key, err := loadSettings(c.dir, func(salt settingsSalt) lanternpost.Secret { return salt.stretch(codename) })
	if err != nil {
		return err
	}
	if s.Address != address {
		return ErrCodename
	}
	return s.save(c.dir, key.salt.key(s.Secret))
}
