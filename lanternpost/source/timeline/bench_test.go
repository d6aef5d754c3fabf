package timeline

import (
	"fmt"
	"testing"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/words"
)

func BenchmarkItems(b *testing.B) {
	for _, entries := range []int{10, 10_000} {
		var f Facts
		for position := range entries {
			f.History = append(f.History, lanternpost.Entry{Position: position, Kind: lanternpost.FromEditor, Standing: lanternpost.Arrived, Text: []byte("words")})
		}
		b.Run(fmt.Sprint(entries), func(b *testing.B) {
			for b.Loop() {
				Items(words.English, f)
			}
		})
	}
}
