package terminal

import (
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

// fileNames reads the name of one file, exactly as it is, or else of several, as a terminal writes those that are dragged into it.
func fileNames(typed string) (names []string) {
	whole := localPath(unquote(typed))
	if _, err := os.Stat(whole); err == nil {
		return []string{whole}
	}
	for _, word := range shellWords(strings.TrimPrefix(typed, "& ")) { // which PowerShell puts first
		names = append(names, localPath(word))
	}
	return names
}

// documentsNamed reads all that was typed as one name: exactly as it is, or else without its quoting.
func documentsNamed(items []source.Item, typed string) []source.Item {
	for _, name := range []string{typed, unquote(typed), strings.Join(shellWords(typed), " ")} {
		named := slices.DeleteFunc(slices.Clone(items), func(item source.Item) bool { return item.Name == "" || item.Name != name })
		if len(named) > 0 {
			return named
		}
	}
	return nil
}

var errPath error = words.New("That has the path of a file on this computer, which could name you, so it was not sent. To send the file, type /send and a space before its path.")

// showsPath reports whether a line has nothing but whole paths, as when files are dragged in, or has one in the home folder.
// It asks no file system, since a path in a message may be that of an employer's server.
func showsPath(typed string) bool {
	all := shellWords(strings.TrimPrefix(typed, "& "))
	other := func(word string) bool { return strings.HasPrefix(word, "~") || !filepath.IsAbs(localPath(word)) }
	onlyPaths := len(all) > 0 && !slices.ContainsFunc(all, other)
	return onlyPaths || showsHome(filepath.ToSlash(typed)) || showsHome(strings.Join(all, " "))
}

// showsHome reports whether the home folder's path is anywhere in text, as it is or as a URL has it.
func showsHome(text string) bool {
	home, _ := os.UserHomeDir()
	home = filepath.Clean(home)
	if filepath.Dir(home) == home { // it names nobody
		return false
	}
	location := url.URL{Path: strings.ToValidUTF8(filepath.ToSlash(home), "")}
	forms := regexp.QuoteMeta(location.Path) + "|" + regexp.QuoteMeta(location.EscapedPath())
	return regexp.MustCompile(`(?i)(` + forms + `)([^\pL\pN_-]|$)`).MatchString(text)
}

func unquote(name string) string { return strings.Trim(name, ` "'`) }

// localPath reads ~/ as the home folder, and a file: URL as its path.
func localPath(name string) string {
	if u, err := url.Parse(name); err == nil && u.Scheme == "file" && (u.Host == "" || u.Host == "localhost") {
		return filepath.FromSlash(u.Path)
	}
	home, err := os.UserHomeDir()
	if err == nil && len(name) > 1 && name[0] == '~' && os.IsPathSeparator(name[1]) {
		return filepath.Join(home, name[2:])
	}
	return name
}

// wordPiece matches spaces, or the next piece of a word: in single quotes, in double quotes, escaped, or bare.
// A bare piece runs to the next slash, so an apostrophe inside a name opens no quotation.
var wordPiece = regexp.MustCompile(`(?s) +|'[^']*'|"(?:[^"\\]|\\.)*"|\\.|[^ \\/]+|.`)

// escapedInQuotes are the only characters that a backslash escapes between double quotes.
var escapedInQuotes = strings.NewReplacer(`\"`, `"`, `\\`, `\`, `\$`, `$`, "\\`", "`")

// shellWords splits a line into words as a shell does, and expands nothing.
func shellWords(typed string) (words []string) {
	typed = filepath.ToSlash(typed) // on Windows a backslash escapes nothing
	word := ""
	for _, piece := range wordPiece.FindAllString(typed+"  ", -1) {
		first := piece[0]
		closed := len(piece) > 1 && piece[len(piece)-1] == first
		switch {
		case first == ' ' && word != "":
			words = append(words, word)
			word = ""
		case first == ' ':
		case first == '\\':
			word += piece[1:]
		case first == '\'' && closed:
			word += piece[1 : len(piece)-1]
		case first == '"' && closed:
			word += escapedInQuotes.Replace(piece[1 : len(piece)-1])
		default:
			word += piece
		}
	}
	return words
}
