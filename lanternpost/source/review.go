package source

// What a review says of a bundle's files together, and of the time that any document will take.

import (
	"slices"
	"time"

	"example.org/wick/lanternpost/words"
)

// A Group is all the findings of one kind in a bundle, such as its authors.
type Group struct {
	What   string
	Values []Shared
}

// Shared is one value, and the files that have it.
type Shared struct {
	Value string
	Files []string
}

// Where names the file, or counts the files and names the first.
func (s Shared) Where(l *words.Language) string {
	if len(s.Files) == 1 {
		return l.Say("in {file}", s.Files[0])
	}
	return l.Say("in {files}, such as {file}", CountFiles(l, len(s.Files)), s.Files[0])
}

// CountFiles puts a number of files into words.
func CountFiles(l *words.Language, n int) string { return l.Count("{n} file", "{n} files", n) }

// Groups returns what was found in a bundle's files, with each value once.
func (d *Document) Groups(l *words.Language) (groups []Group) {
	places := map[[2]string]int{}
	for _, file := range d.Files {
		for _, finding := range file.Findings {
			f := finding.Translate(l)
			i := slices.IndexFunc(groups, func(g Group) bool { return g.What == f.What })
			if i < 0 {
				i = len(groups)
				groups = append(groups, Group{What: f.What})
			}
			g := &groups[i]
			key := [2]string{f.What, f.Value}
			if _, known := places[key]; !known {
				places[key] = len(g.Values)
				g.Values = append(g.Values, Shared{Value: f.Value})
			}
			shared := &g.Values[places[key]]
			shared.Files = append(shared.Files, file.Path)
		}
	}
	return groups
}

// AllUnseen returns what the search could not see in any of a bundle's files.
func (d *Document) AllUnseen() (sentences []string) {
	for _, file := range d.Files {
		for _, sentence := range file.Unseen {
			if !slices.Contains(sentences, sentence) {
				sentences = append(sentences, sentence)
			}
		}
	}
	return sentences
}

func (d *Document) bundleWarning() *words.Phrase {
	telling := 0
	for _, file := range d.Files {
		telling += min(len(file.Findings), 1)
	}
	switch {
	case telling > 0:
		return words.New("Hidden details that could point to you or to someone else were found in {n} of these files.", telling)
	case len(d.AllUnseen()) == 0:
		return words.New("These are plain text, and no invisible characters were found in them. Read them through: every line goes.")
	}
	return words.New("A search found no names or places, but it cannot see everything in files like these. Assume that they have some.")
}

// Skipped comes before the list of a bundle's Skipped.
var Skipped = words.New("Hidden files and links are left out:")

// Bytes a second at each pacing, through 10% loss a hop: see docs/threat-model.md.
const (
	constantSpeed = 5 << 10
	steppedSpeed  = 84 << 10
	fastSpeed     = 784 << 10
)

// longUpload is the time from which the review says what that gives away. See journal/bundles.md.
const longUpload = 2 * time.Minute

// A Forecast says how long a document will take.
type Forecast struct {
	Time string
	Risk string // if that is long
}

// Forecast is for the pacing that the conversation has now.
func (v *View) Forecast(l *words.Language, d *Document) (f Forecast) {
	speed := int64(steppedSpeed)
	switch {
	case v.Constant:
		speed = constantSpeed
	case v.Fast:
		speed = fastSpeed
	}
	takes := timeAt(speed, d.Size)
	f.Time = l.Say("Sending will take about {time}, or longer on a slow connection or device. It goes only while Lanternpost is open.", l.Span(takes))
	if takes >= longUpload {
		f.Risk = l.Say("The longer an upload lasts, the more it shows. Whoever runs your network can see it. A newsroom that has a guess at your internet address may confirm it in minutes, and you should assume that hours are enough. Send only what matters, or use a connection that cannot be tied to you.")
	}
	return f
}

func timeAt(speed, size int64) time.Duration {
	const start = 5 * time.Second
	return start + time.Duration(size/speed)*time.Second
}

// ErrBrowserFull is for files that a browser will not store.
var ErrBrowserFull error = words.New("Lanternpost cannot save here: this browser has no room for a copy of what you chose. Nothing of it was sent. Choose less, or use the Lanternpost program.")
