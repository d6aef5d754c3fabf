package desk

import (
	"encoding/json"
	"html/template"
	"net/http"

	"example.org/wick/lanternpost/desk/screens"
)

// serveShards says which conversations this desk serves without calling another. That is only a hint: any desk takes any request.
func (d *Desk) serveShards(w http.ResponseWriter, _ *http.Request, _ screens.Person) (string, template.HTML, error) {
	shards := []int{}
	for _, shard := range d.node.Owned() {
		shards = append(shards, int(shard))
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(map[string]any{"cell": d.node.Cell(), "shards": shards}) // it fails only if the client has gone
	return "", "", nil
}
