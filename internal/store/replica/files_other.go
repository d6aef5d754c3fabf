//go:build !linux

package replica

import (
	"errors"
	"os"
	"time"
)

// Elsewhere than on Linux, a disk that was put back is doubted only for its age.
func changedAt(string) time.Time { return time.Time{} }

func giveToNode(Config, string, string) error {
	if os.Geteuid() == 0 {
		return errors.New("the node could not read files that root made: run this as the user who runs the node")
	}
	return nil
}

// Without these two, the files that are dropped are removed and not overwritten.
func links(*os.File) int      { return -1 }
func lockAlone(*os.File) bool { return false }
