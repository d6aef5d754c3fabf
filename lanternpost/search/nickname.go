package search

import (
	"encoding/hex"
	"strings"

	"example.org/wick/lanternpost/tipline"
)

var (
	shades = strings.Fields(`Amber Ashen Azure Brass Bronze Cedar Chalk Cobalt Copper Coral Crimson Dusky Ember Flint Frost Golden
		Hazel Indigo Ivory Jade Lilac Misty Mossy Ochre Olive Pearl Russet Saffron Scarlet Silver Slate Violet`)
	birds = strings.Fields(`Avocet Bittern Crane Curlew Dove Egret Falcon Finch Gannet Grebe Heron Ibis Jay Kestrel Lapwing Lark
		Linnet Magpie Merlin Oriole Osprey Owl Petrel Plover Puffin Raven Robin Siskin Starling Swift Tern Wren`)
)

// Nickname is what editors call a source. It comes from the source's fingerprint, or else from the conversation's ID.
// It says nothing of the codename, and is not proof: only the whole of those is.
func Nickname(id tipline.ID) string {
	return shade(id) + " " + bird(id) + " " + hex.EncodeToString(id[:2])
}

func shade(id tipline.ID) string { return shades[int(id[2])%len(shades)] }

func bird(id tipline.ID) string { return birds[int(id[3])%len(birds)] }
