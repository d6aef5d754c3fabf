package archive

import (
	"fmt"

	"example.org/wick/internal/base/diskroom"
)

// Parts leave a tenth of a folder's disk to the log, up to logRoom. None is removed until the log has the
// commit that dropped it, so once they had taken the last byte, no deletion could give any back.
const logRoom = 4 << 30

// checkRoom fails if a folder among the archives has too little room for a part of that size. A bucket does not say what it has.
func checkRoom(a Archive, size int) error {
	for _, one := range Copies(a) {
		folder, isFolder := unguarded(one).(Folder)
		if !isFolder {
			continue
		}
		room := diskroom.Of(string(folder))
		if room.Free-int64(size) < min(room.Size/10, logRoom) {
			return fmt.Errorf("the disk of %s is full, but for what the log needs: delete documents, or enlarge it", folder)
		}
	}
	return nil
}
