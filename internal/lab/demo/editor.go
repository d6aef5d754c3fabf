package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"

	"example.org/wick/internal/rigs/child"
)

// editorsFlags name the editor's folder, before one of the program's commands.
func (d *demo) editorsFlags(command ...string) []string {
	return append([]string{"--dir", d.path("editor"), "--passphrase-file", d.path("editor.txt")}, command...)
}

// makeKeys makes the editor's folder and the key for the safe, and returns their lines of the masthead.
func (d *demo) makeKeys() (string, error) {
	if err := os.WriteFile(d.path("editor.txt"), []byte(rand.Text()), 0o600); err != nil {
		return "", err
	}
	var printed []string
	for _, command := range [][]string{{"init"}, {"enrolment-key"}, {"recovery-key", d.path("recovery.key")}} {
		output, err := exec.CommandContext(d, child.Beside("lanternpost-editor"), d.editorsFlags(command...)...).Output()
		if err != nil {
			return "", fmt.Errorf("lanternpost-editor %s: %w", command[0], err)
		}
		printed = append(printed, strings.TrimSpace(string(output)))
	}
	return fmt.Sprintf("enrolment = '%s'\nrecovery = '%s'\nconverted = false\n", printed[1], printed[2]), nil
}

// startEditor starts the editors' program, and returns its pages' address. A sign-in has it publish the first
// key list, before which only the safe could open a tip.
func (d *demo) startEditor(address, desk, token string) (string, error) {
	pages, err := d.start(`http://\S+`, "lanternpost-editor", d.editorsFlags("run", "--address", address, "--network", d.path("network.toml"), "--desk", desk)...)
	if err != nil {
		return "", err
	}
	api, err := os.ReadFile(d.path("editor/address"))
	if err != nil {
		return "", err
	}
	for {
		ready, err := d.editorIsReady(strings.TrimSpace(string(api)), token)
		if ready || err != nil {
			return pages, err
		}
		select {
		case <-time.After(time.Second / 4):
		case <-d.Done():
			return "", context.Cause(d)
		}
	}
}

func (d *demo) editorIsReady(api, token string) (bool, error) {
	request, err := http.NewRequestWithContext(d, http.MethodGet, api+"/api/keys", nil)
	if err != nil {
		return false, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	var keys struct{ Ready bool }
	err = json.NewDecoder(response.Body).Decode(&keys)
	return keys.Ready, err
}
