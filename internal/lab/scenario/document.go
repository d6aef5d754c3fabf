package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"example.org/wick/internal/base/settings"
)

// A document is a TOML file that remembers where each key came from, so that
// a complaint about any value can name its line. A key is known by its path,
// such as "chat.0.burst.median".
type document struct {
	file     string
	root     map[string]any
	lines    map[string]int    // by path
	sets     map[string]string // by path: the option that put it there
	opened   []*table
	problems []problem
}

type problem struct {
	path, what string
	missing    bool
}

func readDocument(file string, text []byte, sets []string) (*document, error) {
	d := &document{file: file, root: map[string]any{}, lines: map[string]int{}, sets: map[string]string{}}
	text = settings.WithoutMark(text)
	if err := toml.Unmarshal(text, &d.root); err != nil {
		line := 1
		what := err.Error()
		if at, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ = at.Position()
			what = settings.Explain(text, at)
		}
		return nil, &Error{fmt.Sprintf("%s:%d", file, line), what}
	}
	d.findLines(text)
	for _, set := range sets {
		if err := d.override(set); err != nil {
			return nil, &Error{"--set " + set, err.Error()}
		}
	}
	return d, nil
}

func join(path, key string) string { return strings.TrimPrefix(path+"."+key, ".") }

func (d *document) findLines(text []byte) {
	var p unstable.Parser
	counts := map[string]int{} // of each [[array]] so far
	// walk notes the line of each part of n's key, and returns the key's path.
	walk := func(path string, n *unstable.Node) string {
		for parts := n.Key(); parts.Next(); {
			path = join(path, string(parts.Node().Data))
			if parts.IsLast() && n.Kind == unstable.ArrayTable {
				counts[path]++
			}
			line := p.Shape(parts.Node().Raw).Start.Line
			d.lines[path] = cmp.Or(d.lines[path], line)
			if count := counts[path]; count > 0 {
				path = join(path, strconv.Itoa(count-1))
				d.lines[path] = cmp.Or(d.lines[path], line)
			}
		}
		return path
	}
	header := ""
	p.Reset(text)
	for p.NextExpression() {
		if n := p.Expression(); n.Kind == unstable.KeyValue {
			walk(header, n)
		} else {
			header = walk("", n)
		}
	}
}

// override applies one KEY=VALUE. The tables of an array are numbered from
// zero, and a value that is not TOML is a string, so that durations need no quotes.
func (d *document) override(set string) error {
	path, text, ok := strings.Cut(set, "=")
	if !ok {
		return errors.New("write KEY=VALUE, such as sessions.capacity=16")
	}
	path = strings.NewReplacer(`"`, "", " ", "", "[", ".", "]", "").Replace(path)
	var parsed struct{ Value any }
	if toml.Unmarshal([]byte("Value = "+text), &parsed) != nil {
		parsed.Value = text
	}
	keys := strings.Split(path, ".")
	if keys[0] == "expect" && len(keys) > 2 {
		if _, ok := Figures[keys[1]+"."+keys[2]]; ok {
			keys = slices.Replace(keys, 1, 3, keys[1]+"."+keys[2])
		}
	}

	var at any = d.root
	for i, key := range keys {
		switch parent := at.(type) {
		case map[string]any:
			if i == len(keys)-1 {
				parent[key] = parsed.Value
			} else if parent[key] == nil {
				parent[key] = map[string]any{}
				d.sets[strings.Join(keys[:i+1], ".")] = set
			}
			at = parent[key]
		case []any:
			n, err := strconv.Atoi(key)
			if err != nil || n < 0 || n >= len(parent) {
				return fmt.Errorf("%s has %d entries; name one by its number, from %[1]s.0", strings.Join(keys[:i], "."), len(parent))
			}
			if i == len(keys)-1 {
				parent[n] = parsed.Value
				d.sets[strings.Join(keys[:i], ".")] = set
			}
			at = parent[n]
		default:
			return fmt.Errorf("%s is a value, and has no keys", strings.Join(keys[:i], "."))
		}
	}
	d.sets[path] = set
	return nil
}

// locate finds the option or the line that holds path, or else its nearest parent.
func (d *document) locate(path string) (where string, line int) {
	for ; path != ""; path = path[:max(0, strings.LastIndex(path, "."))] {
		if set, ok := d.sets[path]; ok {
			return "--set " + set, 0
		}
		line = d.lines[path]
		if line > 0 {
			break
		}
	}
	line = max(line, 1)
	return fmt.Sprintf("%s:%d", d.file, line), line
}

