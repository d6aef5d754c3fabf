//go:build !purego

package ciphers

import "golang.org/x/sys/cpu"

var vectors = cpu.X86.HasAVX2

// xorRuns adds ChaCha's stream to data, whose length is a multiple of runSize, and moves the counter on.
//
//go:noescape
func xorRuns(s *state, data []byte, rounds int)

// hchacha replaces the key with HChaCha of the key and the position.
//
//go:noescape
func hchacha(s *state, rounds int)

// nh hashes a chunk of whole units.
//
//go:noescape
func nh(digest *[digestSize]byte, key *[nhKeySize]byte, chunk []byte)
