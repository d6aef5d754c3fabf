package settings

import "path/filepath"

// Resolve has the paths that were written in a file start from its folder. An empty one stays so.
func Resolve(file string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(file), *path)
		}
	}
}
