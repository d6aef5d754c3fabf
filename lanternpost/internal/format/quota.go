package format

// A source whom no editor has answered has quotas, which hold back what it sends and refuse nothing.
// Both ends know them, so that the source's program can say why it waits.
const (
	// StrangerChat is about two thousand pages. Further messages wait for an editor's answer.
	StrangerChat = 4 << 20
	// StrangerDocuments go at full speed, and further ones at StrangerRate, in bytes a second.
	StrangerDocuments = 128 << 20
	StrangerRate      = 128 << 10
	// LeastDocument is what even an empty document counts for.
	LeastDocument = 1 << 20
)
