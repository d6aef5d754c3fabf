package format

// FewDocuments is how many a newsroom that is short of room takes in one session of a source whom no editor has answered.
// The intake's rule says so, and does not tell either end when it applies.
const FewDocuments = 16