// verdict reports the first problem, once everything has been read. A missing
// key comes last, because a misspelt one is the likelier news.
func (d *document) verdict() error {
	for _, t := range d.opened {
		for _, key := range t.keys() {
			if !t.asked[key] {
				t.fail(key, "is not a known key; this table takes %s", strings.Join(slices.Sorted(maps.Keys(t.asked)), ", "))
			}
		}
	}
	if len(d.problems) == 0 {
		return nil
	}
	rank := func(p problem) int {
		_, line := d.locate(p.path)
		if p.missing {
			return line + 1<<30
		}
		return line
	}
	first := slices.MinFunc(d.problems, func(a, b problem) int { return rank(a) - rank(b) })
	where, _ := d.locate(first.path)
	return &Error{where, first.path + " " + first.what}
}

// A table hands out its values by type. After a problem it notes it, and
// returns a zero so that reading can go on.
type table struct {
	doc    *document
	path   string
	values map[string]any
	asked  map[string]bool
}

func (d *document) top() *table { return d.open("", d.root) }

func (d *document) open(path string, values map[string]any) *table {
	t := &table{d, path, values, map[string]bool{}}
	d.opened = append(d.opened, t)
	return t
}

func (t *table) fail(key, format string, args ...any) {
	p := problem{path: join(t.path, key), what: fmt.Sprintf(format, args...)}
	if t.values[key] == nil {
		p.what = "is missing; it " + p.what
		p.missing = true
	}
	t.doc.problems = append(t.doc.problems, p)
}

// keys lists the table's keys in the order of the file.
func (t *table) keys() []string {
	return slices.SortedFunc(maps.Keys(t.values), func(a, b string) int {
		return cmp.Or(t.doc.lines[join(t.path, a)]-t.doc.lines[join(t.path, b)], strings.Compare(a, b))
	})
}

func (t *table) value(key string) any {
	t.asked[key] = true
	return t.values[key]
}

func (t *table) has(key string) bool { return t.value(key) != nil }

func (t *table) table(key string) *table {
	values, ok := t.value(key).(map[string]any)
	if !ok {
		t.fail(key, "must be a table")
	}
	return t.doc.open(join(t.path, key), values)
}

func (t *table) tables(key string) []*table {
	list, ok := t.value(key).([]any)
	var tables []*table
	for i, entry := range list {
		values, isTable := entry.(map[string]any)
		ok = ok && isTable
		tables = append(tables, t.doc.open(join(t.path, key+"."+strconv.Itoa(i)), values))
	}
	if !ok && t.has(key) {
		t.fail(key, "must be written [[%s]], once for each", key)
	}
	return tables
}

func (t *table) text(key string) string {
	s, _ := t.value(key).(string)
	if s == "" {
		t.fail(key, "must be some text in quotes")
	}
	return s
}

func (t *table) boolean(key string) bool {
	b, ok := t.value(key).(bool)
	if !ok {
		t.fail(key, "must be true or false")
	}
	return b
}

func (t *table) oneOf(key string, choices ...string) string {
	s, _ := t.value(key).(string)
	if !slices.Contains(choices, s) {
		t.fail(key, `must be one of "%s"`, strings.Join(choices, `", "`))
		return ""
	}
	return s
}

func (t *table) integer(key string, least, most int) int {
	n, ok := t.value(key).(int64)
	if !ok || n < int64(least) || n > int64(most) {
		t.fail(key, "must be a whole number from %d to %d", least, most)
		return 0
	}
	return int(n)
}

func (t *table) number(key string, least, most float64) float64 {
	x, ok := t.value(key).(float64)
	if n, whole := t.value(key).(int64); whole {
		x = float64(n)
		ok = true
	}
	if !ok || !(x >= least && x <= most) {
		t.fail(key, "must be a number from %.13g to %.13g", least, most)
		return 0
	}
	return x
}

func (t *table) duration(key string) time.Duration {
	d, ok := asDuration(t.value(key))
	if !ok {
		t.fail(key, `must be a duration of up to 30 days, such as "450ms" or "90s"`)
		return 0
	}
	return d
}

func asDuration(value any) (d time.Duration, ok bool) {
	s, _ := value.(string)
	d, err := time.ParseDuration(s)
	return d, err == nil && d >= 0 && d <= maxDuration
}

func (t *table) positiveDuration(key string) time.Duration {
	d := t.duration(key)
	if d == 0 {
		t.fail(key, "must be longer than zero")
	}
	return d
}
