// Package must ends a test at an error that it did not expect.
package must

// T is the part of testing.TB that the package needs.
type T interface {
	Helper()
	Fatal(...any)
}

// Succeed fails the test if err is not nil.
func Succeed(t T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Get is Succeed for a call that also returns a value: must.Get(os.Open(name))(t). The test comes
// last because Go lets a call's results be passed on only as all of the arguments.
func Get[V any](v V, err error) func(T) V {
	return func(t T) V {
		t.Helper()
		Succeed(t, err)
		return v
	}
}
