package archive

// This file reads from the spool what the archive must have.

import (
	"context"
	"slices"
	"strings"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

// A Keeper says which shared entries have keys from [Client.Keep].
type Keeper struct {
	Prefix string                 // of their own keys
	Key    func(intake.Entry) Key // or none
}

// A holder is the record, or with no Box the shared entry, that has a name's keys.
type holder struct {
	Box wick.SessionID `json:",omitzero"`
	Key string
}

// A holding is what one holder needs of the archive.
type holding struct {
	name    string // or "", if it has none
	numbers []int
	// unreadable says that the record is damaged. It then needs nothing, and may still have a name.
	unreadable bool
	// opens authenticates one of the parts.
	opens func(number int, sealed []byte) bool
	// document is set for a document's parts, some of which may still be in the spool.
	document *conversation.Parts
}

func opensWith(key Key, number int, sealed []byte) bool {
	_, err := (*format.DocumentKey)(&key).Open(number, sealed)
	return err == nil
}

func keptHolding(key Key) holding {
	if key == (Key{}) {
		return holding{}
	}
	return holding{name: key.Name(), numbers: []int{0}, opens: func(number int, sealed []byte) bool { return opensWith(key, number, sealed) }}
}

func historyHolding(record []byte) (holding, error) {
	h, err := conversation.DecodeHead(record)
	if err != nil || h.Stage != conversation.Live { // the records of the others are on the way out
		return holding{}, err
	}
	var numbers []int
	for i, s := range h.Segments {
		numbers = append(numbers, s.Number(i))
	}
	return holding{name: h.Key.Name(), numbers: numbers, opens: func(number int, sealed []byte) bool {
		return opensWith(Key(h.SealOf(slices.Index(numbers, number)).Key), number, sealed)
	}}, nil
}

func documentHolding(record []byte) (holding, error) {
	d, err := conversation.DecodeDocument(record)
	if err != nil || d.Parts == nil {
		return holding{}, err
	}
	h := holding{name: d.Parts.Name, document: d.Parts, opens: func(number int, sealed []byte) bool {
		part, err := d.Parts.Open(startOf(number), sealed)
		return err == nil && conversation.PartNumber(startOf(number), len(part)) == number
	}}
	if d.Parts.Archived && d.Document.Verdict != tipline.Damaged {
		for from := int64(0); from < d.Document.Saved; from += int64(d.ArchivedSize(from)) {
			h.numbers = append(h.numbers, conversation.PartNumber(from, d.ArchivedSize(from)))
		}
	}
	return h, nil
}

// startOf returns where in its document the part with this number starts.
func startOf(number int) int64 { return int64(number / format.SealedPartSize) }

// eachHolding calls fn for every holder in this node's cell, perhaps twice. One that cannot be read needs nothing.
func (c *Client) eachHolding(ctx context.Context, keeper Keeper, fn func(holder, holding)) error {
	for key, decode := range map[string]func([]byte) (holding, error){conversation.HeadKey: historyHolding, conversation.DocumentTable: documentHolding} {
		err := c.node.Scan(ctx, strings.TrimSuffix(key, "/"), func(r intake.Record) {
			if r.Value != nil {
				h, _ := decode(r.Value)
				fn(holder{r.Session, r.Key}, h)
			}
		})
		if err != nil {
			return err
		}
	}
	for e, err := range c.node.Entries(ctx, keeper.Prefix, "") {
		if err != nil {
			return err
		}
		fn(holder{Key: e.Key}, keptHolding(keeper.Key(e)))
	}
	return nil
}

// holdingOf returns what a holder needs now.
func (c *Client) holdingOf(ctx context.Context, keeper Keeper, who holder) (holding, error) {
	if who.Box == (wick.SessionID{}) {
		e, err := c.node.Get(ctx, who.Key)
		if err != nil || e.Value == nil {
			return holding{}, err
		}
		return keptHolding(keeper.Key(e)), nil
	}
	read := func(key string, decode func([]byte) (holding, error)) (holding, error) {
		record, err := c.node.Record(ctx, who.Box, key)
		if err != nil || record == nil {
			return holding{}, err
		}
		h, err := decode(record)
		h.unreadable = err != nil
		return h, nil
	}
	history, err := read(conversation.HeadKey, historyHolding)
	if err != nil || history.name == "" || who.Key == conversation.HeadKey {
		return history, err
	}
	return read(who.Key, documentHolding)
}

// needs reports whether a part of a holding must be in the archive now.
func (c *Client) needs(ctx context.Context, h holding, name string, number int) (bool, error) {
	needed := h.name == name && slices.Contains(h.numbers, number)
	if !needed || h.document == nil || !h.document.InSpool() {
		return needed, nil
	}
	spooled, err := c.node.Record(ctx, h.document.Spool, conversation.PartKey(name, startOf(number)))
	return spooled == nil, err
}
