package source

// tryClaim has nothing to do, since a browser's storage keeps other tabs out by itself.
func tryClaim(string) (release func(), err error) { return func() {}, nil }
