package archive

// A backup's folder is used again, so its copy of the archive may be later than the spool that is restored from it.
// Later memos mostly keep something closed, and are welcome. That of a deletion would destroy what the spool was kept for.

import (
	"context"
	"slices"
	"strings"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/conversation"
)

// LaterDeletions returns those of an archive's names that would have a restore delete something that a backup of the
// spool has. If that is damaged, they are of as much as could be read.
func LaterDeletions(listed map[string]bool, cfg intake.Config, backup string) (memos []string, err error) {
	keys := map[wick.SessionID]conversation.Key{}
	shreddings := map[wick.SessionID][]conversation.Act{}
	err = intake.ReadBackup(cfg, backup, func(r intake.Record) {
		if r.Key == conversation.HeadKey {
			if h, _ := conversation.DecodeHead(r.Value); h.Stage == conversation.Live { // no memo is heeded for one that cannot be read
				keys[r.Session] = h.Key
			}
		}
		if strings.HasPrefix(r.Key, conversation.DocumentTable) {
			if d, _ := conversation.DecodeDocument(r.Value); d.Parts != nil { // likewise
				shreddings[r.Session] = append(shreddings[r.Session], conversation.ActShred(&d))
			}
		}
	}, func(intake.Entry) {})
	exists := func(memo conversation.Key) (bool, error) { return listed[memo.MemoName()], nil }
	for box, key := range keys {
		lineage, _ := key.Lineage(exists) // a list does not fail
		for _, act := range append(shreddings[box], conversation.ActDelete) {
			for _, memo := range lineage.MemoKeys(act) {
				if name := memo.MemoName(); listed[name] {
					memos = append(memos, name)
				}
			}
		}
	}
	return memos, err
}

// NoteLacking leaves a gap in one archive if it lacks any part that another has of some memos.
func NoteLacking(ctx context.Context, in, other Archive, memos []string) error {
	for _, name := range memos {
		all, err := timed{other}.Numbers(ctx, name)
		if err != nil {
			return err
		}
		had, err := timed{in}.Numbers(ctx, name)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(all, func(number int) bool { return !slices.Contains(had, number) }) {
			return leaveGap(ctx, in)
		}
	}
	return nil
}
