package filing

import "example.org/wick/lanternpost/tipline"

// A Message is what an editor writes.
type Message struct {
	// ID makes a retry safe: within a conversation, only the first message with
	// an ID is taken. If it is empty, one is drawn for this call's own retries.
	ID     string
	Author string
	Text   []byte
	// Note keeps it in the newsroom.
	Note bool

	// Attachment is the record of a file that the message offers. Only the newsroom sets it.
	Attachment []byte `json:"-"`

	// Entry, unless it is zero, says that Text is a sealed body, and is the ID that its writer has signed.
	Entry tipline.EntryID `json:",omitempty"`
	// Kind may make a sealed message an Audience or a Share. If it is zero, Note decides.
	Kind tipline.Kind `json:",omitempty"`
	// Editors is as in a [Change], and is applied in the same step. Only an Audience may have it.
	Editors *[]string `json:",omitempty"`
	// Known, if set, is how many entries its writer had. If an Audience has come since, it is sealed to the wrong editors, and gives [ErrChanged].
	// So it does if a restore has left fewer.
	Known *int `json:",omitempty"`
}

// OnlyOpened, as a [Change]'s Read, says that the editor has looked, and could be shown nothing that is new.
const OnlyOpened = -1

// A Change is an edit to how a conversation is filed. Making one twice is harmless.
type Change struct {
	// Read, if set, says that the context's editor has seen that many entries. Zero marks it unread.
	Read *int `json:",omitempty"`
	// Editors, if set, restricts it to them. An empty list, which must not be nil, opens it to all.
	Editors  *[]string `json:",omitempty"`
	Assignee *string   `json:",omitempty"`
	Spam     *bool     `json:",omitempty"`
	Label    string    `json:",omitempty"`
	Unlabel  string    `json:",omitempty"`
	// Unseen has a mark as spam hold whatever has been added since its maker looked.
	Unseen bool `json:",omitempty"`
	// Signed, if set, is the Audience that says what Editors does, and then its Shares. The same commit files them.
	Signed *[]Message `json:",omitempty"`
}

// Grounds are why an editor chose to delete a conversation: what must still be so of it.
type Grounds struct {
	// Spam says that it is marked so.
	Spam bool `json:",omitempty"`
	// Arrived, if set, is all that its source has sent, as the [Summary] counts it.
	Arrived *int `json:",omitempty"`
	// Spare says that it was chosen unseen, as one of a flood. It is not [Filing.WorkedOn], and is only set aside unless it is empty.
	Spare bool `json:",omitempty"`
}
