package link

// offerNext puts a later version of the links first. Two nodes of the next release agree on that one.
func offerNext(protocols []string) []string {
	if protocols[0] != protocol {
		return protocols
	}
	return append([]string{"wick/next"}, protocols...)
}
