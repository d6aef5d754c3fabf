package mobile

import (
	"errors"
	"os"
	"sync"

	"example.org/wick/lanternpost"
)

// inUse has the folder of each conversation that this process has open, or is opening.
var inUse = struct {
	sync.Mutex
	dirs map[*string]bool
}{dirs: map[*string]bool{}}

// use keeps Erase away from dir until release is called.
func use(dir string) (release func()) {
	inUse.Lock()
	defer inUse.Unlock()
	inUse.dirs[&dir] = true
	return func() {
		inUse.Lock()
		defer inUse.Unlock()
		delete(inUse.dirs, &dir)
	}
}

// Erase destroys the conversation in dir, and refuses one that is open. The newsroom's copy stays, and the codename still brings it back.
func Erase(dir string) error {
	inUse.Lock()
	defer inUse.Unlock()
	for used := range inUse.dirs {
		if *used == dir || sameFolder(*used, dir) {
			return errors.New("that conversation is open, so nothing was erased: close it first")
		}
	}
	return errors.Join(eraseTries(dir), lanternpost.Erase(dir))
}

func sameFolder(a, b string) bool {
	first, errA := os.Stat(a)
	second, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(first, second)
}
