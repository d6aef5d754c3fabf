// Package diskroom says how much more a server may write to a folder's disk, and where that is mounted.
package diskroom

import "math"

// A Room is a disk's size, and the part of it that is free, in bytes.
type Room struct{ Size, Free int64 }

// unknown sets no bound. A write will say what is wrong.
var unknown = Room{math.MaxInt64, math.MaxInt64}
