// Package golden keeps samples of the formats that docs/upgrades.md lists, for tests. A sample is a
// file testdata/golden/NAME.VERSION beside the code that reads it. It is written once, and every later
// release must still read it, until that version is retired.
//
// To write a missing sample, run its test with WICK_GOLDEN=write. To change a format that has never been
// released, delete its sample first.
package golden

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/rigs/must"
)

func path(name string, v int) string {
	return filepath.Join("testdata", "golden", fmt.Sprint(name, ".", v))
}

// load returns the samples of the versions that a format reads, oldest first, and whether its newest has one.
func load(name string, f version.Format) (samples [][]byte, current bool) {
	for v := max(f.Oldest, 1); v <= f.Newest; v++ {
		sample, err := os.ReadFile(path(name, v))
		current = err == nil
		if current {
			samples = append(samples, sample)
		}
	}
	return samples, current
}

func write(t *testing.T, name string, f version.Format, sample []byte) {
	t.Helper()
	file := path(name, f.Newest)
	// This switch writes a missing sample; there is no gain to measure. It is off so that a format cannot change unnoticed. Set it once
	// for each new version. See journal/upgrades.md.
	if os.Getenv("WICK_GOLDEN") != "write" {
		t.Fatalf("%s is missing: run this test with WICK_GOLDEN=write, and commit it", file)
	}
	must.Succeed(t, os.MkdirAll(filepath.Dir(file), 0o755))
	must.Succeed(t, os.WriteFile(file, sample, 0o644))
}

// Samples returns a sample of each version that a format reads. If the newest has none, create makes it.
func Samples(t *testing.T, name string, f version.Format, create func() []byte) [][]byte {
	t.Helper()
	if _, current := load(name, f); !current {
		write(t, name, f, create())
	}
	samples, _ := load(name, f)
	return samples
}

// Values is Samples for a sample in several parts, which are kept as JSON.
func Values[T any](t *testing.T, name string, f version.Format, create func() T) (values []T) {
	t.Helper()
	for _, sample := range Samples(t, name, f, func() []byte { return marshal(t, create()) }) {
		var value T
		must.Succeed(t, json.Unmarshal(sample, &value))
		values = append(values, value)
	}
	return values
}

// Record holds a JSON record to its rule: no field is ever dropped, and none is added without a new
// version of the format that it is part of. Its sample has something in every field.
func Record[T any](t *testing.T, name string, f version.Format) {
	t.Helper()
	want := marshal(t, new(Filled[T]()))

	samples, current := load(name, f)
	unchanged := len(samples) > 0 && bytes.Equal(samples[len(samples)-1], want)
	switch {
	case unchanged:
	case current:
		t.Errorf("the record %q has changed, which takes a new version of %q: see docs/upgrades.md. "+
			"If version %d was never released, delete %s and run this test with WICK_GOLDEN=write", name, f.Name, f.Newest, path(name, f.Newest))
	default:
		write(t, name, f, want)
	}
	for _, sample := range samples {
		decoder := json.NewDecoder(bytes.NewReader(sample))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(new(T)); err != nil {
			t.Errorf("an earlier record %q is no longer read in full: %v", name, err)
		}
	}
}

func marshal(t *testing.T, value any) []byte {
	return append(must.Get(json.MarshalIndent(value, "", "\t"))(t), '\n')
}

// Filled returns a value with something in every exported field.
func Filled[T any]() (filled T) {
	fill(reflect.ValueOf(&filled).Elem())
	return filled
}

// fill sets all of a value that JSON can show to something other than zero.
func fill(v reflect.Value) {
	switch {
	case v.Kind() == reflect.Struct && v.Type() != reflect.TypeFor[time.Time]():
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	case !v.CanSet():
	case v.Kind() == reflect.Struct:
		v.Set(reflect.ValueOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("1")
	case v.CanInt():
		v.SetInt(1)
	case v.CanUint():
		v.SetUint(1)
	case v.CanFloat():
		v.SetFloat(1)
	case v.Kind() == reflect.Array:
		fill(v.Index(0))
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case v.Kind() == reflect.Map:
		key := reflect.New(v.Type().Key()).Elem()
		value := reflect.New(v.Type().Elem()).Elem()
		fill(key)
		fill(value)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	}
}
