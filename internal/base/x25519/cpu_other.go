//go:build !amd64 || purego

package x25519

func engines() []*engine { return nil }
