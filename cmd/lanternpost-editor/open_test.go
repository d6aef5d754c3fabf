package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"example.org/wick/internal/rigs/must"
)

func TestALockedKeyFileIsCalledLocked(t *testing.T) {
	t.Parallel()
	passphrase := must.Get(age.NewScryptRecipient("four unrelated words here"))(t)
	passphrase.SetWorkFactor(1)
	key := must.Get(age.GenerateX25519Identity())(t).String()
	var locked []byte
	for !bytes.Contains(locked, []byte{0}) {
		locked = must.Get(io.ReadAll(must.Get(age.EncryptReader(strings.NewReader(key), passphrase))(t)))(t)
	}
	file := filepath.Join(t.TempDir(), "documents.key")
	must.Succeed(t, os.WriteFile(file, locked, 0o600))
	if _, err := readDocumentKeys(file); !strings.Contains(fmt.Sprint(err), "age -d") {
		t.Errorf("the advice for a locked key file is %v", err)
	}
}
