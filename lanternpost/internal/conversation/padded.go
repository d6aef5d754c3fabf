package conversation

// marshalPadded is for a record in the [IDTable] that level 5 does not know. A desk of that level takes it for marks
// when it seals what is stored, and drops what is left over. Text is otherwise safe, since it names no position that exists.
func marshalPadded(record any) []byte {
	b := marshal(record)
	for len(b)%markSize != 0 {
		b = append(b, ' ')
	}
	return b
}
