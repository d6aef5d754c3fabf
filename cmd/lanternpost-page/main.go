// Lanternpost-page writes the static page with which sources reach a network's newsrooms from a
// browser. It is for the network's operators: a newsroom must never host that page.
package main

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/alecthomas/kong"

	"example.org/wick/internal/command/cli/versionflag"
	"example.org/wick/lanternpost/source/site"
	"example.org/wick/lanternpost/theme"
)

type cli struct {
	Network string `arg:"" type:"existingfile" help:"The network file, which is built into the page."`
	Dir     string `arg:"" type:"path" help:"A new folder for the page."`
	Program string `type:"path" default:"${beside}" help:"The folder with lanternpost.wasm and wasm_exec.js."`
}

func (c *cli) Run() error {
	network, err := os.ReadFile(c.Network)
	if err != nil {
		return err
	}
	wasm, wasmErr := os.ReadFile(filepath.Join(c.Program, "lanternpost.wasm"))
	glue, glueErr := os.ReadFile(filepath.Join(c.Program, "wasm_exec.js"))
	if err := errors.Join(wasmErr, glueErr); err != nil {
		return fmt.Errorf("run `make build`, or name the folder with --program: %w", err)
	}
	page, err := site.New(site.Program{Wasm: wasm, Glue: glue}, network)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Network, err)
	}
	if err := page.Write(c.Dir); err != nil {
		return err
	}
	digest := sha256.Sum256(wasm)
	fmt.Printf(`The page is in %s, and is %s. Serve it over HTTPS, on a site of its own.

Publish its hash, which is that of SHA256SUMS:
    %x

If the host can set headers, send these with every file:
    Content-Security-Policy: %s; frame-ancestors 'none'
    Cross-Origin-Opener-Policy: same-origin

For WEBCAT, that policy is default_csp, and this goes in the list wasm:
    %s
`, c.Dir, theme.Size(page.Size()), page.Hash(), page.Policy, base64.RawURLEncoding.EncodeToString(digest[:]))
	return nil
}

func main() {
	program, _ := os.Executable() // if it is unknown, the working directory stands in
	command := kong.Parse(new(cli),
		kong.Name("lanternpost-page"),
		versionflag.For("lanternpost-page"),
		kong.Description("Write the page with which sources use a network from a browser."),
		kong.Vars{"beside": filepath.Dir(program)},
	)
	command.FatalIfErrorf(command.Run())
}
