package terminal

import (
	"context"
	"os"
	"path/filepath"
	"strings"

	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

// keepNames is a flag and not a question, so that no stray "yes" gives the names away.
const keepNames = "--keep-names"

// standsForMany reports whether a path is a folder's, or a pattern.
func standsForMany(path string) bool {
	info, err := os.Stat(path)
	if err != nil {
		return strings.ContainsAny(path, "*?")
	}
	return info.IsDir()
}

// expand reads * and ? as a shell does. A pattern that matches nothing stays, and is then not found.
func expand(paths []string) (all, skipped []string) {
	for _, path := range paths {
		var matches []string
		if _, err := os.Stat(path); err != nil {
			matches, _ = filepath.Glob(strings.ReplaceAll(path, "[", "[[]"))
		}
		before := len(all)
		for _, match := range matches {
			if hiddenMatch(path, match) {
				skipped = append(skipped, match)
			} else {
				all = append(all, match)
			}
		}
		if len(all) == before {
			all = append(all, path)
		}
	}
	return all, skipped
}

// hiddenMatch reports whether a wildcard has stood for a hidden name, or for a link.
func hiddenMatch(pattern, match string) bool {
	for strings.ContainsAny(pattern, "*?") && pattern != filepath.Dir(pattern) {
		info, err := os.Lstat(match)
		hidden := err != nil || source.LeftOut(info)
		if hidden && strings.ContainsAny(filepath.Base(pattern), "*?") {
			return true
		}
		pattern = filepath.Dir(pattern)
		match = filepath.Dir(match)
	}
	return false
}

func (t *terminal) sendBundle(ctx context.Context, view *source.View, paths []string, ownNames bool) error {
	if len(paths) == 0 {
		return words.New("Type /bundle, a space, and the names of the folders or files. Put quotation marks around a name with spaces.")
	}
	t.say(t.Say("Searching the files for hidden details…"))
	paths, skipped := expand(paths)
	d, err := source.OpenBundle(ctx, paths)
	if err == nil && ownNames {
		d, err = d.WithOwnNames()
	}
	if err != nil {
		return err
	}
	defer d.Close()
	d.Skipped = append(d.Skipped, skipped...)
	t.listBundle(d)
	t.endReview(d.AllUnseen(), view.Forecast(t.Language, d))
	question := t.Say("Send them as they are, with their own names and those of their folders?")
	if !ownNames {
		t.say(t.Say("To keep their own names, answer no, and begin with /bundle --keep-names."))
		question = t.Say("Send them as they are, under neutral names?")
	}
	yes, err := t.confirm(ctx, question)
	if !yes {
		t.tell(source.NotSent)
		return err
	}
	return t.client.Upload(ctx, d, d.Name)
}

// listBundle puts the warnings after the files, so that those do not push them off the screen.
func (t *terminal) listBundle(d *source.Document) {
	for i, file := range d.Files {
		t.write(t.wrap("  ", oneLine(file.Path)+", "+t.Size(file.Size)+" → "+d.SentAs(i)))
	}
	if len(d.Skipped) > 0 {
		t.tell(source.Skipped)
	}
	for _, path := range d.Skipped {
		t.write(t.wrap("  ", oneLine(path)))
	}
	t.say("\n" + source.CountFiles(t.Language, len(d.Files)) + ", " + t.Size(d.Size))
	t.tell(d.Warning())
	for _, group := range d.Groups(t.Language) {
		for _, shared := range group.Values {
			t.write(t.wrap("  ", group.What+": "+shared.Value+" ("+oneLine(shared.Where(t.Language))+")"))
		}
	}
}
