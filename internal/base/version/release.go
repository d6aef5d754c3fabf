package version

import "runtime/debug"

// release is set by the linker, as the Makefile does:
//
//	go build -ldflags "-X example.org/wick/internal/base/version.release=1.2.0+0123456789ab"
var release string

// Release names this build. It has the commit's hash, unless plain go built it from a tag or from an archive.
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
