//go:build !linux

package birth

// Of returns zero, since only Linux is asked.
func Of(string) int64 { return 0 }

// Identity returns zero too.
func Identity(string) int64 { return 0 }
