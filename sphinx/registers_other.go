//go:build !amd64 || purego

package sphinx

func tidyRegisters() {}
