//go:build !amd64 || purego

package ciphers

const vectors = false

func xorRuns(*state, []byte, int)                    { panic("ciphers: no assembly") }
func hchacha(*state, int)                            { panic("ciphers: no assembly") }
func nh(*[digestSize]byte, *[nhKeySize]byte, []byte) { panic("ciphers: no assembly") }
