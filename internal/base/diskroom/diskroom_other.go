//go:build !linux

package diskroom

// Of sets no bound: elsewhere than on Linux, a full disk shows only when a write fails.
func Of(string) Room { return unknown }

// MountPoint knows of none.
func MountPoint(string) string { return "" }
