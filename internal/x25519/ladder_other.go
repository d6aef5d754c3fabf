//go:build !amd64 || purego

package x25519

var hasLanes = false

func multiplyLanes([]Product) { panic("x25519: unreachable without hasLanes") }
func combLanes([]multiple)    { panic("x25519: unreachable without hasLanes") }
