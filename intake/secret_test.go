package intake_test

import (
	"os"
	"path/filepath"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/keyfile"
)

// keys.md says that an old copy of the root catches up from the file "where the command writes".
func TestCertifyingDoesNotDestroyTheOtherCopyOfTheRoot(t *testing.T) {
	dir := t.TempDir()
	root := filepath.Join(dir, "root.key")
	spare := filepath.Join(dir, "spare.key")
	must.Get(intake.NewKey(root))(t)
	must.Succeed(t, os.WriteFile(spare, must.Get(os.ReadFile(root))(t), 0o600))
	must.Succeed(t, intake.Certify(root, filepath.Join(dir, "service.key"), intake.Order{Add: []intake.Identity{{1}}}))

	err := intake.Certify(spare, root, intake.Order{})
	if !must.Get(keyfile.Load(root))(t).HoldsRoot() {
		t.Errorf("`wick key certify spare.key root.key` has taken the root secret out of root.key; its error is %v", err)
	}
}

func TestARootThatIsNamedByALinkStaysOnItsStick(t *testing.T) {
	stick := filepath.Join(t.TempDir(), "root.key")
	link := filepath.Join(t.TempDir(), "root.key")
	nodes := filepath.Join(t.TempDir(), "service.key")
	must.Get(intake.NewKey(stick))(t)
	must.Succeed(t, os.Symlink(stick, link))
	must.Succeed(t, intake.Certify(link, nodes, intake.Order{Add: []intake.Identity{{1}}, Revoke: true}))
	if must.Get(os.Lstat(link))(t).Mode().IsRegular() {
		t.Error("the link has become a file, so the root secret is now on the computer's disk")
	}
	if must.Get(keyfile.Load(stick))(t).Charter.Revocations != 1 {
		t.Error("the stick has no record of the revocation")
	}
}
