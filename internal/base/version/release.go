package version

import "runtime/debug"

// release is set by the linker, for a build that is made outside a checkout:
//
//	go build -ldflags "-X example.org/wick/internal/base/version.release=v1.2.0"
var release string

// Release names this build. It is the tag that was built, or else has the commit's date and hash.
// It is for people: no program decides anything by it, and a source never sends it.
func Release() string {
	if release != "" {
		return release
	}
	info, ok := debug.ReadBuildInfo()
	if !ok || info.Main.Version == "" || info.Main.Version == "(devel)" {
		return "unreleased"
	}
	return info.Main.Version
}
