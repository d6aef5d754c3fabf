package format

import "example.org/wick/internal/base/version"

// MastheadFormat's version 2 may name post-quantum and hardware keys, and version 3 has Sealing. A masthead is written as the earliest that will do.
var MastheadFormat = version.Format{Name: "masthead", Oldest: 1, Newest: 3}
