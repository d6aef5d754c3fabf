package child

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Build runs go build with some arguments in the folder source, and puts the programs in the folder
// bin. changed has texts, by their absolute paths, that this build sees in place of the files.
func Build(source, bin string, changed map[string]string, args ...string) error {
	bin, err := filepath.Abs(bin)
	if err != nil {
		return err
	}
	_, err = Go(context.Background(), source, changed, "build", append([]string{"-o", bin + "/"}, args...)...)
	return err
}

// Go runs any of go's verbs in that way, and returns all that it prints.
func Go(ctx context.Context, source string, changed map[string]string, verb string, args ...string) (string, error) {
	scratch, err := os.MkdirTemp("", "wick-build-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(scratch)
	replace := map[string]string{}
	for path, text := range changed {
		replace[path] = filepath.Join(scratch, fmt.Sprint(len(replace)))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	overlay := filepath.Join(scratch, "overlay.json")
	list, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always marshal
	if err := os.WriteFile(overlay, list, 0o600); err != nil {
		return "", err
	}
	return Run(ctx, "go", append([]string{verb, "-C", source, "-overlay", overlay}, args...)...)
}

// Run runs a short-lived program, and returns all that it prints. An error has that too.
func Run(ctx context.Context, program string, args ...string) (string, error) {
	said, err := exec.CommandContext(ctx, program, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s %s: %w\n%s", filepath.Base(program), strings.Join(args, " "), err, said)
	}
	return string(said), err
}

// Self returns this program's path. If that cannot be found it is empty, and fails to start.
func Self() string {
	path, _ := os.Executable()
	return path
}

// Beside returns the path of a program in the same folder as this one.
func Beside(name string) string { return filepath.Join(filepath.Dir(Self()), name) }

// Again prepares this same program, with the same arguments, to play a part. The part is passed in
// an environment variable, as JSON, and must be of a type that always marshals.
func Again(variable string, part any) *Process {
	text, _ := json.Marshal(part)
	return &Process{Path: Self(), Args: os.Args[1:], Env: []string{variable + "=" + string(text)}}
}

// PlayIfAsked does not return in a process that [Again] prepared with this variable.
func PlayIfAsked[Part any](variable string, play func(Part) error) {
	text, asked := os.LookupEnv(variable)
	if !asked {
		return
	}
	var part Part
	err := json.Unmarshal([]byte(text), &part)
	if err == nil {
		err = play(part)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// PeakMemory returns the most bytes that a process has had resident, mapped files included. It is
// zero where there is no /proc.
func PeakMemory(pid int) float64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kib float64
	fmt.Sscan(rest, &kib)
	return kib * 1024
}
